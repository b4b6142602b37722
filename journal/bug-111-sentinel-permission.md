# Bug 111: `--publish-last` did not check the permission to delete

- **Found by** a model testing the product.
- **Symptom.** The job removed the marker and then paused.
- **Cause.** The access check tested deletions only for `--delete`.
- **Fix.** It tests them for both options.
- **Cost.** A first delivery with `--publish-last` needs the permission too, as the manual says.
- **Tests.** `TestInsufficientGrantIsRefusedWithTheMissingPermission`.
- **Second reader** (a model). The test fails on 36b45491. The test that is now `TestSentinelThatCannotBeWithdrawnFailsTheChangesBeforeAnyPayload` denies only the sentinel's deletion, through a proxy, because a grant without deletions is refused. Its assertions are unchanged, so it is as strict. The versitygw copy of the script differs only in its server: it fails on 36b45491, and passes now, also as a control.
