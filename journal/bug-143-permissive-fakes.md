# The fakes accepted more than the providers do

- **Found by.** A model testing the product.
- **Symptom.** The suites passed with faults that would stop a first real job, such as an AWS policy that could rent no VM.
- **Cause.** The fakes were written from the same assumptions as the drivers, and enforced few of the providers' rules.
- **Fix.** The fake cloud authorizes each EC2, IAM, Scheduler and quota request against the printed policy, and fails the test at a denial. It issues
  role credentials with the requested expiry, counts other VMs toward a quota, has Akamai's two generations of interfaces, and can hold an Azure
  deployment. The journal files of the bucket faults name their own tests.
- **What remains.** A fake enforces only the rules that someone has read. Nothing has run against a real provider, and the permissions of Google Cloud,
  Azure and Akamai are not evaluated.
- **Cost.** none
- **Test.** `test/cloud/account_test.go` and `test/cloud/aws_policy_test.go`.
