# The stated cap omitted each destination's closing requests

- **Found by** a model testing the product.
- **Symptom.** A small job to eight destinations in the source's region paused after its last object, under a cap 5% above the stated one.
- **Cause.** The requests of the last check, the delivery record and the marker were in neither the demands nor the reserve.
- **Fix.** Admission, later plans and the required cost allow for 48 reads and 16 writes per destination.
- **Cost.** Stated caps rise by about $0.0001 per destination at list prices. `hopcopy plan`, which also omits the listing, is unchanged.
- **Test.** `TestStatedCapCoversTheRequestsThatFinishEachDestination`.
