# Bug 16: one Azure container counted as two stores

- **Found by** a model testing the product.
- **Symptom.** With `az://C` and `az://C@ACCOUNT`, a job overwrote its own source, and two jobs wrote one key. All were `done`.
- **Cause.** Locations were compared as text, and a remote adds `@ACCOUNT`.
- **Fix.** In every comparison of locations, a URL without an account matches any account. Different endpoints are then handled as for S3: the gateway writes a file through one and looks for it through the other.
- **Rejected.** Adding the account to the URL when it is bound: the source IDs of existing receipts would change.
- **Cost.** Two containers of one name with nested prefixes are refused if the endpoint of one is unknown to the client, or one is the work store. Naming both accounts avoids that.
- **Tests.** `TestContainerIsRecognizedWithAndWithoutItsAccount`, `TestAzureURLWithoutAnAccountMayBeInAny`.
