# Bug 600: a numeric `mtime` outside 1678 to 2262 was ignored

- **Found by** a model testing the product, which saw an equal copy without a receipt sent again. A unit test reproduced the cause.
- **Cause.** S3's decimal seconds were parsed as a `time.Duration`. A time such as Windows' 1601 overflowed it, and counted as no time, against [the rule](errors-are-not-absence.md).
- **Fix.** The seconds and the fraction are parsed separately, for the years 0 to 9999. A count of milliseconds stays invalid.
- **Cost.** None.
- **Test.** `TestNumericModTimeCoversTheYearsOfRFC3339`.
