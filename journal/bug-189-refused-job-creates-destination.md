# Bug 189: a refused job creates its destination (open)

- **Found by** a model testing the product.
- **Symptom.** On separate machines, a job that is refused for its cap leaves `.hopcopy/identities/JOB` in each destination, and creates a missing directory.
- **Cause.** A gateway writes that file when it first opens the store.
- **Not fixed.** The file is what shows, before admission, that two destinations are one store or that hosts do not share one. Deferring it would move those
  checks after the quote. No fix was built.
