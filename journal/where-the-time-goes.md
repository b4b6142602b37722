# Where the main job's time goes

## Questions for many machines

On one machine all gateways share 32 cores and one loopback, so a run there cannot tell a slow machine, a long tail or waiting from a lack of CPU.

1. On the main job's own fleet, 56 gateways on separate machines, how far is the job from the hardware's limit, and in which phase? The smallest
   cluster that answers it has one machine per gateway.
2. Do a few peers per link, small chunks and the new controller hold 90% of `iperf3` with 63 gateways per region, also after a quarter of them
   is destroyed? One machine cannot run 252 gateways at their rate. The smallest cluster has one single-core machine per gateway.
3. Does a job reach the first target's 80 Gbps, and what stops it if not?

`bench/fleet` runs the job and makes the tables.

A fourth followed from the second: with 63 gateways per region the rate stayed at 73% while the processors were half idle. Is that the pacer's reaction
to delays between separate machines? Loopback has none. Sixteen single-core gateways per region are the fewest that are not a full mesh.
