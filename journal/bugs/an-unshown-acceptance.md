# An end that died as it accepted a step left the proposer a choice

**Found by** a model that read 0.8.0.

**Cause.** An end saves an accepted version sealed, replies, and shows it to its keepers in a second write. If it died between the writes, the proposer
could claim either version for as long as it was off. The same held if that version overtook one of the end's own, whose notice awaited the lower number.

**Fix.** The first write also leaves a notice that awaits the accepted version, and the second withdraws it. Marks and payments leave none, unless
they overtake a step that is worth something.

**Cost.** An open, or a step that needs approval, takes one more signature and two small writes at the end that accepts. A first end also signs for its leases, if one is left spare. Speed was not timed.

**Test.** `NoticesTest.anEndThatDiesAsItAcceptsASettlementLeavesTheProposerNoChoice`. The overtaken step has no test of its own.
