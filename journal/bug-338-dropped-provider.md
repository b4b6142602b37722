# Bug 338: `job cancel` and `job resume` crashed after `init` had dropped the job's provider

- **Found by** a model testing the product.
- **Symptom.** Both commands ended with a nil pointer dereference.
- **Cause.** Only `cp` checked that the cluster has the providers of its locations.
- **Fix.** A resume needs the providers of all locations, and a cancel that of the source. Otherwise the command rents nothing, and names the region and `hopcopy init`.
- **Cost.** None.
- **Test.** `TestJobWhoseProviderWasDroppedRentsNothing`.
