# The page hid the copies that a withdrawal kept

A model found it by testing the product in Chromium. A withdrawal that kept an edited file had a green `done`, and 9 and 10
deletions at two partners read "10 deleted". The page ignored `kept_excluded`, and took the largest count.

Following [the page's rule](page-outcomes.md), the badge is amber and counts the kept copies, a table names them with
their causes, and deletions are summed. It costs nothing. "Needs attention" still filters by state, so it omits the job.

Test: `TestPageNamesTheCopiesThatAWithdrawalKeeps`.
