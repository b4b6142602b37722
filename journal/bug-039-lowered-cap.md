# A lowered cap did not survive a crash

- **Found by** a model testing the product.
- **Symptom.** A cap was lowered during a slow write of the spend mark. After a restart the spend was 108% of that cap, and with empty disks the invoice was 5.4 times it.
  A refused job's spend once became 23 times its cap.
- **Cause.** A restart withholds up to the stored amount of the last mark issued. That amount followed a lower cap only once the pending write had ended, and
  never if the cap could not pay for another mark. The call did not wait for a mark either.
- **Fix.** The amount falls to the cap in the commit that lowers the cap, also without a new mark. A later raise needs a new mark before it is spent.
  The call waits for its mark; see [the commands](bug-040-commands-and-state-loss.md).
  A random load then showed that call failing without a fault, because the new cap could not pay for its own mark. Such a cap is now rejected, unapplied.
- **Considered.** Bounding the withheld amount by the cap at the restart. Lost records could have raised the cap again and spent under the old mark.
- **Cost.** One mark for each change of the cap.
- **Tests.** `TestLoweredCapHoldsAfterACrashDuringAnOutageOfTheWorkStore`, `TestAcknowledgedCapSurvivesARollback`,
  `TestLowestAcceptedCapPaysForItsOwnMarkAndACancel`.
- **Checked** by a second model. The replacement of `spend_above_lowered_cap.py` accepts `aborted` but keeps the check of the cap. Both variants show the bug on 36b45491, and pass now.
