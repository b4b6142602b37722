# Bug 731: a job with subsets stalled for two minutes after a short relay outage

- **Found by** a model's test of the product, before any release had it.
- **Symptom.** The only relay region of one partner froze for 6 s near a job's end. No partner then received anything for 127 s, and the job cost 13% more.
- **Cause.** The solve at the relays' return still saw their outage, and kept that partner's subsets postponed. The outage then ended without an event, and no periodic solve runs in a job's last 1.5 s.
- **Fix.** While a destination is postponed, the job has no tail, and the end of any outage starts a solve of the routes. Four of four runs now end 6 s after the relays' return.
- **Cost.** One more solve for each outage that ends meanwhile.
- **Test.** `TestPlanThatPostponesADestinationIsSolvedAgainInTheTail`.
