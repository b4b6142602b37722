# Bug 700 (open): a job of 15 PB blocks its leader for tens of seconds

- **Found by** a model, from the coordinator's real time in the [simulated runs of 15 PB](second-target-in-the-simulator.md#to-the-end).
- **Symptom.** The longest flushes of the two runs with a separation took 18 and 45 s, and a new leader took 30 to 41 s to restore 400 to 510 MB of records, on a loaded machine.
  The simulator charges neither to virtual time. Real gateways hold leases and grants for at most 60 s, and for less with little slack, so a real job could lose its fleet. It would lose no data.
- **Cause.** `segments.Separate` and a restore visit every unfinished segment, of which there are 6 million. Packing the records raised the time of `Separate` from 1.8 to 6.7 µs per segment on one core, collections included.
- **Tried.** Keeping the packed bytes across `Separate` took 5.2, 3.6 and 5.2 µs per segment, against 7.3, 5.4 and 7.8 now and 2.4, 2.3 and 1.7 without packing. Decoding and its garbage remain, so it was dropped.
- **Packing was then reverted** (df751e0b). It saved 3.4 GB of heap at 15 PB, but a stall near the leases is worse. From the time per segment, a separation now blocks for about 11 s. The runs above were not repeated.
- **Not tried.** A bound needs an order that is rebuilt lazily, or a restore that serves gateways before it has read all segments.
- **Test.** None, because the symptom is real time at a size that takes gigabytes. `bench/fullsize --json` reports `max_flush_nanos` and `max_restore_nanos`.
