# With a small buffer, a gateway's requests exceed its memory limit

- **Found by:** A model that ran `bench/fleet` with three 8-core gateways of 1 Gbps in each of three regions, no relay, and objects of 2 kB at 50 ms a request.
- **Symptom:** The default buffer was about 0.5 GB. Sources had 18,000 to 36,000 goroutines and grew to 1.0 GB, and the collector took 61-78% of their CPU time. Destinations grew to 0.9 GB.
  The listing of 4.5 million keys took 35 to 50 s, and the copy ran at about 0.5 of 3 Gbps.
- **Cause:** The buffer is divided among chunks and segment entries. The stacks and connections of up to 16,384 requests are in no share, but count toward Go's memory limit.
  With buffers of 1.7 and 3.4 GB, the collector took about 5% on the same machines.
- **Open.** No fix was tried. The source's readers, and the least number of [write slots](destination-backlog.md), should follow the buffer. It has no test, because it needs about eight cores per gateway.
