# CPU time per GB between buckets

## Problem

A source took 2.2 CPU-s/GB, an S3 destination 1.9 and a Cloud Storage destination 3.3, against a roofline of 0.9. The goals were 0.85, 0.95 and 0.65 times those, and rclone's rate
on as many cores: twice for large and for 4 KiB objects, and once for 4 MB.

## Method

The host was shared, and one build's CPU time varied by 30% between runs. Old and new builds therefore also ran at the same time on the same cores, where both meet the same
noise. `bench/datapath` has the store and the alternating method.

## Changes

| Change | Effect by itself |
|---|---|
| Reads of 256 KiB below TLS, into a pooled buffer that an idle connection does not hold | Source: 0.91 and 0.92 of `b480bf6a`. System calls fell from 45% to 33% of its profile |
| Writes of 256 KiB below TLS | S3 destination: 0.96 and 1.01. System calls fell from 40% to 37%, and copies rose from 2% to 4% |
| A Cloud Storage write without the SDK's pipe, which passed 32 KiB at a time between two goroutines | With the batches, 3.37 became 2.38 in one alternating pair, which is an S3 destination's time |
| A whole object is hashed block by block as it arrives, and the destination computes the provider's checksum in the pass that verifies it | 4 MB objects: the CRC fell from 7% to 2% of the destination, and BLAKE3's cache misses from 7% to 1.5% of the source |

The first Cloud Storage request lost its `kmsKeyName`, because `Get` of the SDK's query option returns nothing. A test of composition under a managed key found that.

Those runs preceded the pieces in which parts now travel. A destination first joined the pieces in one buffer, which was 22% of one profile with its page faults. It now decrypts each block from its
piece, and copies only the blocks that span two.

## Beside rclone

One run each, on an AMD EPYC guest. rclone 1.73 had two cores, no optional checksum and no HEAD request after a write. Each gateway had two cores, and the store eight.

| Steady rate | hopcopy | rclone | Ratio |
|---|---|---|---|
| 2 GB objects, Gbps | 8.0 | 3.7 | 2.2 |
| 4 KiB objects a second | 10,914 | 2,324 | 4.7 |
| 4 MB objects, Gbps | 6.3, and 7.0 in a later run | 7.3 | 0.85 |

## What stands in the way

| Share of the profile, large objects | Source | Destination |
|---|---|---|
| Socket calls, in which loopback copies each byte | 33% | 37% |
| AES-GCM, for TLS and for the chunk | 37% | 38% |
| BLAKE3 | 7-13% | 7-13% |
| CRCs and copies | 6% | 4% |

- 1.5 times the roofline needs AES-GCM with VAES. Go 1.28rc1 has none in `crypto`. `go-libaegis` could not be downloaded. `klauspost/crc32` 1.3.0 disables its AVX-512 code for CRC32C.
- AES-128 for chunks would save an estimated 5% at each end. It was not tried, because it lowers a stated strength.
- A relayed source reads each sealed chunk again from memory for its CRC, which is 6-9% of its profile. A CRC per sealed block would save about half of that, and was not built.
- On 4 MB objects, a destination does all that rclone does: receive, decrypt, encrypt and send. It also hashes the object, and reads it twice more from memory. That is 25% of its profile, and rclone's
  own overhead is smaller. Sealing whole objects in blocks, as parts are, would remove the two reads, but every `Writer` would have to take streamed content.
- A whole Azure blob still needs MD5, which is its stored `Content-MD5`.
