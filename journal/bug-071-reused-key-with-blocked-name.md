# Bug 71: a moved large file failed while its old copy was deleted

- **Found by** a model testing the product.
- **Symptom.** With `--delete`, `sample` became `sample/reads.bam`, or `Sample.bam` became `sample.bam` on a destination that ignores case. The key failed, and its old copy was deleted.
- **Cause.** The job planned to copy the file from its old key. Deletions wait for such copies, but the copy needed the name that the deletion frees.
- **Fix.** A destination offers no origin for a key whose name is blocked there, and none that is another spelling of the key. The file is sent, after the deletion.
- **Cost.** Such a file is sent again. A rename that changes only the case is also sent on a destination that distinguishes case.
- **Test.** `TestLargeFileTakesANameThatItsJobDeletes`. Only the bug's script, which has a file system that folds case, covers the second spelling.
