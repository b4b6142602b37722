# Bug 387: with `--delete`, an object whose name stayed taken was sent twice

- **Found by:** a model testing the product.
- **Symptom:** A partner had a directory under the name of a 100 MB file, and the job deleted an unrelated copy. The file was billed
  twice. Under a cap of 1.3 times its egress, the job paused instead of naming the key.
- **Cause:** The fix of [bug 266](bug-266-file-becomes-large-directory.md) listed again after any taken name and any deletion.
- **Fix:** The [records of failed keys](bug-361-failed-pass-not-checked.md) mark the taken names. The check that ends a failed pass
  looks them up, and the job lists again only if one is free.
- **Cost:** One lookup for each such key. A pass that follows a freed name still sends the other failed keys again. The lookup
  may take a name for free that collides only in its case.
- **Test:** `TestNameThatNoDeletionFreesFailsAfterTheDeletions`.
