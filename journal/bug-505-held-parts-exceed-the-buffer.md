# Bug 505: held parts exceeded the gateway's buffer

**Found by** a model's reading of the design, and then its test: with one object of 4.9 TB, four source VMs and `--gateway-buffer 512MiB`, an Azure gateway passed 8.6 GB.

**Cause.** The destination allocated each part without a limit, and only each source limited itself, to five. The coordinator also raised the operator's buffer to 16 whole parts.

**Fix.** By [the rule](streamed-parts.md#memory-slots-and-timeouts), a part reserves memory before its ranges are sent. The first version still reached 4,119 MiB, which exposed the second cause: its buffer had been raised to 8 GiB. A set buffer is now raised to at most 16 times 64 MiB.

**Cost.** One round trip for each part and each destination that holds it, and a new kind of chunk. A buffer that holds fewer parts than the gateway has sources lowers the rate: the case above now peaks at 1,128 MiB, but moves 0.13 Gbps instead of about 1. It starts at one source's rate, 0.37.
With four such gateways the planned rate fell from 1.6 to 0.5 Gbps in 45 s, so the replanner seems to take the waiting sources for slow ones. The choice of a part's gateway also ignores its free memory.
With the default buffers, four VMs per region and parts of 256 MiB, one run each moved 0.76 Gbps, against 0.72 before. A part above half of the buffer is held alone, and so can exceed it.

**Tests.** `TestHeldPartWaitsForMemoryWithoutATimeout`, `TestHeldPartsAreSentOnlyOnceEachDestinationHasMemory`, `TestStreamedPartsDoNotRaiseTheOperatorsBuffer`.
