# VMs kept billing after five kinds of cleanup

- **Found by.** A model testing the product.
- **Symptom.** Gateways remained after `cp` deleted a hung coordinator, and after `init` dropped their provider. Ctrl-C during the creation left the
  coordinator. By reading, one missing login stopped `cleanup` everywhere, and an Azure deployment outlived its deletion.
- **Cause.** Gateways were deleted on only one path. A deletion could overtake the creation, after which the name was forgotten. `ConnectAll` returned
  no driver after one error.
- **Fix.** Every end of a rental deletes the gateways, and so does each command that sees a lost job. An interrupt waits for the creation. After an
  unknown result the record keeps the name, and ended names are deleted again when listed. `init` deletes a provider's resources before it drops it.
  `cleanup` goes on with the providers that connect. Azure's `DeleteVM` cancels the deployment and waits for its end.
- **Cost.** The first Ctrl-C waits for a pending creation; a second one exits.
- **Test.** `test/cloud/leftover_test.go`, and `TestHungCoordinatorIsDeletedWithItsGatewaysEvenIfNoOtherIsRented`.
