# The page states what the commands state

The page treated every job as a copy, and `done` as success. Its rule is now that each kind of job (copy, dry run,
verification) has its own headline, chosen in one function for the job and the list, and that a figure or an outcome
means what it means in `job status` and in the exit code.

The first version added the plan's prior cost to a dry run's quote. The command prints the two apart, so the page now
shows the plan's cost alone. Showing a verification's missing and altered counts, and listing a done job under "Needs
attention", both need new fields in the API and in the job's record. Neither was tried.
