# Bug 123: two jobs can own one destination (open)

- **Found by** a model, in the limits that the manual and the journal record.
- **Symptom.** A second job is admitted if an enclosing directory denies access, if `owner.json` is deleted, or if two clusters share an authority and a work path.
- **Cause.** The owner record is the only evidence of another cluster's job, and the cluster ID is derived from those two settings.
- **Partly fixed.** An outage or an undecodable record at an ancestor no longer counts as no owner; see [bug 161](bug-161-nested-job-under-another-name.md).
- **Not fixed.** Refusing a denied ancestor would refuse every grant that is limited to the destination's prefix. No fix was built for the other two cases.
- **Test.** `TestKnownBug123OwnerOfAnUnreadableAncestorIsMissed` passes while the bug exists.
