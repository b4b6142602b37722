# Bug 398: a resume or a cancel right after the mount of the work store forfeited the cap

- **Found by** a model testing the product.
- **Symptom.** `mount && hopcopy job resume --max-cost 110` raised a job's spend from $0.06 to $100.35. So did `job cancel`.
- **Cause.** The leader probes the mount once a second, and only a submit waited for a probe. The other two commands forfeited the [missing mark](bug-356-spend-on-a-mount-point.md) of the bare mount point.
- **Fix.** They wait for a probe too. The term then ends, and the client repeats the command in the next one.
- **Cost.** A hung mount delays those commands by up to a second.
- **Test.** `TestCommandsThatCanForfeitACapProbeTheMountFirst`.
