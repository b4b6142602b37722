# `init --prices` saved nothing if `HOPCOPY_PRICES` named the same file

- **Found by** a model testing the product.
- **Symptom.** A timer without the variable then used list prices.
- **Cause.** `init` told the flag from the variable by its value.
- **Fix.** It asks whether the command line had the flag.
- **Cost.** None.
- **Test.** `TestInitSavesThePricesThatTheVariableAlsoNames`.
