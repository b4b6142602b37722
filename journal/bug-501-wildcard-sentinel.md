# Bug 501: a sentinel glob that starts with a wildcard panicked the source gateway

- **Found by** a model testing the product.
- **Symptom.** With `--publish-last '*.done'`, every source gateway of a watch or a `--directory` job panicked. The job rented 44 VMs in two minutes, and blamed the provider.
- **Cause.** Such a glob lists the prefix `""`, and `split.FindPredecessor` required a key that is not empty. One of its callers checked that.
- **Fix.** The function accepts every string. The silent failure is in [gateway-exit-causes.md](gateway-exit-causes.md).
- **Cost.** None. Such a job lists the whole source, as the manual says.
- **Test.** `TestDirectoryJobAcceptsASentinelGlobWithoutALiteralPrefix`.
