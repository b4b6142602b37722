# Bug 397: a large object that one destination rejected was delivered to none

- **Found by** a model testing the product.
- **Symptom.** One of two destinations rejected a part of an object that spanned segments. The key failed at the other too, whose sentinels stayed `pending`, and each rerun paid for the object again.
- **Cause.** A range reported its failure for all destinations of its demand, and the completion failed the object at every destination that needed it.
- **Fix.** A range whose causes are all errors of destinations reports only those. The completion's task names the destinations at which no range failed, and publishes there after the usual
  checks of the parts. An error of the source still fails the object everywhere.
- **Cost.** None.
- **Test.** `TestLargeObjectThatOneDestinationRejectsIsDeliveredToTheOther`.
