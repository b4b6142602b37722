# Bytes in flight between buckets

**Rule: the limit on a source's unacknowledged bytes bounds what the network holds. Time in a store comes on top, and a wait at the limit says nothing about a link or a VM.**

The limit covered 750 ms and two round trips, or four chunks, once a cap left little slack. A part of 8 MiB takes 3.2 s from its read to its acknowledgement
at 200 ms a request, and framing let only three of four fit. Sources were idle for a fifth of the time, and at four times the rate for over half of it.
