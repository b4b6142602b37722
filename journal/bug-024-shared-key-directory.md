# A second configuration file deleted the first one's work bucket

- **Found by.** A model testing the product.
- **Symptom.** `init --config trial.conf` beside `hopcopy.conf`, and then `cleanup --work-bucket` with it, deleted the bucket and job history of
  `hopcopy.conf`.
- **Cause.** The keys, and so the cluster ID and the bucket's name, are in `cluster/` of the file's directory.
- **Fix.** The first `init` of a file, and `cleanup --work-bucket`, refuse if another file of the directory has a `[cluster rented]`. Backups named
  after the file do not count.
- **Rejected.** A key directory named after the file would detach renamed files from their clusters. A record of the owning file does not exist for
  present clusters.
- **Cost.** none
- **Test.** `TestSecondConfigurationFileCannotDeleteTheWorkBucketOfTheFirst` in `test/cloud`.
