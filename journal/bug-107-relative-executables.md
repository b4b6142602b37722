# Bug 107: relative provisioner executables never ran with three coordinators

- **Found by:** a model testing the product.
- **Symptom:** `--list-command ./list` passed the check at start-up, and then every call failed.
- **Cause:** A member of a group changes its working directory, for etcd's sockets.
- **Fix:** The executables' paths and that of the configuration file are made absolute at start-up.
- **Cost:** None.
- **Test:** `TestGroupOfCoordinatorsRunsExecutablesWithRelativePaths`.
