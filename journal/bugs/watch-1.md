# watch-1: a hub that resumed from a pause closed an honest neighbour's channel

**Found by** a model that tested disputes of 0.5.0 on real processes.

**How it showed.** The neighbour had been ready to pay for 42 blocks. The hub claimed the channel in its first block after the pause.

**Cause.** Every patience gave a window of grace after a start, and none after a pause.

**Fix.** The grace now runs from when the party last started or came back from being held up, which it knows by finding its agenda far behind. A spell
of lateness counts once, from its first block, so an overload cannot put a claim off for ever. All waits that use `outOfTime` have it, and so do the
hub's last call on a close and its claim after a deadline.

**Test.** `AbsentNeighbourTest.aHubThatWasPausedGivesANeighbourThatCameBackTimeToPay`.

**Cost.** A claim on a neighbour that really refuses can come a window later.

**Wrong guesses.** `upToDateSince` looked like the height to use, but it moves in every block of an overload.
