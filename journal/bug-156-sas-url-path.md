# Bug 156: the path of a `sas_url` was dropped

- **Found by** a model testing the product.
- **Symptom.** `cp SOURCE partner:` wrote to the container's root, and replaced the partner's object there.
- **Cause.** Only the container of the URL became the remote's location.
- **Fix.** The path is its prefix.
- **Cost.** A job that relied on the root now goes below the path.
- **Tests.** `TestPathOfASASURLIsThePrefixOfItsRemote`.
