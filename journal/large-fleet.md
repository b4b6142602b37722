# 252 gateways on separate machines

## Questions for many machines

The job took 350 s against a limit of 251: 24 s before the first chunk, 85% of `iperf3` while steady, and 27 s after the last chunk.

1. What does a link wait for while the job is 15% below `iperf3`? Loopback has no pacing, no shaper and no host that withholds a core.
   Sixteen single-core gateways per region are the fewest that are not a mesh, and showed the same loss.
2. Why does the finish take 21 to 27 s on separate machines, and 5 s in virtual time? The same cluster answers it, with all the objects and smaller sizes.
3. Do the changes hold at 63 gateways per region? Only 256 machines can say.
