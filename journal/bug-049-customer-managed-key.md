# Bug 49: no job finished on Cloud Storage with a customer-managed key

- **Found by** a model that compared the code with the providers' documentation.
- **Symptom.** Every part was deleted as altered and sent again, and the completion marker could not be written.
- **Cause.** `ListParts` compared the CRC32C in a part's name with that of the listing. Under such a key a listing has none
  (Google's restriction, quoted in apache/airflow#34980; also googleapis/google-cloud-go#10922).
- **Fix.** A part without a listed checksum is taken to have the one in its name. The composition states the combined CRC32C. If it is
  rejected or differs, each source is read with `objects.get` and the altered ones are deleted. Before, a rejection was retried as an outage.
- **Rejected.** One `objects.get` for every part: it adds a request per part to find what the composition finds anyway.
- **Cost.** Up to 32 reads after a failed composition.
- **Tests.** The proxy now omits the checksums. `TestCompositionOfTwoLevelsWorksWithKeyOrClass`, `TestAlteredPartIsSentAgain/ManagedKey`,
  `TestRejectedCompositionDiscardsOnlyTheAlteredPart`, `TestClassKeyAndTagsApplyToWrittenObjects`. Nothing ran against Google.
