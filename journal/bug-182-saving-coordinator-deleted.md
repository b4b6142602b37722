# `job status` deleted a coordinator that waited out a write outage

- **Found by.** A model testing the product.
- **Symptom.** A done job became a lost one, without its events and with its whole mark spent.
- **Cause.** The coordinator closed its port before it saved its state. Its only sign of life was then the liveness record, which the outage blocked.
- **Fix.** It reopens the port, and answers heartbeats as stopping until its state is saved and its gateways are deleted. A command waits for that,
  and fails after 10 minutes without deleting anything.
- **Rejected.** Letting a command take over once the state is saved: nothing would then repeat the deletion of a relay until the next command.
- **Cost.** During such an outage no job starts without `cleanup --force`.
- **Test.** `TestCommandKeepsACoordinatorThatWaitsOutAWriteOutage` in `test/cloud`.
