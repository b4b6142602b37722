# Bug 352: a late withdrawal deleted the marker of a nested copy

- **Found by** a model reading the code, and reproduced with a stalled call.
- **Symptom.** A stalled attempt to withdraw the marker of a nested copy deleted it after another gateway had published it again.
- **Cause.** Only a job with `--delete` or `--publish-last` used the fence of [bug 1](bug-001-late-withdrawal.md), but every job withdraws such markers.
- **Fix.** Every withdrawal is fenced, and every listing after the first fences the earlier passes.
- **Cost.** One write and one list request at each destination for each later pass, and their cleanup. The estimate of a withdrawal already included its fence.
- **Test.** `TestLateWithdrawalIsFencedInAJobWithoutPublishLast`.
