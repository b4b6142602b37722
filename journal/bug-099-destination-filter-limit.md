# Bug 99: a destination filter above 14 KB was rejected

- **Found by** a model testing the product.
- **Symptom:** a filter of 1,000 rules exited with 2 and `the request has 21182 bytes`. Checking 8,000 rules took 117 s.
- **Cause:** the rules are part of the spec, which was limited to 16 KiB so that a gateway's control allowance covers it.
  Each rule was compared with every earlier one, and each key with every rule.
- **Fix:** the limit applies to the spec without its filters, and 256 KiB to each filter. Both are checked before a rule is compiled.
  Both allowances of an account, the quote and the required cost grow with the filters. A gateway reports that it has its assignment,
  so a new control stream does not carry it again. The match counters of uncommitted list batches are bounded, so that they fit one report.
  From 32 rules on, an index of their literals selects the rules that can match a key or shadow another rule.
- **Not chosen:** storing filters like file lists. Destination gateways need the rules, and cannot read the work store.
- **Cost:** each VM reserves 3.75 times the size of the filters at the control price, and job records and spend marks grow by that size.
  Each list batch carries one to three counters for each rule. Rules that share all of their literals are still compared in pairs.
- **Tests:** `TestEachDestinationAcceptsAFilterOfTheDocumentedSize`, `TestStatedCapPaysForLargeDestinationFilters`,
  `TestLeaderChangesDoNotSendDestinationFiltersAgain`, `TestLargestFilterEvaluatesOneRuleForEachKeyAndRule` and
  `TestCandidatesIncludeEveryRuleThatMatchesInAnyLetterCase`.
- **Time to submit.** Eight filters of 16,384 rules were each compiled three times, one after another, at 0.46 s each. Reading a file no longer compiles it,
  and the filters are validated concurrently. On four cores of a loaded machine, `cp --detach` took 12.4, 12.0 and 12.2 s before, and 6.6, 6.8 and 13.0 s after, run alternately.
  Its CPU time fell from about 10 s to 5.4 s. Compiling each rule only when a key needs it was not tried.
