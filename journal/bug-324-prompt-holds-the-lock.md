# Bug 324: a command at its rental prompt blocked the other commands of its machine

- **Found by** a model testing the product.
- **Symptom.** While `cp` waited for the answer to "Rent VMs?", `job list` and every other command of the rented cluster waited without a message.
- **Cause.** `cp` held `rental.lock` from its search for a coordinator until the end of the rental, including the prompt.
- **Fix.** An interactive `cp` releases the lock for its quote and prompt. If another command has changed `rental.json` meanwhile, it searches again
  and keeps the answer. If the configuration file has changed, as after `init`, it fails and rents nothing.
- **Cost.** A `cp` that then finds another command's coordinator asks once more.
- **Tests.** `TestOtherCommandRunsDuringAConfirmation`, `TestChangeDuringAConfirmationIsDetected`.
