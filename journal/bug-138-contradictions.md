# Bug 138: documents contradicted each other

- **Found by:** a model that listed the product's promises.
- **Symptom:** In 19 places, the README, `docs/`, the help texts and `job.proto` promised different things.
- **Cause:** Behaviour changed, and only one of its descriptions followed.
- **Fix:** The stronger promise stands for recopies, the cap, partial objects, settled spend and the required cost. The first three are still broken by
  bugs 122, 124 and 119, which `docs/guarantees.md` lists as violations instead of limits. [Bug 41](bug-041-spend-decreases.md) fixed the fourth. The two caps of the example job
  include different reserves, which `docs/quotes.md` now says. The other texts now describe the intended behaviour.
- **Cost:** none.
- **Test:** None is new. `test/manual` runs the manual's commands.
