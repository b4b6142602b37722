# Bug 635, open: a withdrawal keeps a copy that one root wrote and another adopted

- **Found by** a model's random histories on real processes. 6294ea30 has it too.
- **Symptom.** After `cp s/run1 B/d/run1` and `cp s B/d`, a withdrawal at `B/d` in a bucket keeps the copy. It exits with 1, and says that no job from this source wrote it.
- **Cause, by reading.** The root's own receipt is an adoption, so `addUnrecorded` does not look for the other root's receipt of the write. No fix has been tried.
- **Test.** The script of 635.
