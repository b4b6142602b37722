# The page showed a dry run and a verification as copies

A model found it by testing the product in Chromium. A dry run read "Delivered 100%", and a verification that found damage
"Delivered 0%" and "0 failed", because all jobs had the figures of a copy.

Following [the page's rule](page-outcomes.md), a dry run shows the bytes to copy and its quote, without bars. A
verification is labelled, and shows its checked share and its result. Its counts are only in `job report`, which the
page names. The overview's job summaries now carry the two existing verification fields.

Test: `TestPageShowsNoDeliveryForADryRunOrAVerification`.
