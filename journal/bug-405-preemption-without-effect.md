# Bug 405: a job was preempted for an urgent job that could not start

- **Found by:** a model testing the product.
- **Symptom:** A high-priority job needed one VM from each of two jobs, of which one could not restart under its cap. The other
  released its VMs, and waited beside a free VM until the first had ended.
- **Cause:** A job assumed that every other ordinary job would give way.
- **Fix:** A working job that cannot restart counts as keeping one VM at each of its endpoints.
- **Cost:** The other job is preempted only once that VM is free.
- **Test:** `TestJobKeepsItsVMsIfAnotherCannotGiveWayToTheSameUrgentJob`.
