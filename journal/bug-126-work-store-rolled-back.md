# Restoring the coordinators and the work store from one backup forgets the spend since then

- **Found by** reading the documented limits, and reproduced in the simulator by a model.
- **Symptom.** A job that had reported $12.59 ends with a spend of $4.60 and an invoice of $15.81. The cap and the monthly budget no longer count the difference.
- **Cause.** The spend mark is what reveals a rollback of the records. With both rolled back and the gateways gone, the state equals that of a crash at the time of the backup.
- **Open.** No fix was built. Forfeiting the whole cap whenever the gateways are gone would pause every job after an ordinary crash.
  Marks at the destinations need a rented VM to be read, and can be restored too. Restore only the coordinators, never the work store.
- **Test.** `TestKnownBug126SpendIsForgottenIfTheWorkStoreIsRolledBackWithTheState`.
