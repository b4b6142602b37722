# Billed writes of large objects

## Problem

A GB to S3 took 30 parts, 31 part records and 16 writes to the work store, 2.6 times rclone's billed writes. An S3 part cannot carry a label, so
the record is what tells a later gateway its digest. Without it, a crash would send every part of an unfinished object again.

## Options

| Option | Result |
|---|---|
| No records; after a crash, adopt a part whose CRC32C equals that of the source's range | Rejected: a CRC would stand in for BLAKE3, and the source is read again |
| The source gateway records the digests of a whole range | Rejected: a part would be acknowledged before it can be recovered, or wait for its slowest sibling on any gateway |
| **Parts that overlap at one gateway share a record** | Up to 16 entries, for a wait of at most 400 ms |
| **Parts of 64 MiB where the buffers hold enough** | Pieces made the part size independent of the relays |

## Result

30 objects of 1 GB, one gateway per role, between loopback HTTPS buckets. One run each; the two changes were not measured separately.

| | Billed writes | Ratio to rclone's 960 | Deletions |
|---|---|---|---|
| Before | 2,650 | 2.76 | 965 |
| After | 1,144 | 1.19 | 158 |

## Limits

Both gains need fast VMs. With 63 gateways of 250 Mbit/s, parts have 8 MiB and consecutive ones reach different gateways. Each then costs
two writes, one deletion and three reads. Sending an object's parts to one gateway would save that, and would limit the object to one VM's rate.
