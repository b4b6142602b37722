# Bug 368: a destination had no record of a mount whose files were unchanged

- **Found by** a model testing the fix of [bug 295](bug-295-remounted-source.md). No release had that fix.
- **Symptom.** After an upgrade and a job with the mount present, `--delete` from another work store still removed all copies of that mount while it was missing.
- **Cause.** A destination recorded a mount only with new receipts.
- **Fix.** The listing also sends each mount of its keys to the destinations, which store it if the job has claimed them.
- **Cost.** For each destination and listing, one list request, one call for each mount, and one write for each new one.
- **Test.** `TestDestinationRecordsAMountWhoseCopiesAreUnchanged`.
