# tally-1 and 3: an earlier `keeper serve` line, or an old copy's, shut a node's present identity out

**Found by** a model that tested the fix of [latch-1](latch-1.md) on real processes.

**How they showed.** In tally-1, `keys new-identity` ran twice in a day, and the keepers' owner ran the second line before the first. The node was shut out, and
so was its fresh line. In tally-3, `keeper replace` on a standby that still had a leaked identity gave the log back to it.

**Cause.** A keeper took the order in which lines were run for the order of the identities, and trusted any node in its own folder.

**Fix.** `former.toml` notes when the line that changed a log's identity was signed, and an earlier line is refused. An identity that was shut out stays out,
for local commands too. `keeper replace` skips a copy that has one, and prints no line for it.

**What failed.** I first let any later line bring an identity back. An old copy signs with today's time, so that widened tally-3.

**Tests.** `ServeLinesTest.anEarlierLineDoesNotDisplaceALaterOneThatWasRunFirst` and `anOldCopyBringsNoIdentityBackThatWasShutOut`.

**Cost.** If a node's clock was ahead when it changed identity, its next line is refused until that time, which is a day at most.

A keeper that never had the old identity still took an old copy's line. [tally-3](tally-3.md) has that fix.
