# A job whose gateway crashed after each start never paused

- **Found by** a model testing the product.
- **Symptom.** With `--retry-for 10s`, a job rented 124 VMs in 100 s, delivered nothing and gave no reason.
- **Cause.** Only gateways that never reported counted toward a wait reason, and each new gateway's requests restarted the hang detector.
- **Fix.** Three losses in a region without progress, each of a gateway that started after the previous loss, are a wait reason with the usual timeout.
  The reason ends with progress, or once a replacement has outlived the series.
- **Considered.** The region's count of recent failures. It resets after 10 s, which is less than a real boot.
- **Cost.** None.
- **Test.** `TestJobPausesIfEachGatewayCrashesAfterItsFirstReport`.
