# Bug 350: a paused listing that was refused at its resume kept the owner record

- **Found by:** a model testing the product. **Fixed.**
- **Symptom:** Another job had reserved the monthly budget. The resumed job became `refused`, and its owner record locked out other clusters without a warning.
- **Cause:** A refusal released the destinations only through the gateways that the job still had.
- **Fix:** A job that has listed, and cannot pay for new gateways, pauses again. Every other refusal or failure rents a VM for the release, or warns (see bug 189).
- **Cost:** Such a resume exits with 4 instead of 3.
- **Test:** `TestResumedListingPausesAgainIfItsCapCoversNoVM`.
