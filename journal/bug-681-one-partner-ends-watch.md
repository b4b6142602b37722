# Bug 681: one partner's conflict ends the watch for all

- **Found by** a model that tested the fix of [479](bug-479-watch-splits-an-exchange.md) on real processes.
- **Symptom.** One job sent a run to a partner's subdirectory under another name and filter. At its next run the unchanged watch exited with 2, which systemd does not restart.
- **Cause.** Every refusal of [the filter check](recipient-records.md) had the cause `filter_change`, and an omitted destination's own conflict failed the jobs of the others.
- **Fix.** Only a conflict that may concern several destinations has that cause and binds every job of the list: rules that move, a filter that the same source and location have lost or that another destination has gained, and a location of another partner of the list. Any other fails only the jobs that serve its destination, which the watch isolates as it does a missing bucket.
- **Rejected.** Ending the watch only for exchanged rules. If a new destination shifts the filters or locations by one, only the old destinations have a record, and the new one would get their share.
- **Cost.** The refused partner costs one failed job per retry.
- **Test.** `TestConflictOfOneDestinationFailsOnlyTheJobsThatServeIt`, `TestConflictBetweenDestinationsFailsEachJobOfTheList`, `TestLostFilterStopsAJobWithTheCauseThatEndsAWatch`.
- **A leak in the first version.** A moved partner never counted as a conflict of the list, so the watch served a new partner that had got its filter. It now does if another destination gains that filter.
  `TestConflictBetweenDestinationsFailsEachJobOfTheList` has the case.
