# Bug 131: chunks were resent from the source although a later hop held them

- **Found by** a model that measured relay deaths. **Fixed.**
- **Symptom:** the second of two relays died, and the replan avoided both. The source loaded and sent the lost chunks again, although the first relay retained them.
- **Cause:** a resend used only links of the current plan.
- **Fix:** the topology lists *resend links*: the healthy links from each relay region that no route uses to the regions of the routes. A lost chunk takes one if that
  is its cheapest path. A draining gateway already stays while it retains chunks, and dials any link on demand. If the link is slow or cut, the chunk moves to the routes as any delayed one does.
- **Measured** on real processes, with 200 MB, one run each: the retries cost $0.00033 instead of $0.00069 at 10 ms, and $0.00090 instead of $0.00204 at 150 ms. The jobs took as long as before.
- **Cost:** a source's topology grows by those links. The field is part of wire version 9.
- **The 9.4 MB** of [release-comparison.md](release-comparison.md) have another cause, the queue at an emulated VM, which was not measured again.
- **Tests:** `TestHolderThatAReplanDropsResendsOverAResendLink`, `TestSourceGetsTheCheapLinksOfARelayThatNoRouteUses`.
