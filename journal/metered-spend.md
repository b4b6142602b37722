# Every billed action has a payer

## Rule

Every billed request, VM and stored copy is reserved from one named job before it starts, with what its removal will cost.
After each command, the commitments fit each cap and the monthly budget.
