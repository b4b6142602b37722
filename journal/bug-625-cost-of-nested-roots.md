# Bug 625: an accepted cap did not cover the requests at nested roots

- **Found by** a model testing the product, whose own case is [still open](#open-the-listing). The test below changes a file in each of 40 roots, with high request fees. That job was admitted at $2.55 and paused. It was never released.
- **Cause.** A job suspends and restores the marker of each subdirectory that has been another job's destination, and checks its late requests. No demand had those requests, and the coordinator did not know the number of roots.
- **Fix.** Each inventory page has the number that the destination's gateway has met. The source reports the highest, and the job's record keeps it. The finish cost, which a cap must cover, has 16 reads and 12 writes for each.
- **Rejected.** A counter in the destination's own report: it can arrive after the admission. The source's report precedes or carries the end of the listing.
- **Cost.** The test's job needs a cap of $6.08, and spends $3.30. An unchanged root counts as a changed one, which is $0.00007 at S3's fees. If several gateways list one destination, only the highest of their counts applies. The VM time of those requests is not priced.
- **Test.** `TestStatedCapPaysForTheFinishAtEachNestedRoot`.

## Open: the listing

The finder's script still fails. It has 400 unchanged roots, a local source and a first cap of $0.0002. That refusal precedes any listing of the destination, and names $0.0134.
The listing then reads the records of each root and writes a working file for it. It spends $0.0127, and the job is refused with a cap of $0.0385. `6294ea30` finished for $0.0040.
The cap holds. No quote can count roots before a listing, so the remedy is fewer requests: one working file for each inventory page, and no second listing of each root's records. That was not built, and no Go test shows it.

In a trace on the model's S3, an unchanged root costs the listing two lists, one write and about five reads, and the finish one list, about three reads and one deletion.
Dropping one list would only raise the number of roots at which the cap fails. The script also needs the finish to be priced for changed roots alone, which the listing does not report.
