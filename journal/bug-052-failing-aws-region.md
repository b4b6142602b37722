# One failing AWS region blocked `init`, `cp` and `cleanup`

- **Found by.** A model testing the product.
- **Symptom.** An enabled region that rejects session tokens, or is down, failed every listing, so all AWS regions had 0 VMs.
- **Cause.** The listing visits every enabled region, and any error failed all of it. Quotas were read only after a complete listing.
- **Fix.** `PrepareRegion` tags the cluster's role, which is global, with each region before it creates anything there. A failure in an untagged
  region is ignored, after at most 4 s. A failure in another gives a partial listing, with which the other regions stay in use. Coordinators are
  looked up only in the work stores' regions.
- **Rejected.** Ignoring every region that this process has not used would let `cleanup` claim that nothing is left where an earlier coordinator had
  VMs. Regions that only an earlier release has used have no tag; their VMs have termination schedules.
- **Cost.** While an unused AWS region does not answer, each full listing takes 4 s.
- **Test.** `TestFailureOfAnUnusedAWSRegionBlocksNoCommand` and `TestFailureOfAUsedAWSRegionIsReportedAndLeavesTheOthersUsable` in `test/cloud`.
