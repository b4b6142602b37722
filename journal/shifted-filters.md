# A filter that moves to another destination

`--destination-filter 2=FILE` names a position. A model that tested the product inserted a destination, and the restricted
partner got every key. The job was valid in itself, so only the destination's history can show the mistake.

## Where the history is

| Option | Result |
|---|---|
| The coordinator's job records | Rejected by reading: a rented cluster or a new state directory has none |
| A new record under `.hopcopy/` | Rejected by reading: each gateway would write it before its first object, and older destinations would need a second code path |
| A field in the description of the job that the marker, the owner record and an unfinished delivery share | Chosen. It adds no write, and one of the three always names the last job that wrote. Older documents have `selection_id` in the same place |

The check runs before the claim, beside the read of the owner record, so it adds two requests and no round trip. The job's
own claim then shows that it has passed. Without that, a second pass would find its marker deleted and compare with an older canceled job.

## What counts as moved

My first rule was "another destination had this filter". It refuses the ordinary change in which two partners start to share one filter.
The second was "my old filter is now at another destination". It refuses the natural repair of the original mistake, which adds `+ **`,
and misses the removal of a destination. The rule that remains compares how many other destinations have the new filter, then and now.
It needs no locations in a partner's record. `TestRestrictedDestinationRefusesAMissingOrMovedFilter` has the 14 cases.

## Older destinations

`selection_id` hashes the filter together with the job's globs. With unchanged globs, the candidates can be tested. With other
globs, a filter cannot be excluded, so a job without one is refused once. Three of the 14 cases differ there: a removal is missed, an
old `+ **` must be repeated, and an exchange with `+ **` is refused by the other destination.
