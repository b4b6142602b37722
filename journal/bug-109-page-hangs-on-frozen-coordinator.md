# Bug 109: a reload through `--proxy` hung while a coordinator was frozen

- **Found by:** a model testing the product.
- **Symptom:** With coordinator 1 stopped by SIGSTOP, the page was still loading after 120 s.
- **Cause:** The proxy tied each of the browser's connections to one coordinator, without a timeout.
- **Fix:** It now forwards requests over one HTTP/2 connection whose pings detect a frozen peer in 3 s, and repeats a failed GET on the next
  coordinator. An idle timeout on the raw connections would still have failed the navigation.
- **Cost:** None.
- **Test:** `TestPageReloadsThroughTheProxyWhileACoordinatorIsFrozen`, in Chromium.
