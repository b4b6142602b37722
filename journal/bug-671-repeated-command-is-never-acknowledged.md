# Bug 671: a repeated command is never acknowledged by a slow work store

- **Found by** the model test with `slow-stores 5s`: the client repeated its submit for the whole job, and the leader wrote limit records without a pause.
- **Cause.** A command waits 10 s for its limit record, and then tells the client to repeat it. Each repetition required a further record, to restart the backoff. With 10 s per record, none was ever the last.
- **Fix.** A repeated submit, pause, resume or cancel requires no further record while one is being written. The rule is in [515](bug-515-lease-ends-before-start.md).
- **Wrong guess.** The records seemed to follow from a step that was too small, and a step of eight latencies changed nothing.
- **Remains.** The first call still returns after 10 s, with the command applied and the advice to repeat it.
- **Test.** `TestRepeatedCommandIsAcknowledgedByASlowWorkStore`.
- **Open.** A later test showed that a repeated `job resume` still requires a further record, so it fails each time at 5 s a request although the job runs. It has a script.
