# What a stolen trading token can cost

**Problem.** A trading token could not transfer a dollar, but could open a running balance and pay millions through it. Closing that route alone leaves others: an open or a settlement at a wrong price,
a change of collateral, a blotter row, or a forward whose publisher is the accomplice.

**Options.** Only the last was built.

- Forbid prices far from the published one. The accomplice can be the publisher, and many deals just inside the band add up.
- Count what each deal gives up against the published price. That fails for opens in the same way, and charges honest trades in months whose price is far from the index.
- Count the most that each deal could cost, against a limit for 24 hours. An open counts for all its collateral, whoever publishes.

The price is that a busy desk must raise the default of $100,000, which is one or two trades. The band is kept for unwinds and settlements, so that a default token cannot give away a contract's whole stake in one step.

**Where it is checked.** A party knows nothing of tokens, so the API weighs a deal on the saved contract. An ask that is not saved yet cannot be weighed, so its approval is refused.
The use of the limit is read back from the audit trail at a start. A record at the keepers would also outlive the disk, but would cost each deal one more save, and the tokens themselves are only on that disk.

**The trail** counts marks and payments and does not list them, since they come by the thousand each second. We did not measure what listing them would cost.

## The details in 0.7.0

The party weighs a deal when it takes it, and saves the count with the deal, so a refusal is final. The 24 hours are counted in blocks, and a node
that is still starting shows no `at_risk`. A change to a blotter that is already being saved when its token ends is finished and answered. If a backup
brings back an operator's token that had been replaced, the node writes a new one.
