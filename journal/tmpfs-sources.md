# Edits through a memory mapping on tmpfs

## Problem

tmpfs never protects a mapped page again, so a write through a mapping may change no timestamp ([bug 121](bug-121-edit-without-new-version.md)).
An earlier attempt put a hash into the version and gave up: each read confirmed the version, so a file of 16 parts was hashed 33 times.

## Options

| Option | Outcome |
|---|---|
| The listing appends a hash, and reads confirm only the status | The next job sees the edit. But with a file that was edited during the job, a test's copy in parts ended `done` |
| Each gateway caches the hashes of a file's blocks | Not built: one more read of the file per gateway, and a cache |
| The hash is a CRC-64, and is treated like a provider's checksum | Chosen. A whole read checks it in the store. The CRCs of parts combine, and `rangecheck` already does that for buckets |

## Cost

Each listing reads all of a tmpfs source, excluded files too: 8.2, 12.1 and 11.4 GB/s for one file of 1 GB on 4 cores of a loaded AMD EPYC.
Each read adds a CRC. The first job after the upgrade compares every file once, because the versions are new. Other file systems are unaffected.

## The first job after the upgrade

That job reported every copy as `adopted`, which the manual defines as another program's object that is never deleted. A run with b480bf6a's binary showed that only the word
was wrong: `--delete` removed them. Accepting the old version without a comparison would miss an edit through a mapping before the upgrade. So the job still compares, and
counts an equal copy as `unchanged` if its receipt names the same status of the file. A `touch` stays `adopted`, because the job does set the copy's time.
