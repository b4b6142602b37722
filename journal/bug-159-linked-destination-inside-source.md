# Bug 159: a symbolic link in the destination's path let a job overwrite its source

- **Found by** a model testing the product.
- **Symptom.** On a cluster of separate machines, `cp /mnt/data /data/sub`, with `/data` a link to `/mnt/data`, replaced a source file and was `done`.
- **Cause.** Only a local client resolves links, and the gateways compared stores only if their paths were nested as text.
- **Fix.** In one region, the check of [bug 17](bug-017-second-mount.md) resolves both paths. Across regions, the source's fingerprint is now always reported, and a
  destination's gateway compares it if the destination resolves to a directory inside the source's path.
- **Cost.** On separate machines, one round trip to the coordinator when a directory source is first opened.
- **Test.** `TestDestinationThatALinkPlacesInsideTheSourceFailsTheJob`.
