# The required cost of a job that pauses during an outage

**Problem.** The model test found a job that paused at its cap nine times, although each resume used the stated
`required_cost_usd` (12 of 12 runs of `pause-at-the-cap-names-its-outage.history`). A crash had left a deletion of a sentinel
unanswered, so the sentinel could not be published for 20 minutes. The job waited with rented VMs. Each resume added about
$0.0058, which lasted about 32 s, less than the retry timeout. The reason was therefore always "the cap is exhausted", and
the required cost priced only the transfer.

**Rule.** A job that releases its gateways during an outage records the VM cost of waiting for the whole retry timeout:
one VM per region, and the planned fleet until it counts as idle. The next pause adds that to the required cost. The reason
of an exhausted cap names the outage. The history then pauses once and ends at $0.0112, because the model's user reads the
reason and waits before the resume.

**What failed.** The first version priced the wait only at the pause. A starved job with more than its endpoint VMs first
releases its fleet, which resets the outage monitor, and then pauses at admission. In
`TestRequiredCostPaysForTheOutageThatExhaustedTheCap`, with a timeout of 30 minutes, it stated $0.54 and paused again.
Recording the cost at every release gave $4.32, of which the job spent $3.70 in an outage of 25 more minutes.

**Not built.** Passing the deletion's expiry to the coordinator would let the job wait without VMs, but covers only this outage.

**Limits.** Chunks that retries send again are not priced. An outage that outlasts the retry timeout still pauses the job.
A pause at admission, after a release, does not name the outage. The amount stays until the next pause even if the outage ends.
