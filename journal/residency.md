# Countries, and the providers' other regions

## Problem

The manual's `--allow-region '*:europe-*'` admitted London, and excluded every region of AWS, Azure and Akamai in the EU. The built-in profile had 40 of the three
providers' 127 generally available regions, so a partner in Zurich needed a profile of its own.

## Countries

A region has an ISO 3166 code. `golang.org/x/text/language` parses it, which maps `UK` and `GBR` to `GB`. Its `IsCountry` also accepts `UN`, so a code must have
a numeric form too. The members of the EU and the EEA are listed here, because the library's tables (CLDR 32) still count Britain.

| Question | Choice | Reason |
|---|---|---|
| An allow list of regions and one of countries | A relay passes both | With a union, adding a restriction would admit more |
| A relay without a country | Passes neither list | A profile that was exported earlier would otherwise deny nothing |
| An endpoint without a country | An error under `--deny-country` | The same |
| An endpoint outside `--allow-country` | Allowed, as with the region flag | The user named it |
| A valid code without a region | Accepted | A policy lists countries, whatever the profile has |

## The other 87 regions

| Option | Result |
|---|---|
| Ordinary regions | Not built. An existing command would start to relay through 20 more countries, and through regions that need an opt-in |
| Add a region when a job names it | Not built. A coordinator prices all jobs from one immutable profile |
| **Endpoint-only regions** | The reference plan is unchanged ($15,416.00 at 60 Gbps, solved in 11-13 ms either way) |

The price is in the links, which grow from 3,782 to 22,052, and `links.csv` to 1.9 MB. At first, `plan` took 0.20-0.27 s instead of 0.16-0.18 s, and a local copy of one file
0.2-0.3 CPU-seconds more (three runs each, on a loaded host). A matrix then replaced the map of links, and plain numbers skip the patterns for decimal commas.

The names are from the AWS SDK's partition table, Microsoft's list of regions without the restricted ones, and a public extract of Google's billing catalog of January 2027.
`azure:indiasouthcentral` was added later, as the 88th: the list that was first used dated from September 2025, and that of October 2026 has no other unrestricted region that the profile lacks.
That extract of Google's has no `n2` VMs in Bangkok, Stockholm and Mexico, and AWS's and Azure's types were not checked per region.

No egress price of these regions was confirmed. Each takes its continent's, except where memory of the price lists has a higher one: the Middle East takes Africa's, and
Jakarta, Dammam, AWS's Melbourne and Auckland, and Google's Mexico take South America's. All take South America's VM prices, because Google's extract has factors up to 1.6,
and up to 1.31 in Europe, where the model has 1.15. VMs are about 1% of a bill.
