# A destination supplies another

## Problem

A new partner's backfill pays the source's egress again, although another partner may have every object nearby.

## Options

| Option | Outcome |
|---|---|
| A route whose root is the supplier's region | Not built. It alone would cover other regions, but about 60 places take the source's region as the root: plans, topology, resends, dispatch, sizing and outages. Admission would need a quote with two roots, and the supplier's gateways the work store. With a rented coordinator, an outage of the source's region also takes the coordinator and that store |
| The command runs a second job from the supplier | Not built. It needs a dry run first, or it would deliver keys that the source has withdrawn. Three jobs would share one cap, with no admission of their total, and `--detach` could not work |
| A recipient's gateway reads a supplier in another region | Not built. The supplier's account would pay that egress, outside the cap |
| A recipient's gateway reads a supplier in its own region, as it reads an [origin of a duplicate](content-reuse.md) | Chosen |

That gateway already has both stores. The listing marks a needed key as reused if a supplier's copy is unchanged, and the sender's record has a checksum of the listed source version.
Quotes, fencing, sentinels, counts and the fallback to the source then apply as they are, and the coordinator only has to accept a changed list of suppliers.

The attributes come from the source, by the read that also confirms its version, and not from the record, which lacks those of adopted objects. An object is supplied only if
the egress that it saves exceeds its further requests: six reads, and in a bucket two writes.

## Results

Local cloud, built-in profile at `--scale 0.05`, directories. 1,500 files with Pareto sizes, 1.44 GB, went to a new partner in the supplier's region. The runs alternated, and each copy was compared.

| | Spend, $ | Seconds, on overloaded cores |
|---|---|---|
| From the source | 0.1670, 0.1665, 0.1672 | 9.9, 7.7, 8.9 |
| With `--supplier` | 0.0181, 0.0179, 0.0179 | 7.7, 5.7, 6.3 |

Every file was supplied. Between buckets, one run of 40 objects from S3 to two new partners on Cloud Storage and Azure cost 13% of the first delivery, and 99.4% of the bytes were supplied.

## Open

- A supplier in another region, and a catch-up while the source is down, need the first option.
- Only a listing chooses suppliers. A partner that returns during a pass catches up from the source, unless the job is paused and resumed.
- Each object takes its own call, 64 at a time per segment. The rate for millions of small objects was not measured.
