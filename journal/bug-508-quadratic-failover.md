# Bug 508: a new leader's first allocation was quadratic in the queue

- **Found by** a model testing the product.
- **Symptom.** With 2,400 queued jobs, a failover took 49 to 80 s, and the running job lost its gateways.
- **Cause.** Each job's demand gets its traits in its first reconciliation, and each change allocated the VMs of all jobs again. Each job also parsed the URLs of all earlier ones, to find its predecessor.
- **Fix.** A change of only the traits of a job that holds and gets no VM waits for the next `Flush`, so it grants nothing on stale data. Jobs for disjoint directories of the same destinations are compared without parsing.
  With 1,200 jobs, the simulator's election took 2.8 s before and 0.4 s after, on a loaded machine.
- **Cost.** A queued job preempts at most one tick later. The search for predecessors is still quadratic, at about 0.1 µs a pair for the jobs of a watch, and 0.6 µs for others.
- **Test.** `TestWorkOfANewLeaderIsLinearInTheQueue`.
