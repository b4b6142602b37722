# Bug 439: an archived object fails at every destination if one copy must be compared

- **Found by** a model testing the fix of bug 412. **Open.** There was no time for a fix.
- **Symptom.** A delivered object was archived at the source, and one destination's copy was edited without a change of its size. The intact copy at the other destination was reported as `failed`,
  and its sentinel was withdrawn.
- **Cause.** The listing must hash the source for the edited copy. `adoptEqualCopies` answers `ErrArchived` with `SetFailure`, which covers all destinations.
- **Workaround.** Remove the edited copy. The key then fails only there.
- **Test.** `TestKnownBug439ArchivedObjectFailsEverywhereIfOneCopyMustBeCompared`.
