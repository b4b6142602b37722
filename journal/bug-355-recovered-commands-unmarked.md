# After a loss of state, repeated commands of a job at its cap always failed

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** A repeated submit, a pause and `cp --detach` each failed after 10 s, because the healthy work store had supposedly not recorded them.
- **Cause.** As in [bug 351](bug-351-derived-cap-hidden.md): the commands in the mark that the job was rebuilt from did not count as marked, and the cap did not pay for another.
- **Fix.** They count.
- **Cost.** None.
- **Test.** `TestCommandsOfARecoveredMarkNeedNoOtherMark`.
