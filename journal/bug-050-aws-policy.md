# The printed AWS policy could rent no VM, and allowed privilege escalation

- **Found by.** A model testing the product.
- **Symptom.** With exactly the policy that `doctor` prints, each `cp` failed with status 403 at `iam:CreateRole`. Its holder could also create a role
  with any policy, and assume it.
- **Cause.** A tagged `CreateRole` is also authorized against `iam:TagRole`. `CreateRole` and `PutRolePolicy` had no condition. The fake cloud
  authorized nothing.
- **Fix.** The policy has `iam:TagRole`, and allows the two writes only for roles with the permissions boundary `CloudWatchActionsEC2Access`, which
  the driver sets.
- **Rejected.** A boundary policy of hopcopy's own would need an administrator to create it first. `AmazonEC2FullAccess` can change the user data of
  other instances.
- **Cost.** none
- **Test.** The fake cloud authorizes each AWS request against the printed policy, so every test that rents there shows the first fault.
  `TestPrintedAWSPolicyCannotGrantARoleArbitraryPermissions` shows the second.
- **Replaced assertion.** `crashAtStep` asserted that the policy names each action. A second model found that status 403 alone was less strict, because
  the driver ignores the errors of some requests. The fake now also fails the test at each denial.
