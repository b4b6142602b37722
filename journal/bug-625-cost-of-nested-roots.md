# Bug 625: an accepted cap did not cover the requests at nested roots

- **Found by** reading the fix of 498, after a model testing the product had suspected it. Its script, with 160 unchanged roots, stayed within the cap's margin. The test below changes a file in each of 40 roots, with high request fees. That job was admitted at $2.55 and paused. It was never released.
- **Cause.** A job suspends and restores the marker of each subdirectory that has been another job's destination, and checks its late requests. No demand had those requests, and the coordinator did not know the number of roots.
- **Fix.** Each inventory page has the number that the destination's gateway has met. The source reports the highest, and the job's record keeps it. The finish cost, which a cap must cover, has 16 reads and 12 writes for each.
- **Rejected.** A counter in the destination's own report: it can arrive after the admission. The source's report precedes or carries the end of the listing.
- **Cost.** The test's job needs a cap of $6.08, and spends $3.30. An unchanged root counts as a changed one, which is $0.00007 at S3's fees. If several gateways list one destination, only the highest of their counts applies. The VM time of those requests is not priced.
- **Test.** `TestStatedCapPaysForTheFinishAtEachNestedRoot`.
