# One partner's edit failed the key at the other partner

- **Found by:** A model testing the product.
- **Symptom:** With `--existing fail`, one destination had other content. The other's intact copy was reported as `failed`,
  and it did not get a new key.
- **Cause:** A failure in the listing applies to all destinations.
- **Fix:** If other destinations select the key, the listing marks the conflict in a mask, and the segment's task fails the
  key only there, without sending it. The sentinels above it are deferred there.
- **Cost:** Such a segment needs a task.
- **Test:** `TestOtherContentFailsAKeyOnlyAtItsDestination`, `TestOtherContentOfSentinelsFailsThemAndWithholdsTheirSibling`.

## Fixed: failures that no task reports

A dry run has no tasks, so its listing failed such a key at every destination. So it did for a name that one destination rejects,
and for a full disk. An edited original had that effect in a real job too, unless another destination needed the key. The listing now
stores such a cause with its destinations, and counts the failure itself. That needs version 9 of the manifest.
`TestDryRunFailsAKeyOnlyAtTheDestinationsThatRejectIt` and `TestEditedOriginalDoesNotFailAtAnotherDestination` fail without it.
