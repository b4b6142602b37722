# Quotas omitted the coordinator, and a quota without room for a gateway was not refused

- **Found by.** A model testing the product.
- **Symptom.** With 32 vCPUs in the source's region, `doctor` passed and the job was refused its gateway. With fewer, `cp` rented a coordinator that
  waited.
- **Cause.** The whole quota was divided by a gateway's vCPUs, and `cp` read none.
- **Fix.** Each driver subtracts the coordinator's 2 vCPUs from the quotas that its type counts toward. `cp` and `job resume` rent nothing if an
  endpoint region has room for no gateway. An unreadable quota refuses nothing.
- **Cost.** One quota request for each endpoint region before a rental.
- **Test.** `TestQuotaWithoutRoomForAGatewayRentsNothing` in `test/cloud`.
