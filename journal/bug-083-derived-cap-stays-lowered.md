# Another job's reservation lowered a derived cap for good

- **Found by** a model testing the product.
- **Symptom.** A `--deadline` job was resumed while another job reserved the monthly budget. Its cap fell to its spend, and every later `cp` paused without naming the budget.
- **Cause.** The budget overwrote the only copy of the cap, and a resume restored a cap only from the spec.
- **Fix.** The record and the mark keep the cap from before the lowering. A resume without a cap restores it, and the reason names the budget.
- **Considered.** Deriving the cap again at each resume. The job's total would then be unbounded.
- **Cost.** An added field. A cap that an earlier release lowered stays lowered until `--max-cost` raises it.
- **Test.** `TestCapThatTheBudgetLoweredIsRestoredByAResume`.
