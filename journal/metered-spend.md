# Every billed action has a payer

## Rule

Every billed request, VM and stored copy is reserved from one named job before it starts, with what its removal will cost.
After each command, the commitments fit each cap and the monthly budget.

## Problem

Models testing the product found a fee without a meter (490), a budget that a command lifted (491), and coordinators that no job, or the wrong one, paid for (492, 540, 541).
In each, the amount was decided in another place than the action: the fence described a copy as a write, and the coordinator took whichever job came first.

## Options

| For | Option | Result |
|---|---|---|
| A fence's copy | Meter each part | Rejected on paper. The cap would pay for parts of a copy that it cannot finish, and the required cost would cover only one more |
| | Leave cold objects alone, and wait 20 minutes | Rejected. It is free, but lets a late request change such an object after a cancel |
| | Admit the whole fee first | Chosen |
| A waiting job's budget | Let the earlier job draw on it | Rejected on paper: the waiting job's cap falls to what the other leaves at that moment, and stays there |
| | Reserve when the wait ends | Chosen |
| A stop's record, a cancel's cleanup | Reserve them | See bugs [205](bug-205-stop-at-an-exhausted-cap.md) and [135](bug-135-money-for-a-cancel.md) |

`TestCommitmentsFitTheMonthlyBudgetAfterEachRandomCommand` asserts the rule after each of 480 random commands. The simulator compares each job's commitments and bill with its cap at every step.

## The search for others

A model read each server-side copy, each request of the coordinator and the client, and each rental.

| Spend | Finding |
|---|---|
| The minimum storage duration, and the soft delete, that a fence's copy causes | Unmetered; fixed with 490 |
| A declared loss after a pause in an earlier month | [Bug 620](bug-620-declared-loss-in-earlier-month.md) |
| A restore whose credentials may create but not delete | Left its copies; the probe of 494 now finds it |
| The access check of a job that the budget refuses | About $0.0001, spent before the job exists. The random test allows for it |
| Failed writes of a limit record before a leader change | The next leader does not know of them. They are among the new leader's requests, which the cap omits |
| Restored copies during a long pause; a bucket owner's replication rules and versioning | Storage, which the cap omits |
