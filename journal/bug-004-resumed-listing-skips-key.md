# Bug 4: a resumed listing skipped a key

- **Found by** a model testing the product.
- **Symptom.** The source gateway died during a listing, after a destination filter had changed. One key was in no segment, and the job was `done`.
- **Cause.** A key that one destination newly excludes has two entries: its absence there, and the object. The segmenter could emit a checkpoint
  between them, and a listing resumes after the checkpoint's key.
- **Fix.** A segment that an absence fills is emitted at the next entry, and segments that are emitted between two entries of one key have no checkpoint.
- **Rejected.** One entry for both, which changes the manifest format.
- **Cost.** None.
- **Test.** `TestCheckpointNeverSeparatesTwoEntriesOfOneKey`.
