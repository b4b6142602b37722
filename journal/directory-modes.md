# Directory permissions

## Problem

Only empty directories were objects. In a copy made by a non-root user, a 0444 file in a 0500 directory arrived in a
0755 directory, where every user could read it.

## Options

| Option | Outcome |
|---|---|
| Make every directory an object | Not built: segments arrive in any order, so files would be exposed until their directory's entry arrived, and buckets would get directory markers |
| Set directory modes when the job finishes | Not built: files are exposed for the whole job, and for good if it fails |
| Remove from each file the bits that its ancestors deny | Not built: file modes would no longer be preserved |
| Send the ancestors' modes with each object | Chosen: one byte per level, prefix-encoded, and applied before the object is published |

The owner always keeps full access, so a later job can write into a copy of a read-only directory. An existing
destination root is never changed, because it may be `/tmp` or a shared mount.

A change of only a directory's mode is not detected. Adding the modes to the inventory fingerprint would detect it,
but one `chmod` of a top-level directory would then cost a write request and a receipt for every object below it.
