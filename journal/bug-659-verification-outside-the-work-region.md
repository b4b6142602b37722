# Bug 659, open: `verify --max-cost` fails outside the region of the work bucket

- **Found by** a model's test of a deployed cluster.
- **Cause.** The copy is the job's source, so its gateway opens the work store with its own region as the declared one.
- **Why it is open.** Removing that check would leave the findings' traffic between regions outside the cap. It needs a price in the quote and the assignment. No fix has been tried.
- **Test.** The script of 659.
