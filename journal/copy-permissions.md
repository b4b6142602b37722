# No copy is readable by more users than its source

## Problem

Bug 452: permission bits were copied without the group and the ACL. The copy of a `0640` file was readable by the gateway's group, and
the mask of an ACL became real group permissions. A destination that denied `chmod`, or a directory of another owner, kept whatever mode it had.

## Options

Only the chosen ones were built.

| Rule | Assessment |
|---|---|
| Copy the group and the ACL | IDs mean nothing in another organization, `chown` needs privileges, and it needs new fields in manifests and chunks |
| Keep group bits if the group is the gateway's own | That group has other members on the destination's machine |
| Remove all group and other bits | Safe, but a partner could read no public file |
| Group and others get what every user has at the source | Chosen. It holds whichever group or default ACL the destination gives the copy, because the group bits are that ACL's mask |

Write bits stay unless the mode must change anyway. Otherwise every `0664` file and `0775` directory would change, and consumers need the latter.

The source's store reports the restricted mode, and the destination's the real one. They are equal after one update, so a rerun does nothing.

| Restricting earlier copies | Assessment |
|---|---|
| The destination reports copies whose group and other bits differ | Misses a `0644` source with a denying ACL entry |
| The source's version includes the mode if it was restricted | Chosen. Only those files are compared again, once. Directories were already compared by mode |

With a delivery of `b480bf6a` and `--deliver-once`, the next job changed `0640` to `0600` and `0750` to `0700` in place. It sent no bytes,
and did not send a consumed file again.

A destination that cannot restrict fails the key by name. A file is refused before it is staged, because staging is exposed there too. A
directory is checked after its `chmod`. Neither applies below a root that admits only its owner.

## Cost

Group sharing by mode is gone. The listing needs one query for an ACL for each file that all can read. Keys per second, on ext4 with a warm
cache and 4 cores of a loaded AMD EPYC, alternating:

| Query | Without | With |
|---|---|---|
| `getxattr` of the whole path | 930,616; 983,415; 1,108,651 | 365,495; 535,000; 661,719 |
| `getxattrat`, from Linux 6.13 on, in a later run | 620,966; 534,605; 607,456 | 480,593; 390,966; 440,857 |

## Not covered

macOS ACLs ([NFSv4 and SMB](bug-452-share-acls.md) came later), and the directories above the source's root. An earlier copy on a file system that ignores modes is not
reported while its source's mode needs no restriction.
