# A rented cluster dropped `--prices`

- **Found by.** A model testing the product.
- **Symptom.** On a running coordinator, at `job resume` and at `init`, the flag had no effect, so the cap was counted at other prices.
- **Cause.** A coordinator gets its profile once, from the command that rents it, and nothing recorded that choice.
- **Fix.** The rental records the profile's digest, and a submit or resume with another is refused. A job's own profile is saved in the work store
  before the submit, and applies when it is continued. `init` saves `--prices`.
- **Cost.** Jobs with different prices cannot run at the same time. One or two more work store requests for each `cp`.
- **Test.** `test/cloud/prices_test.go`.
