# Destination gateways keep no transfer state

This entry is a design argument. The two rejected options were not built, so there is no measured comparison.

## Problem

A destination has up to 8 gateways. A chunk is bound to one of them late, by available credit, so the parts of one
object and the objects of one segment arrive at different gateways. Some process must still decide when an upload
can be completed, write the segment's receipts in key order, and say what survived a crash.

## Options

1. **An owner gateway per segment and destination.** The other gateways tell the owner what they committed. The owner
   completes uploads, writes receipts and answers queries. The coordinator must assign owners, give them epochs and
   reassign them. The owner's table is in memory, so its successor must rebuild it from the store. The source needs
   its own table anyway, to resend. A segment with two destinations is then tracked in three processes, and the death
   of any of them interrupts it.
2. **Send each segment through one destination gateway.** This needs no notifications, but gives up late binding: a
   slow gateway delays all of its segments.
3. **The source gateway that leases the segment tracks it** (chosen). Any destination gateway commits any chunk and
   returns the destination's version tokens in the acknowledgement. The source calls any gateway to complete an upload
   and to write the receipt file.

Option 3 keeps only the two mechanisms that option 1 needs as well: the source's table, and rebuilding state from the
store. The second is the `InspectObjects` call, which incremental comparison already requires. The death of a
destination gateway loses no bookkeeping. An owner's epoch would not have replaced fencing in the store, because no
epoch check stops a process that is frozen just before its rename.

## Costs

- Receipts cross the paid link instead of being produced at the destination. Admission reserves 96 bytes plus the key
  and source version per receipt, and 48 bytes per acknowledged object: about 0.02% at a 1.1 MB mean object size.
- A segment ends with one more round trip for its receipts, and another if its last object is multipart. Segments
  overlap, so only the last one delays the job.
- When a source gateway dies, the objects that it delivered in open segments have no receipts. The next lease hashes
  them at both ends. That costs reads and no egress.

## Consequences for the source

- **Acknowledgements name a transmission.** The source does not retain chunks, so a resend reads the objects again and
  omits one that has changed. Two destinations may therefore acknowledge different object lists for one chunk. Each
  sealing has a random ID, a reply's key is derived from that ID and the destination index, and the source keeps the
  object list of each sealing. An object's checksum is pinned by its first read.
- **Completion is not idempotent in a store.** A repeated call finds no parts, which looks the same as lost parts. One
  retry path covers both, and also corrupt writes and invalid acknowledgements: inspect the destination, adopt what is
  published with the source's checksum, and send what is neither published nor staged. A transfer runs at most four
  such rounds.
- **The checksum of an object that spans segments** is combined by the store from the part digests that source gateways
  sealed with the parts. The completing gateway compares it between destinations, and with its own digests when it read
  every part.

## Check that one tracker is fast enough

`go test -run xxx -bench Transfer -benchtime 1x -count 3 ./internal/gateway` runs one source, one relay and two
destination gateways in one process on synthetic stores. With 1 million objects of 1,000 bytes it delivered 297,000,
329,000 and 306,000 objects/s to each destination, receipts included and listing excluded (32 vCPUs of a shared AMD
EPYC guest, load average about 20). The main job needs 9,000 objects/s from 8 source gateways.
