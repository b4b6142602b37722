# CPU time of a small S3 object

## Problem

An earlier profile of 4 KiB objects between S3 buckets put half of both gateways' CPU time in the AWS SDK, and 28-30% in endpoint
resolution. The goal was half of b480bf6a's CPU time per object at each end.

## Measurements

One direct job of 100,000 objects of 4 KiB, over HTTPS to a loopback store that checks each copy's size and CRC32C but no signature.
All processes shared 10 vCPUs of a 32-vCPU AMD EPYC guest whose load was 69-102, so wall time (9-28 s) says little. The four builds
ran alternately, three times each. The figures are a whole gateway process's CPU µs per object.

| Build | Source | Destination | Medians, relative to b480bf6a |
|---|---|---|---|
| b480bf6a | 284, 296, 283 | 346, 344, 328 | |
| Before this change | 276, 285, 289 | 357, 352, 370 | 1.00; 1.04 |
| Endpoint resolved once, retry and telemetry middleware removed (discarded) | 266, 218, 260 | 331, 289, 303 | 0.92; 0.88 |
| Request templates (chosen) | 145, 162, 150 | 190, 216, 191 | **0.53; 0.56** |

By itself the change gives 0.53 and 0.54 of the build before it. **The goal of 0.50 is missed**, by 8 and 19 µs.

| Share of a 4 s profile | Source, before | Destination, before | Source, after | Destination, after |
|---|---|---|---|---|
| The endpoint rules (`resolver.ResolveEndpoint`) | 9% | 10% | | |
| The SDK's signer | 6% | 6% | 14% | 14% |
| Allocation, which overlaps the other rows | 17% | 18% | 11% | 11% |
| Stack growth | 8% | 12% | Under 4% | Under 5% |
| System calls | 9% | 9% | 15% | 16% |
| `net/http`'s read and write loops, with their TLS and system calls | | | 38% | 35% |
| `http.Client.Do` | 9% | 7% | 14% | 14% |

## Options

**Resolve the endpoint once.** The 28-30% was a misreading. `resolveEndpointV2Middleware` has 30-34% of the cumulative profile, but
that includes all later middlewares, the signer and the HTTP call. The rules themselves take 9-10%. The rest of the SDK's cost is spread
over a stack that each call builds anew and that is deep enough to grow each new goroutine's stack. With the first version of the cache, every
destination gateway died. The SDK modifies the auth options of a resolved endpoint, and the version that copied them for each call worked.

**Request templates.** The SDK builds one GetObject and one PutObject request per bucket and region, which are recorded and not sent.
Each real request copies that URL and those headers, adds its own, and is signed by the SDK's signer with the current keys. No addressing rule is
repeated in hopcopy. A failure, or a write's response with a body, is replayed into an SDK call, so the errors are the SDK's. A bucket for which
the SDK selects another signature uses the SDK for each request.

- The SDK's retry middleware also corrects clock skew, even with retries off. The new path signs with the time from the `Date` header
  of the bucket's latest response that did not come from a cache.
- The requests lose the headers `Amz-Sdk-Invocation-Id` and `Amz-Sdk-Request`.
- A malformed response header that hopcopy does not read, such as that of an object lock's date, no longer fails a read.
- A failed request costs both paths.

**An own signer** was not built. It is the largest avoidable item left, about 21 and 27 µs, but the path had to keep the SDK's.
The other remaining costs are `net/http` and the kernel. Parts still use the SDK: one request carries at least 8 MiB.

## Checks

- `TestTemplateRequestEqualsSDKRequest` compares the wire bytes, signature included, with those of the SDK's own call, apart from the two
  headers above and `User-Agent`: 10 configurations, 2 bucket names and 11 keys. `TestTemplateRequestFailsWithSDKError` compares the errors.
- The conformance suite passes on versitygw. In one run on MinIO it passed except for `ConflictingKeysAreCopiedOrFailByName`, which fails in the
  same way without this change: the keys `e/f` and `g/h` are missing from the result beside `e` and `g`.
- Nothing ran against Amazon S3.

## Later changes, and a miss

A body of up to 12 KiB now shares one write with its headers, the request bypasses `http.Client.Do`, and the root's hash is computed once. Together these were about 9% of
the destination's profile. Two alternating runs at a load of 300, on shared cores, gave 280 and 252 µs at the source against 405 and 438 for b480bf6a,
and 297 and 322 against 465 and 463 at the destination: **0.57-0.70, so the goal is still missed**, and no gain is shown. The limit of requests in flight had risen
from 1,024 to 16,384 meanwhile. A gateway without CPU time then opened 3,000-5,200 connections instead of 2,000-2,300, and TLS handshakes were 7-12% of its profile.
The SDK's signer is 13%. A limit that follows the CPU time [showed no gain](line-rate.md#changes).
