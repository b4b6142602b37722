# Bug 388: another program's equal file counted as a reused object

- **Found by** a model testing the product.
- **Symptom.** Under `--existing skip`, a partner wrote an equal file after the listing, under a key that the job was to copy from a duplicate. The report said `reused`,
  and a later `--delete` removed the partner's file.
- **Cause.** A copy inside the destination took any object of equal content for the result of an earlier call. The fix of [bug 115](bug-115-equal-file-counts-as-own.md) covered only sent objects.
- **Fix.** A job that keeps existing objects also requires the store's evidence of its own write. Without it, the publication conflicts, and the job adopts the object.
  Any other job requires the source's mode and time, and otherwise replaces the file.
- **Cost.** One read of a bucket object that already has the key and the size. Another program's equal object is staged once before the conflict.
- **Test.** `TestCopierDoesNotReturnAnEqualFileOfAnotherProgram`.
