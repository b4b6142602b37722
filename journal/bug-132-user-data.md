# A reader of a VM's user data could take its place (partly fixed)

- **Found by.** A model testing the product.
- **Symptom.** By reading: a gateway's join token gives its key and store credentials to whoever redeems it first. Someone who reads a rented
  coordinator's user data and also intercepts its connection gets the provider credentials.
- **Cause.** The token in the user data is the VM's only proof of identity, and the providers' read-only roles can read user data.
- **Fix.** A rented coordinator accepts a gateway's tokens only from the public address that the provider has confirmed. Still open: a reader who also
  intercepts traffic, and the gateways of coordinators that users run, which may be behind a proxy or a private network. Both need a key that the VM
  generates and that the provider attests, through a different mechanism at each of the four providers.
- **Not tried.** That attestation, which cannot be checked without the real providers. Also an address check for coordinators that users run, except
  for private peers: it would refuse every gateway behind a proxy with a public address.
- **Cost.** none
- **Test.** `TestRentedCoordinatorAcceptsAJoinTokenOnlyFromItsVM` in `test/cloud`. `TestKnownBug132OwnCoordinatorAcceptsAJoinTokenFromAnyAddress`
  shows the open case.
