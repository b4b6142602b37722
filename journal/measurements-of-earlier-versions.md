# The main job and the data path on earlier versions

```sh
for version in 86c6814 c4617ce; do
  git worktree add ../$version $version && go build -C ../$version -o ../hopcopy-$version ./cmd/hopcopy
done
go run ./bench/mainjob -scenario versions -profile PROFILE -seed 721 -boot 45s -scale 0.011 -size 7GB \
  -cap-factor 1.07 -versions "../hopcopy-86c6814 ../hopcopy-c4617ce"   # omit -versions for this checkout
```

Each job copies incompressible files of uneven size to two other providers on `measured-40`, with a 45 s boot and a binding cap of $1.361.
A source gateway, a relay and a destination gateway are killed, and a job is stopped after 8 minutes. Each of the seeds 721 to 723 ran
on its own 8-core VM, with `c435728` between the old versions. Every visible file equalled its source, and no invoice passed the cap.

| | `86c6814` | `c4617ce` | `c435728` |
|---|---|---|---|
| Submit to done, s | Stopped, stopped, paused at 433 | Stopped, stopped, 389 | 191, 189, 196 |
| Bytes verified, % | 27.7, 27.0, 96.9 | 27.7, 27.0, 100 | 100 |
| Bytes delivered, % | 47.8, 47.3, 98.8 | 48.2, 48.6, 100 | 100 |
| Invoice, $ | 0.636, 0.629, 1.312 | 0.640, 0.646, 1.313 | 1.328, 1.329, 1.329 |

That is 9.1, 9.4 and 2.0 times the verified bytes per second of `c4617ce`, and 5.2, 5.2 and 2.0 times the delivered. The quote was 178 s, and the optimum
without faults and reserve is 168 s. The emulator lagged in the run of 196 s.

The same job, with seed 931, ran alternately on release `b480bf6a` and on `7e24e80b`, on one idle 32-core AMD EPYC VM. Every run was done and verified, with a quote of 178-179 s.

| | `b480bf6a` | `7e24e80b` |
|---|---|---|
| Submit to done, s | 188.8, 190.9, 189.4 | 189.9, 189.8, 189.7 |
| Invoice, $ | 1.3302, 1.3292, 1.3293 | 1.3280, 1.3273, 1.3277 |

`0ca293c` and release `c4617ce` ran alternately on an idle 32-core AMD EPYC VM without AVX-512, with seeds 701 to 703. Every copy was checked.
Each figure is one run, and * marks a contended host. The `bench/recovery` rows use `-profile PROFILE -scale 0.003 -content synthetic`, and ran beside other shaped jobs.

| `go run ./bench/...` | Figure | `c4617ce` | `0ca293c` |
|---|---|---|---|
| `unshaped -scenario large -gigabytes 8`, on tmpfs | Gbps | 28.9, 33.9, 33.7 | 31.9, 30.5 |
| `unshaped -scenario relay -gigabytes 8`: one relay on two cores | Gbps | 20.2, 22.1, 20.7 | 20.0, 20.7 |
| `recovery -scenario relay-death -kills 5` | Worst time to regain 90% of the rate, s | 0, 0 | 0, 0 |
| | Resent, MB | 4.9, 5.0 | 11.0, 9.2 |
| `recovery -scenario leader-death -kills 4` | Worst time to regain 90% of the rate, s | 2.3, 2.7 | 2.1, 4.9 |

Two later commits were compared in the same way, with seeds 911 and 803.

| `go run ./bench/...` | Figure | `c4617ce` | Later |
|---|---|---|---|
| `scale objects` on `07b727a`: 90 M synthetic objects to two destinations, on tmpfs | Submit to done, s | 93, 87, 86 | 85, 82, 82 |
| | Of that, listing | 27, 22, 22 | 21, 21, 20 |
| | Largest gateway, MiB | 396, 402, 390 | 483, 493, 493 |
| `unshaped -scenario small -small-objects 130000` on `d61efdf`: durable 4 KiB files | Thousand objects/s | 31.5*, 48.7, 47.6 | 47.1, 50.6, 46.1 |

## The baseline beside `4f0a0f57`

`86c6814` ran beside `b480bf6a` in the three rounds of [that comparison](buckets-in-flight.md#earlier-figures), with seeds 951 to 953, and was stopped after 300 s.
It had verified 23.6, 23.2 and 32.8% of the bytes, for $0.320, $0.315 and $0.442, and in the last run had started 284 VMs. `4f0a0f57` was done after 198, 191 and 190 s.
