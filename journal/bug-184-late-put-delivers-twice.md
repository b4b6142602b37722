# Bug 184: a delayed PUT delivers a consumed object again (open)

- **Found by** a model testing the product.
- **Symptom.** With `--deliver-once`, the first of two PUTs arrived after the partner had taken the object.
- **Cause.** The condition that the key is absent holds again.
- **Options, none built.** Use `uploadSinglePart` for every object of such a job, because an upload completes only once. The quote must count its requests, and a directory marker cannot be uploaded on every server.
- **Test.** A script with a delaying proxy.
