# The checksum of an Azure block

## Problem

An Azure destination took more than twice the CPU time per GB of an S3 destination. Earlier measurements gave 1.31 CPU-s/GB for MD5
and 0.022 for CRC64NVME, which is the CRC that Put Block accepts instead. The goal was 0.55 times b480bf6a's CPU time.

## Measurements

One direct job of four 2 GB objects from S3, over HTTPS to a loopback store that checks each copy's size and CRC32C, and only echoes a block's
checksum. All processes shared 10 vCPUs of a 32-vCPU AMD EPYC guest whose load was 48-65. The builds ran alternately, three times each.
The figures are the destination's CPU-s/GB. "Steady" covers 20-90% of the bytes.

| Build | Steady | Whole job | Medians, relative to b480bf6a |
|---|---|---|---|
| b480bf6a | 3.03, 2.97, 3.29 | 3.23, 3.30, 3.55 | |
| Before this change | 2.91, 3.02, 3.43 | 3.03, 3.01, 3.53 | 1.00; 0.92 |
| CRC64 | 1.67, 1.61, 1.90 | 1.94, 1.75, 1.93 | **0.55; 0.59** |

The steady figure is at the goal, within the noise. The 1.35 CPU-s/GB saved is one MD5 pass. No profile was taken.

## Decision

A part carries a CRC64 if the endpoint is Azure's. The service must return the same CRC, as it had to return the MD5. Both cover only the hop to the
service: the content is checked against its BLAKE3 checksum before the request ends.

- A whole blob and the one block of a staged write keep MD5, which becomes the blob's `Content-MD5`. A blob in parts never had one.
  Objects that are written whole therefore gain nothing.
- A block's ID does not contain the provider's checksum, so the blocks of earlier builds resume as before.
- A compatible server keeps MD5. Azurite 3.35.0, which the tests use, refuses the header, and another server may ignore it.
- The destination still reads a part twice, because the checksum is a header. A CRC64 from the source gateway would avoid that, but changes the wire format. It was not tried.

## Checks

| Assumption | Source |
|---|---|
| The CRC has the polynomial of CRC64NVME, and its header is little-endian | `internal/shared/shared.go` and `transfer_validation_option.go` of azblob 1.8.0 |
| Put Block returns the CRC, and rejects a wrong one | `TestStageBlockWithCRC64` of azblob 1.8.0, a recorded test of the service |
| Azurite verifies it in later versions | [Pull request 2644](https://github.com/Azure/Azurite/pull/2644), and the source of 3.38.0 |

In one run on Azurite 3.38.0, with a build that took it for Azure, `TestServers/az` passed, the conformance suite included. A block with
one flipped bit got status 400 and `Crc64Mismatch`, and was sent again. The repository's own test uses a stub. Nothing ran against Azure.
