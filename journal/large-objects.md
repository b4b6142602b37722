# Large objects without shaping

## Problem

The target is twice the rate of rclone over loopback at half its CPU time: about 70 Gbps at 3 CPU-s/GB. **It is missed.**
Two BLAKE3, two AES-256-GCM and two CRC passes cost 1.0 CPU-s/GB at [their rates in cache](hop-encryption.md). rsync,
which does little but copy, needs 2.5. So about 3.5 is the estimated roofline of this design on tmpfs, before the read-back.

Figures are from `TMPDIR=/dev/shm go run ./bench/unshaped` on an idle 32-core AMD EPYC VM. A run marked * was the first
on tmpfs in a new VM, and probably paid for the first use of the guest's memory.

| Gateways per side | Change | Gbps | CPU-s/GB |
|---|---|---|---|
| 8 of 10 Gbps | None | 10.2*, 19.4, 19.9 | 15.4*, 8.1, 7.8 |
| 8 of 10 Gbps | Huge pages for buffers | 18.3, 19.6, 19.6 | 7.9, 8.1, 8.1 |
| 1 of 80 Gbps | Huge pages for buffers | 13.4, 13.9, 13.8 | 6.7, 6.6, 6.6 |
| 1 of 80 Gbps, another VM | Also one writer per upload, and larger fragments | 10.6*, 18.5, 17.6 | 11.3*, 6.8, 7.2 |

- Huge pages removed 31-65% of the page faults, and gained nothing here. They remain because the relay was measured only with them.
- Threads that waited for one inode lock held all I/O slots. A lock per upload raised the rate by about 30%, together
  with the larger fragments; the two were not measured apart. The guess that spinning on that lock explained the CPU time was wrong.
- The same job needs 5.2 CPU-s/GB on four cores, where `pread` is 18% of the profile, `pwrite` 17%, AES-GCM 13%, BLAKE3
  11% and page faults 9%. The rise on 32 cores is unexplained. The queues hold far more than the CPU caches, so memory
  bandwidth is a candidate.

## On a disk

Before these changes, 8 GB to ext4 took 11.3, 9.1 and 8.2 s. rclone returned after 2.0-2.2 s, and its data was durable
after 4.8, 6.9 and 5.8 s, so a durable copy cannot double its rate on that device. Parts now start their writeback
with `sync_file_range`, whose gain has not been measured.

`O_DIRECT` was not built. On the shared machine, eight `dd` processes wrote 1.04 GB/s with it and 0.91 without, and read
1.24 GB/s (one run each). The read-back would then come from the device, which loses more than the write gains.

Not tried: `fallocate`, decryption in place, and interleaving the parts of several objects at the source.
