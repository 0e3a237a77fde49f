# A crash left a notice with the keepers for good

**Found by** a model that read the fix of [caveat-2](caveat-2.md). No release had it. Another model showed it in the simulator.

**How it showed.** An end was killed before each effect of a settlement in turn. After the eleventh its lease was closed, and the notice was never deleted.

**Cause.** A record that was read back guessed from its own state whether it had left notices. The write that ends the need for one can come before the write
that deletes it.

**Fix.** A start lists the records of notices, and visits the contract or lease of each. The party keeps that list as it writes them, and both guesses are gone.

**Tests.** `NoticesTest.noCrashDuringASettlementLeavesANotice` failed before the fix. Every schedule of the simulator now ends by checking that no honest party has a
notice left.

**Cost.** A start makes one more scan for each party, which keeps an address in memory for each undecided step.
