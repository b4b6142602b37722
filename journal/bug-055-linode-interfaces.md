# An Akamai account with the new default interfaces could start no relay

- **Found by.** A model testing the product.
- **Symptom.** By the API's specification, the request was invalid for an account that defaults to Linode interfaces. It never ran against Akamai.
- **Cause.** The request named no `interface_generation`, and had its firewall in the legacy field.
- **Fix.** It asks for `legacy_config`, and after a definite rejection with status 400 repeats in the form of Linode interfaces.
- **Rejected.** Reading the account's setting needs a further token scope.
- **Cost.** none
- **Test.** The fake's account has the new default. `TestLinodeStartsWithEitherGenerationOfInterfaces` covers the two restricted settings.
