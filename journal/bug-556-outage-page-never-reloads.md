# The outage pages did not reload a job's URL

A model found it by testing the product in Chromium. A `Refresh` header or tag navigates to the same URL, which fetches
nothing if that has a fragment. The proxy's page and the coordinator's now share `web.WriteRetryPage`, whose script calls
`location.reload()`. The proxy's 502 body is HTML instead of text, and it reloads every second instead of every two.

Test: `TestOutagePageReloadsAURLWithAFragment`.
