# Validating a relay's reports

## Problem

The state machine applied every field of every report. A relay could set the job's spend to $1M or below zero, declare a destination empty,
or block the event loop for 10 s with 40,000 links.

Five in-process tests on `c4617ce` showed a committed $1M, a skipped inventory, a 4 s stall, three silent gateways after an invalid region in a
hello, and a failed job after one false message. A hello no longer has a region.

## Options

| Option | Result |
|---|---|
| Clamp the reported spend to the grant | Rejected on paper: each top-up is absorbed at once, so one stuck counter drains the cap |
| Reject any spend above the grant | Rejected on paper: a correct meter charges handshakes and retransmissions whatever its balance |
| Reject spend above the grant plus the cost of its buffer, and release the relay | Chosen. The simulated job finishes, and loses only that relay |
| Reject fields that a relay may not set | Clearing them is as safe. Either way the list names the permitted fields, so a new field is denied by default |

A link to an unknown region is dropped and not rejected, because a peer may have named it, and the relay would then have an honest gateway released.

A relay that always reports exactly its grant is still topped up, until the job pauses at its cap. Bounding that needs the bytes that the other gateways sent it.

## A relay that corrupts chunks

The destination rejects an altered chunk, and the source sends it again. With one relay on the path, the sixth rejection stopped the job; with
eight, an eighth of the traffic was paid twice until the end. Six false refusals of one chunk failed the job, and now pause it.

| Way to find the relay | Result |
|---|---|
| The destination names its previous hop | Rejected on paper: with two relays in a row, the wrong one is replaced forever |
| Each relay adds itself to the chunk's header | Rejected on paper: every healthy chunk would pay for it |
| The source reads the answers to the status query that precedes each resend | Chosen. They already say who received the chunk |

The source reports a relay at its third corrupt chunk, and holds that relay's chunks until it has left. A chunk that a reported relay explains counts against no other,
and neither does one that was sent before a gateway left. Without these two rules, one burst would replace every relay of the neighbouring region.
A relay that shares all three paths is replaced too, and one that denies having received the chunks is [replaced with its region](bug-133-lying-relay.md).

A first version also counted refusals. It accused a correct relay whose next hop had too small a buffer, which an existing test showed.
