# An AWS region that only the previous release had used counted as unused

- **Found by.** A model reading the code, before the region tags were released.
- **Symptom.** If such a region failed, `cleanup` succeeded and deleted the role that terminates its VMs.
- **Cause.** The previous release recorded no region in the role's tags, and a missing tag counted as proof.
- **Fix.** A new role has the tag `hopcopy-tracks-regions`. Without it, every region counts as used.
- **Cost.** With an older role, any failing region fails `cleanup`, as it did in that release.
- **Test.** `TestFailingAWSRegionCountsAsUsedIfTheRolePredatesItsRegionTags` in `test/cloud`.
