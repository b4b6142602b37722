# Bugs 467 to 469: five of 10,000 new histories fail

Seeds 1400001 to 1410000 ran on `d707a491`. The 3,000 before them had passed, so failures this rare need the full run after each change. None of these is fixed, and none was run on an earlier commit.
`test/model/testdata/known-bugs` has a history for each.

| Bug | Seeds | What happens | Cause |
|---|---|---|---|
| 467 | 1402387; perhaps 1406342 | With `--deliver-once`, an object that the partner has taken arrives a second time | A canceled job published it, and left a claim but no receipt. The next job deferred the key, because of `--complete-only`. It still cleared the first job's `unfinished` flag, and so deleted all claims. A job that excludes the key by a rule did not cause it in one trial. Seed 1406342 has the same violation, and was not traced |
| 468 | 1402085, 1406085 | A job with `--archived restore` and `--publish-last` never ends | Not traced. It waits for one restore, continues after 2 s, lists, and waits again, for about $0.0005 a round. Two shorter histories with an archived sentinel passed |
| 469 | 1405625 | With `--delete-excluded` and `--publish-last`, a copy of a sentinel has no row, where the model expects `kept` or `deleted` | Not traced; the model may be wrong |

467 was [fixed later](bug-467-omitted-key-loses-its-claim.md).
