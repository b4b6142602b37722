# Bug 712, open: one slow write holds the slots of its whole chunk

- **Found by** a model's test of [bug 710's fix](bug-710-unbounded-destination-writes.md), which causes it.
- **Symptom.** With objects of 8 kB and 1% of the writes delayed by 4 s, a gateway wrote 1,752, 1,666 and 2,072 objects a second, against 2,416, 2,136 and 3,084 before. The machine was overloaded, and one pair at 12 kB showed no loss.
- **Cause, by reading.** A chunk holds up to 256 slots until its last write ends, so the least number, 4,096, admits 16 chunks.
- **Not tried:** a release for each finished write. The bound stays, because a gateway without it exhausted its memory. There is no test yet.
