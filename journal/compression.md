# Choosing a codec per chunk

## Problem

Once a plan reaches the source region's egress ceiling, only sending fewer bytes makes a job faster or cheaper. But
zstd costs ten times all other chunk work at the source, and most bytes of a genomics dataset are already compressed.
Compression is on by default, so it must cost almost nothing where it cannot help.

All figures are from a shared 32-vCPU AMD EPYC guest under other load (load average 17 to 70), three runs each. FASTQ is
generated (`generateFASTQ` in the chunk tests): random bases and three quality values. No real sequencer output was used.

`go test -run xxx -bench . -cpu 1 ./internal/chunk`, one 4 MiB part, MB/s on one core, with a 512 KiB zstd window:

| Content, codec | Ratio | Copy, hash, compress, seal | Open, decompress |
|---|---|---|---|
| Random, off | 1 | 1,535-1,587 | 3,866-4,109 |
| Random, probe only | 1 | 1,482-1,773 | 3,476-3,869 |
| FASTQ, S2 | 2.58 | 353-368 | 955-959 |
| FASTQ, zstd fastest | 3.40 | 138-142 | 398-449 |

## Skipping incompressible chunks

The source spends about 2.7 ms on an uncompressed 4 MiB chunk, apart from the transport.

| Test for compressibility | Time on 4 MiB of random bytes |
|---|---|
| Run zstd and discard the result | 2.4-2.7 ms |
| `compress.Estimate` on the whole chunk | 4.0-5.4 ms |
| Run S2 and discard the result | 0.28-0.57 ms |
| Count pairs of equal bytes in 32 windows of 512 bytes (chosen) | 0.015-0.018 ms, 0.6% of the chunk's time |

One skewed window is enough to compress, because packed chunks mix kinds of files. The probe misses long repeats of
high-entropy data, and compressible stretches that lie between windows.

The first version probed the whole chunk body. A profile of 1,000-byte random objects showed zstd running on them: the
index of keys and checksums at the end of the body passed the probe. The probe now ignores the index unless it is more
than a quarter of the body.

## zstd settings

| Level, window | FASTQ ratio | MB/s | Go source ratio | MB/s |
|---|---|---|---|---|
| Fastest, 128 KiB (chosen) | 3.42 | 147-167 | 3.79 | 117-144 |
| Fastest, 512 KiB | 3.40 | 165-205 | 3.87 | 129-136 |
| Fastest, 4 MiB | 3.40 | 138-140 | 3.89 | 124-132 |
| Default, 512 KiB | 3.62 | 93-101 | 4.26 | 66-91 |

The first guess was 512 KiB. The window hardly matters, and each core has its own encoder, so the smallest one is used.
The default level saves 6-9% more bytes, but the fastest level already needs about 30 cores to fill 10 Gbps with FASTQ.

## Spare CPU

A fixed codec would make a CPU-bound source 11 times slower. The compressor therefore samples the process's CPU time
and moves an effort value between none, S2 and zstd: down above 90% of `GOMAXPROCS`, up below 75%. A fractional effort
mixes two codecs.

Sealing 4.2 GB of FASTQ with `GOMAXPROCS=2` and no network, alternating with compression off, in seconds:

| Controller | Off | On |
|---|---|---|
| Down 0.25 codec per 100 ms (first guess) | 1.67, 1.24, 1.40 | 2.49, 2.04, 2.39 |
| Down 0.75 codec per 50 ms (chosen) | 1.50, 1.39, 1.46 | 1.51, 1.70, 1.62 |

The remaining loss is the 0.2 s that the effort takes to fall at the start. The controller sees only its own process,
which is right for a rented VM. Where gateways share saturated cores, as in a local cluster at a high `--scale`, it
overestimates spare CPU and keeps compressing.

Dropping the codec would break a plan that was admitted on compressed bytes. The coordinator sets
`Topology.require_compression` when the remaining budget does not cover uncompressed chunks, and the source then always
uses zstd.

## The bound for admission

Listing draws up to 256 byte positions uniformly from the needed bytes, one per 4 MiB of the job, and compresses the
64 KiB around each. The bound is the mean ratio plus Hoeffding's margin for an error probability of 0.001: 0.12 at 256
samples and 0.46 at 16. A job under 64 MiB, or a resumed listing, is not sampled and gets a bound of 1. No tighter
inequality was tried.
