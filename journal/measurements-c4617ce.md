# Measurements of release `c4617ce`

Every run behind the figures of the first release. [Performance](../docs/performance.md) has the current ones.

These have no later figure in the manual: the comparisons with rclone and rsync on directories and real servers (`bench/weekly`, `bench/unshaped`, `bench/buckets`),
60 s jobs on shaped links (`bench/mainjob`), and the ledger against the kernel's byte count (`test/deployment`).

## Shaped links

```sh
TMPDIR=/dev/shm go run ./bench/mainjob -profile PROFILE -regions random -seed 1 -scale 0.008 -duration 60s
```

One source is copied to two other providers on a local cluster, under a cap 25% above the cheapest plan. Objects are log-normal with a 1.1 MB mean, and every byte and bill is checked. `PROFILE` was a measured 40-region profile that is not in this repository. A run needs 15 GB in `TMPDIR`. The table gives each run's rate from submit to done, in percent of the plan, on shared 8-core AMD EPYC VMs of varying speed, whose memory was written once beforehand. These seeds were not used in development. In runs marked *, the emulator lagged by more than 2%.

| Seed | Source; destinations | Cap | Floor |
|---|---|---|---|
| 51 | aws:ca-central-1; azure:swedencentral, gcp:us-central1 | 97.3, 97.6, 97.7 | 98.3, 98.5, 98.5 |
| 52 | azure:eastus; aws:af-south-1, gcp:europe-west1 | 97.4, 96.4*, 97.1 | 98.1, 98.1, 98.1 |
| 53 | aws:sa-east-1; gcp:europe-north1, azure:southafricanorth | 96.5, 96.4, 95.9 | 97.4, 97.3, 97.3 |
| 54 | aws:ap-northeast-1; gcp:asia-east1, azure:uksouth | 96.4, 96.3, 96.5 | 97.4, 97.5, 97.2 |
| 55 | azure:westus; aws:eu-central-1, gcp:southamerica-east1 | 97.4, 97.3, 91.4* | 98.5, 98.4, 98.5 |

The floor runs use `-scale 0.01 -floor 0.4 -duration 76s -content synthetic`. They took 66 to 77 s, and reached 0.348 to 0.362 Gbps against a floor of 0.32. The usual loss is 1.0 to 2.6 s of ramp and tail, and grows with round-trip times.

The other scenarios ran three times each with `-duration 60s` on the default regions, unless stated.

| Flags | Result |
|---|---|
| `-scenario relay-kills -scale 0.003`: three relays killed | 97.6-97.7% of plan; invoice at most 0.08% above the fault-free run |
| `-scenario slow-relay -scale 0.003`: one relay at 10% | 97.4-97.6% of the optimum from fault to done; other routes keep 100% |
| `-scenario slow-region -scale 0.003`: its whole region | 94.4-95.4% of the new optimum; other routes keep 101% or more |
| `-scenario slow-source -scale 0.003`: one source gateway at 10% | 96.4-96.5% of the optimum |
| `-scenario strategies -regions random -scale 0.002 -cap-factor 3 -duration 90s`, seeds 51 to 55 once each | 1.95-1.98 times unicast (median 1.96); 2.46, over 9, 5.51, 3.21 and 3.98 times direct. Seed 52's direct copy was stopped after 846 s of a 1,172 s plan. |
| `-scenario compression -scale 0.002 -content text -duration 90s`: generated FASTQ and VCF | 3.7-4.1 times `--compress off`, at 0.23-0.25 times its egress bill |
| `-scenario compression -scale 0.002`: incompressible | 1.000-1.002 times `--compress off` |
| `-scenario small-file`: one file, cluster start included, 11 runs | Median 1.10 s, worst 1.12 s |

During the slowdowns no gateway's resident memory exceeded 120 MiB, with 64 MiB buffers.

These cases can miss 95% of the plan. They were measured on an earlier commit; [the journal](ramp-and-tail.md#earlier-shaped-runs) has the runs.

| Case | Percent of the plan |
|---|---|
| Seed 35 under a cap, whose 60 gateways nearly saturate 8 cores | 94.0-96.2; 86.9-95.7 with `-rerun` |
| Destinations that hold 30% of the files: `-scale 0.0055 -duration 90s -rerun -rerun-include 'tile*[012].*'`. A rerun waits at least three round trips for its inventories. | 94.1-98.5 |
| Many small files with the source and both copies on one disk: the Go installation and a 2 GiB file, `-source DIRECTORY -scale 0.01`, a 24 s plan | 74.4-95.1, with a lagging emulator |

## Against the baseline

```sh
git worktree add ../baseline 86c6814 && go build -C ../baseline -o bin/ ./cmd/hopcopy
TMPDIR=/dev/shm go run ./bench/mainjob -profile PROFILE -scenario relay-kills -scale 0.008 -size 4400MB -seed 401 \
  -binary ../baseline/bin/hopcopy   # omit -binary for this checkout
```

The baseline `86c6814` and commit `6d53298` ran alternately on an idle 32-core AMD EPYC VM, with seeds 401, 402 and 403. Each job copies 4,000 incompressible objects from `aws:us-east-1` to `gcp:europe-west1` and `azure:koreacentral` on the 40-region profile, under a cap of $0.9982. Both versions plan 55.30 s and rent 42 VMs. The three fullest relays are killed together at a quarter of that time. Every byte and bill was checked.

| Fault | Figure | `86c6814` | `6d53298` | Ratio of medians |
|---|---|---|---|---|
| None | Submit to done, s | 58.71, 58.33, 58.42 | 56.64, 56.65, 56.71 | 0.970 |
| | Invoice, $ | 0.8794, 0.8792, 0.8792 | 0.8769, 0.8769, 0.8769 | 0.997 |
| | Ledger, $ | 0.9157, 0.9145, 0.9142 | 0.8821, 0.8821, 0.8821 | 0.965 |
| Three relays killed | Submit to done, s | 58.54, 58.60, 58.57 | 56.80, 56.76, 56.83 | 0.970 |
| | Invoice, $ | 0.8801, 0.8800, 0.8801 | 0.8772, 0.8773, 0.8772 | 0.997 |
| | Ledger, $ | 0.9212, 0.9208, 0.9206 | 0.8850, 0.8855, 0.8845 | 0.961 |
| | Resent, MB | 12.2, 11.7, 12.7 | 6.1, 7.5, 6.2 | 0.51 |
| Both jobs | CPU-s | 1,742, 1,620, 1,516 | 608, 658, 653 | 0.40 |

CPU time is the whole machine's. It includes the emulator, the cluster's start and stop, and the benchmark's data generation and checks.

## Recovery

```sh
go run ./bench/recovery -profile PROFILE -scenario relay-death -scale 0.005 -content synthetic
```

Figures come from the emulator's invoice, on 8 to 16 cores of a shared AMD EPYC guest unless stated. A recovery time ends with the last 1 s window below 90% of the plan, so zero means that no window was slow.

| Scenario | Result |
|---|---|
| `relay-death`, 20 kills | Median 0 s, worst 0 s |
| `leader-death`, 20 kills | Median 0 s, worst 2.4 s. A 36 s job has smaller grants: 2.2-2.8 s in three kills on an overloaded machine |
| `tight-cap -scale 1`: 2 GB, cap 5% above the cheapest plan without reserve (6 cores of a busy guest, tmpfs) | Finished in 8 of 8 runs, in 6.4-6.6 s. The margin pays for one VM per endpoint for about 14 s, and a slower run pauses under the cap. The same copy on 2 cores finished 6 of 6 times on tmpfs, in 10.6-13.6 s; on a disk 4 of 7 times, in 11.9-14.4 s, and the 3 runs at a load average near 100 paused |
| `cut-link`: the same size and margin, cheapest link cut (4 cores) | Paused 12 s after the cut at $0.062 of $0.233, kept its spend over three restarts, and finished on the cap that it asked for. No published file was rewritten. Also at `-scale 1` on 6 cores |

`-scenario resend -scale 0.003 -size 600MB` runs 60 gateways on one tree, and kills the fullest relay of a region. The table shows each link's MB above a fault-free run, one run each. The link into the killed relay is bold.

| Killed in | Buffered | source to first | first to branch | branch to near | branch to last | last to far |
|---|---|---|---|---|---|---|
| first | 3.5 | **1.65** | 0.24 | 0.05 | 0.06 | 0.06 |
| branch | 3.8 | 0.05 | **1.00** | 0.25 | 0.30 | 0.02 |
| last | 3.7 | 0.03 | 0.05 | 0.03 | **0.94** | 0.17 |
| branch, with 60 GB buffers | 20,070 | 17.0 | **20,168** | 3.7 | 12.1 | 4.9 |

The last row is `-scenario resend-full -content synthetic -size 22GB -held 20GB -scale 0.01`, which stalls one of the relay's links to fill it. That job takes 285 s instead of 145 s. The invoice also counts the heartbeats and queries of that time: the reverse directions, which carry no chunk, gained 1 to 16 MB.

## Weekly reruns

```sh
TMPDIR=/dev/shm go run ./bench/weekly   # needs rclone, and 12 GB in TMPDIR; arguments after -- go to rclone
```

The benchmark copies 1 M files of 4 kB, in directories of uneven size, from `aws:us-east-1` to `gcp:europe-west1` and `azure:koreacentral` at `--scale 0.05`. It times unchanged reruns alternately with rclone 1.73.3, edits 1% of the files without changing their size or time, copies again, and checks every byte. It ran on 16 cores of a shared AMD EPYC guest.

| Unchanged rerun | rclone, s | hopcopy, s | Speedup |
|---|---|---|---|
| rclone's defaults | 14.2, 14.4, 14.0 | 3.5, 3.3, 3.2 | 4.0, 4.4, 4.3 |
| `--checkers 32`, at a load average above 100 | 36.3, 26.1, 23.7 | 9.4, 5.2, 10.3 | 3.9, 5.1, 2.3 |

rclone runs for both destinations at once, on local paths with no network. hopcopy's time includes starting and stopping its cluster. It sends no payload, and 24 MB in all.

The emulator's invoice is $0.8407 for the first copy and $0.0117 after the edits, or 1.40%. About 0.4 percentage points pay for the comparison, whose cost depends on the number of files and not on their size. The built-in profile has no request fees.

## Separate machines

22 VMs (AMD EPYC, Linux 6.18, BBR, MTU 1500) in six sites, [deployed as a pool](../docs/deployment.md). The network between them is tunnelled, and applies the delays and rate limits outside hopcopy. Processor speed may differ between VMs by a factor of two. Each row is one run.

| Site | Machines | Sends to | Applied round trip, limit per machine | `profile measure`, per host |
|---|---|---|---|---|
| Coordinators | 3 × 1 core | | | |
| Source | 1 × 8 cores, 2 hosts | Relays A; relays B | 20 ms; 30 ms, 200 Mbit/s each | 22.9 ms, 191 Mbit/s; 33.5 ms, 193 Mbit/s |
| Relays A | 8 × 1 core | West | 70 ms, 15 Mbit/s | 72.8 ms, 14.4 Mbit/s |
| Relays B | 8 × 1 core | East | 120 ms, 12 Mbit/s | 123.1 ms, 11.6 Mbit/s |
| West, east | 1 × 8 cores, 2 hosts each | Each other | 90 ms, 160 Mbit/s | 93 ms, 123 Mbit/s |

The coordinators ran with the profile from `hopcopy profile measure --max-cost 1`. Each job is `hopcopy cp source=DIR west=DIR east=DIR --max-cost 2` on incompressible files of log-normal size (mean 1.1 MB). Throughput counts from submit to done, and every byte of both copies was compared. The rows with 1 to 8 relays use `--deny-region` for relays B.

| Relay machines | Data | Time | Mbit/s | Planned Mbit/s | Of plan |
|---|---|---|---|---|---|
| 1 | 70 MB | 41.4 s | 13.5 | 14.4 | 94.1% |
| 2 | 140 MB | 41.2 s | 27.2 | 28.8 | 94.3% |
| 4 | 280 MB | 41.4 s | 54.1 | 57.6 | 93.9% |
| 8 | 560 MB | 41.8 s | 107.0 | 115.2 | 93.0% |
| 16 | 2.4 GB | 97.8 s | 196.3 | 207.3 | 94.7% |
| 16, one destroyed after 39 s (3.7 MB resent) | 2.4 GB | 101.9 s | 188.4 | 207.3 | 90.9% |

### Power loss and partition

One 2.4 GB job went through these faults in order, and finished with identical copies. A power loss discards unsynced writes. Spend and verified counts never decreased in 896 status samples.

| Fault | Objects reported verified | Intact by `hopcopy verify` before the restart |
|---|---|---|
| Power loss at west | 531 | 531 |
| Power loss at the leader; a 20 s partition of one follower, east and relays B; power loss at all 21 machines | 1,252 at each destination | 1,252 at each |

Every file that was visible after a power loss equalled its source. Four files, the last that west published before it lost power, were written again.

### Kernel counters against the ledger

Seven network namespaces at MTU 1500 without segmentation offload, joined by a router that drops packets with nftables, on a busy 32-core AMD EPYC guest. The kernel's count is every Ethernet frame that they send, the pool's heartbeats included. It is compared with committed money 170 to 340 times during a job, and with settled spend at the end, where the ratio is highest.

```sh
go test ./test/deployment -run PacketLoss -v -count 3 -packet-loss-megabytes 200   # as root
```

| Loss | Runs | Kernel bytes / ledger bytes | Spend / smallest cap that `plan` accepts |
|---|---|---|---|
| 0 | 2 | 0.976 | 0.99 |
| 1% | 3 | 0.978-0.979 | 1.00 |
| 5% | 3 | 0.984-0.985 | 1.17-1.20 |

## Buckets beside rclone

Copies from versitygw to a loopback server, alternately with rclone 1.73.3 at 64 transfers, on a 32-core AMD EPYC VM without AVX-512.
Times are for the whole command, so hopcopy's include about 0.35 s for starting and stopping its cluster. Each run has a new dataset and follows one untimed run of
both tools. `rclone check --download` agreed with every copy. hopcopy has [parts of 32 MiB](../internal/store/bucket/README.md#writes) at the benchmark's 100 Gbps.
On S3 and Azure, rclone copies each large dataset with parts of 8 and of 32 MiB, and its better time counts.

```
TMPDIR=/dev/shm go run ./bench/buckets -datasets small -to s3,gs -small-objects 10000
TMPDIR=/dev/shm go run ./bench/buckets -datasets small -to az -small-objects 2000
TMPDIR=/dev/shm go run ./bench/buckets -datasets large,even -to s3 -runs 4
TMPDIR=/dev/shm go run ./bench/buckets -datasets large,even -to gs,az -large-gb 1   # -large-gb sets the other sizes too
```

| Destination | Objects | Cores | hopcopy, s | rclone, s | Rate, hopcopy / rclone |
|---|---|---|---|---|---|
| versitygw | 10,000 of 4 KiB | 32 | 2.07, 2.17, 2.09 | 3.40, 3.29, 3.27 | 1.64, 1.51, 1.56 |
| | 16 uneven, 4 GB | 32 | 2.72, 4.53, 2.48, 2.92 | 3.01, 4.99, 2.87, 3.19 | 1.10, 1.10, 1.15, 1.09 |
| | | 32, busy host | 11.15, 3.15, 3.15, 3.94 | 5.77, 3.39, 4.83, 4.14 | 0.52, 1.07, 1.54, 1.05 |
| | 16 uneven, 12 GB | 12, on a busy VM with AVX-512 | 16.81, 19.94, 15.82 | 20.98, 16.59, 18.05 | 1.25, 0.83, 1.14 |
| | 16 equal, 4 GB | 32 | 2.10, 2.07, 2.06, 2.20 | 2.40, 2.26, 2.29, 2.40 | 1.14, 1.09, 1.11, 1.09 |
| | | 32, busy host | 2.46, 3.15, 3.29, 2.46 | 3.04, 2.44, 2.56, 2.58 | 1.24, 0.78, 0.78, 1.05 |
| | 16 equal, 16 GB | 32, busy host | 6.91, 6.96, 6.50 | 7.77, 7.82, 7.33 | 1.12, 1.12, 1.13 |
| fake-gcs-server | 10,000 of 4 KiB | 8 | 6.54, 6.07, 5.81 | 8.47, 7.79, 7.50 | 1.30, 1.28, 1.29 |
| | 16 uneven, 1 GB | 8 | 13.24, 10.04, 14.36 | 51.50, 11.42, 29.27 | 3.89, 1.14, 2.04 |
| | 16 equal, 1 GB | 8 | 8.60, 8.42, 8.55 | 4.65, 4.85, 4.50 | 0.54, 0.58, 0.53 |
| Azurite | 2,000 of 4 KiB | 8 | 4.71, 4.97 | 6.00, 5.89 | 1.27, 1.19 |
| | 16 uneven, 1 GB | 8 | 5.04, 5.00, 4.72 | 4.35, 3.81, 4.11 | 0.86, 0.76, 0.87 |
| | 16 equal, 1 GB | 8 | 5.10, 4.58, 4.80 | 4.36, 4.29, 4.60 | 0.85, 0.94, 0.96 |
| | 16 equal, 3 GB | 8 | 13.12, 13.05, 12.91 | 12.40, 11.45, 11.84 | 0.94, 0.88, 0.92 |

The rows with 8 cores ran four at a time under `taskset`. Large objects miss the target of rclone's rate in three cases; see [the journal](bucket-stores.md#fourth-attempt).

- **Azurite:** its one thread limits both tools, so hopcopy's start and its requests for fencing and receipts add to the time.
- **fake-gcs-server, equal sizes:** it stores each byte again when parts are composed, under one lock. rclone's time grows with the square of the largest object instead.
- **versitygw:** in 4 of the 14 runs in which other work competed for the processors.

## Unshaped data path

```sh
TMPDIR=/dev/shm go run ./bench/unshaped -scenario relay   # 32 GB in TMPDIR
TMPDIR=/dev/shm go run ./bench/unshaped -scenario large   # also needs rclone and rsync
go run ./bench/unshaped -scenario small -small-objects 130000   # on a disk; also needs rclone and rsync
```

A coordinator and pool hosts run over loopback with no emulator. The tools alternate, and every byte of every copy is checked. Times cover the whole `cp`. rclone copies to its WebDAV server with 64 transfers, and eight rsyncs copy to a daemon; neither encrypts or syncs. rclone's server checks each file with MD5, unless it has `--ignore-checksum`. Unless stated otherwise, the machine is an idle 32-core AMD EPYC VM.

Before each copy, the benchmark allocates and frees the memory that it needs, because a VM is slow to use memory that was idle.

| One relay on two cores, 16 GB, no AVX-512 | Gbps | CPU-s/GB of the relay |
|---|---|---|
| Default | 21.5, 21.1, 17.2 | 0.69, 0.71, 0.88 |
| Default, an earlier commit on a VM whose host became contended | 19.1, 8.4, 11.0, 3.5, 17.6, 18.2 | 0.69, 1.15, 1.00, 1.58, 0.86, 0.81 |
| `--tls-payload`, alternately with the first three of those | 11.1, 5.5, 4.2 | 1.41, 2.45, 2.71 |

The relay's target of 10 Gbps at 0.9 CPU-s/GB was missed in three runs on the contended VM, whose processors waited 1,060 s in all for their host.

| Large objects, no AVX-512 | Tool | Gbps | CPU-s/GB of all processes | hopcopy's rate over it |
|---|---|---|---|---|
| 64 of 250 MB, tmpfs, on a host of varying load | hopcopy | 40.3, 21.9, 32.1 | 4.5, 5.6, 5.2 | |
| | rclone | 37.6, 21.5, 29.4 | 5.6, 6.8, 6.2 | 1.07, 1.02, 1.09 |
| | rclone `--ignore-checksum` | 56.9, 28.9, 44.6 | 3.4, 4.0, 3.9 | 0.71, 0.76, 0.72 |
| | 8 rsyncs | 35.5, 27.2, 32.5 | 2.4, 3.0, 2.5 | 1.14, 0.81, 0.99 |
| | Roofline | 160, 114, 158 | | 0.25, 0.19, 0.20 |
| Log-normal sizes on that host: `-skewed -gigabytes 8 -large-objects 32` | hopcopy | 18.7, 11.3, 15.6 | 3.8, 4.6, 4.2 | |
| | rclone | 7.0, 2.5, 6.7 | 5.4, 6.1, 5.5 | 2.66, 4.52, 2.32 |
| | rclone `--ignore-checksum` | 29.7, 10.6, 28.4 | 2.9, 3.0, 3.0 | 0.63, 1.06, 0.55 |
| | 8 rsyncs | 15.5, 5.3, 15.5 | 2.3, 2.9, 2.4 | 1.20, 2.12, 1.00 |
| One file, tmpfs: `-gigabytes 4 -large-objects 1` | hopcopy | 11.1, 10.7, 10.9 | 3.8, 4.0, 3.9 | |
| ext4, four cores: `-gigabytes 3 -large-objects 32` | hopcopy | 10.3, 10.1, 8.9 | 2.9, 3.0, 3.3 | |
| | rclone | 5.6, 5.8, 5.1 | 5.2, 5.3, 5.6 | 1.82, 1.73, 1.73 |
| | rclone `--ignore-checksum` | 13.7, 13.1, 13.4 | 2.2, 2.3, 2.2 | 0.75, 0.77, 0.66 |
| | 8 rsyncs | 17.5, 12.1, 15.4 | 1.7, 2.5, 1.9 | 0.59, 0.83, 0.57 |
| | Roofline | 24.9, 18.3, 23.0 | | 0.41, 0.55, 0.39 |
| ext4: `-gigabytes 8 -large-objects 32` | hopcopy | 20.4, 20.8, 22.0 | 4.5, 4.3, 4.2 | |
| | rclone | 33.5, 32.4, 34.0 | 5.9, 6.0, 6.0 | 0.61, 0.64, 0.65 |
| | Roofline | 31.7, 28.2, 31.1 | | 0.64, 0.74, 0.71 |

The roofline is a durable local copy with no network, encryption or checksum. **The target of twice rclone's rate at half its CPU time is not met.** With uneven sizes, rclone waits for the MD5 of its largest file. On ext4 and 32 cores, its rate already exceeds the disk's: its copy needs another 2.6 to 3.1 s to become durable, and counting that, hopcopy is 1.49, 1.65 and 1.55 times as fast. hopcopy also encrypts each object, hashes it at both ends and reads it back; [the journal](large-objects.md) has the profile.

### Small objects

Each run copies 130,000 objects of 4 KiB, in directories of uneven size, on ext4 without a journal. The host of this VM was contended.

| Tool | Objects/s | hopcopy's rate over it | CPU-s/GB | `syncfs` afterwards, not timed |
|---|---|---|---|---|
| hopcopy | 43,134, 48,472, 26,792 | | 53, 48, 72 | 0.0 s |
| rclone | 5,372, 6,774, 3,702 | 8.0, 7.2, 7.2 | 601, 549, 614 | 1.4-1.5 s |
| rclone `--ignore-checksum` | 6,614, 7,102, 5,368 | 6.5, 6.8, 5.0 | 526, 505, 537 | 1.1-1.6 s |
| 8 rsyncs | 41,754, 32,497, 43,224 | 1.03, 1.49, 0.62 | 44, 51, 43 | 1.2-1.5 s |
| Roofline | 57,029, 42,157, 60,317 | 0.76, 1.15, 0.44 | | |

The roofline writes, syncs, renames and syncs files in batches of 32,768 on 32 goroutines, with no source, network or verification. The third run misses the target of 0.70 of it. On another 32-core VM, with AVX-512, three runs reached 26,464 to 32,487 objects/s, or 1.00, 0.80 and 0.82 of the roofline. Only in those three was the roofline's memory prefaulted too. One run of 1 M objects, on an earlier commit, reached 0.78.

Without a journal, ext4 creates files slowly for some minutes after a large deletion. The benchmark therefore deletes its copies only at the end; wait before running it again.

### Billed bytes

`go run ./bench/mainjob -scenario overhead -content synthetic -scale SCALE -size SIZE` compares the emulator's invoice with the payload, for objects with a mean of about 1.1 MB on two direct routes. It counts handshakes, acknowledgements and control traffic, but no packet headers. Chunks shrink with the scale. Each figure is one run.

| Scale, size | 0.2, 10GB | 0.05, 6GB | 0.03, 5GB | 0.02, 4GB | 0.011, 3GB | 0.01, 3GB | 0.008, 3GB |
|---|---|---|---|---|---|---|---|
| Billed bytes over payload | 0.030% | 0.076% | 0.119% | 0.172% | 0.177% | 0.286% | 0.287% |
| Of that, acknowledgements | 0.004% | 0.012% | 0.019% | 0.030% | 0.034% | 0.059% | 0.061% |
| Of that, control traffic | 0.002% | 0.006% | 0.010% | 0.013% | 0.017% | 0.019% | 0.021% |

Chunks have their full 4 MiB at scale 0.2, 256 KiB at 0.011, and 128 KiB at 0.01. VMs of 0.1 Gbps or less therefore miss the target of 0.2%; [the journal](billed-overhead.md) has the causes.

## Scale

`go run ./bench/scale SCENARIO` copies to two destinations through two relay regions on the local cloud. It checks every byte, and that invoice <= spend <= cap. Times run from submit to done. Unless noted, the machine is an otherwise idle 32-core AMD EPYC VM with ext4 (no journal), on a shared host. Each figure is one run.

| Scenario | Input | Result | Peak RSS, MiB: coordinator; gateway (its buffer) |
|---|---|---|---|
| `objects` | 90 M synthetic objects, 30 GB, 20 gateways | 90.7 s (993,000 objects/s), on tmpfs | 121; 391 |
| `-objects 9000000 objects` | A tenth of that | 11.5, 11.6 and 12.0 s | Not recorded; 333 (238) |
| `restart` | `objects`, with every process killed at 50% | First write 1.8 s after the restart; no object written twice; 166.9 s on a contended host | 120; 348 (238) |
| `files` | 3 M files, mean 1 kB, both copies on one disk | 17,774 files/s each, together 80% of the disk's 44,655 durable files/s; warm listing 608,000 keys/s | 80; 328 (238) |
| `-destinations 1 -vm-gbps 2.5 large`, on 16 busy cores | One 1 TB object; a source and a destination gateway are killed | 2,153 s; each of two routes carried 50.0%; 0.008% resent | 88; 391 (298) |
| `fleet` | 320 gateways in 40 regions; eight jobs of 30 MB to 1.8 GB | Coordinator at 0.94 and 0.95 cores while all gateways ran, and 1.05 and 1.06 in its busiest 3 s | 164; 119 (64) |
| `-destinations 1 directory`, on tmpfs and 16 busy cores | 2 M empty files in one directory | Copied in 27.5 s; rerun in 6.8 s | 58; 148 (64) |
| `skipped` | 1 M unchanged objects | 2.2 s | 70; 155 (64) |
| `denied` | 1 M objects that the destinations reject | Failed by name in 8.9 s; `job report` took 11.4 s and 186 MiB | 66; 154 (64) |

A source gateway holds one object for each 2 KiB of its buffer, at least 32,768 and at most 131,072, until the object and then its receipt are acknowledged. Latency therefore limits the rate of tiny objects. In the benchmark's profile, messages take up to three hops of 40 ms.

During the 90 M run, a whole `hopcopy job status` process took 43 ms at the median and 56 ms at p99, against a target of 100.

`fleet` needs `ulimit -n` of about 20,000, because the emulator holds two descriptors for each connection. Its VMs send only 1 to 27 Mbit/s. At twice those rates on a contended host, the emulator stopped answering, gateways were lost, and the jobs had not finished after 95 s. [The journal](scale.md) has the trials, and estimates for 1 PB.

## The emulator's accuracy and cost

`go test -run '^$' -bench ShapedLink ./internal/localcloud/emulator` saturates one link for 5 s. One run on a busy
32-core AMD EPYC guest:

| Link, Gbps | Connections | Delivered / configured | CPU-s/GB | Added delay of a small message, median / maximum |
|---|---|---|---|---|
| 5 | 16 | 1.000 | 1.5 | 0.5 / 8.3 ms |
| 5 | 2,000 | 1.000 | 2.1 | 1.1 / 10.3 ms |
| 20 | 64 | 1.000 | 1.3 | 0.3 / 1.0 ms |

Slower links take more CPU time per GB, mostly for [wake-ups](low-rate-cpu.md).

A job's `spent_usd` is above its invoice, because gateways also pay for packet headers and ACKs:

| Traffic | Spend above stream bytes |
|---|---|
| One bulk connection on loopback | 0.3% |
| A 318 MB job on 30 local gateways | 1.0% |
| One bulk connection at MTU 1500, no loss | 8-11% |
| The same with 5% packet loss | 15% |

`go test -v -run 'Loopback|Interface' ./internal/dataplane/meter` prints the single-connection figures.

## Link measurement

On 20 emulated links of 7 to 58 Mbit/s (`--scale 0.01`, a busy 32-core VM), the measured rates were 0.91 to 1.04 times
the emulator's, with a median of 0.99. An overloaded machine [measures less](link-measurement.md#estimating-the-rate), down to 0.68.
