# Bug 51: with `storage_class`, every multipart object failed on Cloud Storage

- **Found by** a model that compared the code with the providers' documentation.
- **Symptom.** The last composition got status 400 after all parts had been sent.
- **Cause.** Parts and intermediate objects had the bucket's default class, and a composition cannot change the class
  (the service's error is in GoogleCloudPlatform/dotnet-docs-samples#2038).
- **Fix.** They get the class of their result. A discarded part pays for its class's minimum duration before it is deleted, which also covers a bucket's default class.
- **Rejected.** Composing in Standard and rewriting: it copies every object again, and shows it in the wrong class first.
- **Cost.** A canceled job pays $0.02 to $0.036 per GB of its staged parts in those classes. These prices are from memory.
- **Tests.** The proxy now rejects such a composition. `TestCompositionOfTwoLevelsWorksWithKeyOrClass`,
  `TestDiscardedPartPaysForTheMinimumDurationOfItsClass`. Nothing ran against Google.
