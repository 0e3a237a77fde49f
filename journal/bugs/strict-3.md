# strict-3: a lease was renewed 100 blocks after its contract had settled

**Found by** `PromisesOnNetworkTest`, once, in the full check.

**How it showed.** Both ends had settled at block 615. Just then all four keepers were rolled back, and the nodes restarted. At about block 702 the first end
drafted a renewal, and it closed the lease twenty blocks later.

**Cause,** by reading. The first end drafts a close if the settlement counts, and otherwise a renewal if one is due. A settlement does not count for the moment
while a notice's window is open, or while the party has statuses to take in. Which of those it was is not known.

**Fix.** `LeaseDrafts` begins no renewal while the contract's standing version is settled.

**Test.** No test fails without the fix, other than that one by chance.

**Cost.** None was measured.

**What failed.** Two scripted simulations passed without the fix, and so were not kept. One crashed the first end at each effect of a settlement, and the other
had a claim's window cover the time of the renewal.
