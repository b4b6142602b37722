# A partner's symbolic link at the destination's root led a job into another partner's copy

- **Found by** a model that tried a lead from the first independent checks.
- **Symptom.** A partner created next week's directory as a link to another partner's copy. The job replaced a file there, and was `done`.
- **Cause.** The fix of [bug 26](bug-026-swapped-symbolic-link.md) covers the paths below the root. The root's own path was resolved without a check.
- **Fix.** A link in a destination's path must belong to root, to the process's user or to the owner of its target. A local client checks this before
  it resolves the path, and each destination gateway before it opens the store.
- **Rejected.** Refusing every link: operators link mount points. Linux's `protected_symlinks` applies only in sticky, world-writable directories.
- **Cost.** One `readlink` for each component of the path. A destination behind another user's link to a third user's directory must be named by its target.
- **Tests.** `TestPartnersLinkAtTheDestinationRootIsRefused`, `TestPartnersLinkAtTheDestinationRootFailsTheJob`,
  `TestDestinationMayFollowAnotherUsersLinkOnlyToThatUsersDirectory`.
