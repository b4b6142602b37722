# Bug 349: with `--deliver-once`, a replaced disk lost objects for good

- **Found by** a model testing the product.
- **Symptom.** An empty disk was mounted in place of the destination's during the transfer. The job was `done`, but 4 to 6 of 60 files were only on the old disk, and counted as consumed.
- **Cause.** The next write claimed the empty disk in the same pass, and the open segments wrote the receipts of objects that were on the old one.
- **Fix.** A claim that replaces a lost one of the same pass says so in its record. A gateway knows that from its own earlier writes, or from the topology, which names the destinations
  that hold an object of the pass. For the rest of that pass, a job with `--deliver-once` looks up each object before it writes its receipt, and lists again if one is missing.
  Each writer of a directory also has its own staging subdirectory. A call that was waiting for the mount otherwise succeeded once a new writer had created the gateway's directory again.
- **Rejected.** Refusing the second claim: each remaining segment would pay for its chunks and then be dropped at all destinations.
- **Cost.** After a loss, one lookup for each object of that pass. Wire version 9.
- **Test.** `TestWriterOfAnEmptiedRootStaysFencedAfterItsGatewayOpensAnother`, `TestObjectOnAReplacedDiskGetsNoReceiptOfADeliveryOnce`, `TestOnlyAGatewayThatJoinsAfterADeliveryLearnsThatItsDestinationWasClaimed`.
