# Bug 672 (open): a job makes twice the requests if every request takes 5 s

- **Found by** the model test with `slow-stores 5s`, after the fixes of 670 and 671. Its jobs end right and lose no gateway, but make 1,920 to 2,047 requests instead of 950. The aim is at most 1.5 times.
- **Cause, in part.** Source objects are read about five times, and copies are looked up and read. In the one run that was traced, a destination was separated for "0.4% of the planned rate",
  although all stores were equally slow, and that canceled tasks which were making progress. Limit records add about 180 requests, and retries 141.
- **At 2 s** it shows now and then: 24 runs made 1,131 to 1,318 requests against 990, and one in CI made 1,537. So the bound of 1.5 times is asserted at 0.5 s, and is an intermittent expected failure at 2 s.
- **Not tried:** separating a destination only once a task has lasted several times the reported latency of its store.
- **Test.** `TestKnownBug672StoresThatTakeFiveSecondsDoubleTheRequests`.
