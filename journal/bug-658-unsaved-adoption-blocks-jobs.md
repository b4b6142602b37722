# Regression of 658: a read-only configuration blocks every rental

- **Found by** a model that tested the fix of 658 with `hopcopy.conf` mounted read-only.
- **Symptom.** Once another machine had created a work bucket, each `cp` failed with the error of a rename.
- **Cause.** The search for a coordinator failed if it could not save the adopted bucket, although the command already had it in memory.
- **Fix.** It warns. Each later command adopts the bucket again.
- **Cost.** That machine repeats the warning and two reads.
- **Test.** `TestUnwritableConfigurationAdoptsAWorkBucketWithAWarning`.
