# Restoring archived objects

A source in S3 Glacier or Azure Archive failed key by key, and its dry run quoted "0 objects". A restore costs money before a byte
moves, takes 5 to 48 hours, and gives a copy that expires. So the quote must precede the first request, the fleet must not wait, and a
crash must not pay twice.

## Where the wait lives

| Option | For | Against |
|---|---|---|
| One pass, and a phase that waits for all restores | The least code | Nothing is copied for 48 hours, and every copy must last until the slowest is done |
| One pass, and segments that wait | No further listing | One archived object holds back up to 4 GiB of others. The queue needs a durable state per segment, beside ranges, origins and sentinels. Its withdrawals remove all sentinels for the whole wait |
| **A pass for each check** | Objects move singly. `Decide`, the sentinel rules and the segment format do not change: a pass defers what `--archived skip` would. Only the provider knows what is requested, so no loss of state repeats a retrieval | Each check is a listing |

The first listing describes archived objects as sent, so the usual admission prices their routes, requests and buffers. No task runs its
segments. Summing the deferred work beside the real demands would have saved that listing, but it needs a second copy of the demand
accounting, and restores would start only after the first transfers.

The wait itself is the outage monitor's `WaitUntil`. A first version had a phase of its own, which repeated the release of VMs, the
status and the rule for a rented coordinator.

## When to check

Intervals double from four listing times up to 12 hours, and meet each tier's stated duration. Doubling bounds the added wait by the wait
so far. For a bulk restore from Deep Archive, a listing of 90 s gives 13 listings, and the quote has them all. Intervals of a tenth of the
wait, as for outages, would need about 50.

## Money

- Each pass plans only what is readable, and would spend the whole cap on fast routes. It reserves the deferred objects' share of the
  admitted plan plus 10%, and the remaining checks.
- The storage of the copies depends on the plan's duration, and the plan on the money that storage leaves. The admission is solved again
  until the days stop growing. For 4 PB and 9 days of transfer, storage is most of the fee.
- A rented coordinator and its standby run during the wait, for up to $0.55 an hour. That exceeds the transfer of a small job, so the quote
  and the reserve have it. A cluster of one's own, or a pause until the restores are done, avoids it.
- A fee is reserved once for all attempts of a request, and released if the provider refuses it. Metering it per attempt, as other requests
  are, would charge a throttled 5 TB object many times.
- A request on a restored copy sets its expiry, and so can shorten another user's copy. Only a copy that would expire too soon gets one.

In virtual time (`archives_test.go`), 97 GB with a fifth online, and restores of 4 to 47 hours:

| Cap | Spent | Planned | Taken |
|---|---|---|---|
| $12.77, the least accepted | $12.66 | 172,901 s | 172,821 s |
| $15.96 | $15.30 | 172,868 s | 172,805 s |

## Azure

Set Blob Tier would change the partner's blob, and bill its early deletion from the archive. Copy Blob to another name does neither, but its
copy never expires. The copy's name holds the job and a hash of the key and version. Its creation is conditional, so a repeat is free. It lies under
`.hopcopy/`, which no listing copies, with a name that follows all of a destination's files, so the source does not count as a copy. The job
deletes the copies after its last destination is finished, also after a cancel. A separate container would need an account-wide grant.

## Not done

- Prices are those of the US regions, as for the other storage classes.
- An archived object is restored even if a `--supplier` has its content.
- The rate limit is per job. Two jobs in one account rely on the retries of throttled requests.
- A listing that may request more than 900 restores is not split, which costs time if few of very many objects are archived.
- No request has reached a real archive. The fakes follow the API references.
