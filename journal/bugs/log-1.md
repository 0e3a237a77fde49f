# log-1: a hub that was late once had its money a few blocks after `back_by`

**Found by** a model that checked a record of clients' requests under faults, on real processes with a short clock, before 0.6.0 was released.

**How it showed.** Both ends went away after a lease had closed. The hub's node was paused just before its wait for them ended, and ran again in time.
It still showed block 361, and had the money at 364. No money was lost.

**Cause.** Every wait lasts a window beyond a pause or restart, and the lease was then visited only at its next retry, up to a window later.
`back_by` had less than one window to spare.

**Fix.** A lease is woken when its payout is overdue. `back_by` has a window more for a hub, unless it waits for a refund, and two more for each step
that an end takes alone.

**Test.** `BackByTest`, two of whose three cases failed without the fix. `EndsBackByTest` holds an end to its figure. With the old one, the second
end had its pot three blocks late in two of eight cases. `ReleaseTest` checks that the API gives that figure.

**Cost.** `back_by` is a minute later for a hub, and up to four for an end. A silent neighbour's channel can be claimed up to a window sooner than
before, though never before the wait that the manual gives.

**Wrong guesses.** My first test passed without the fix, since the lease's arm-by was still ahead and gave it slack. My first fix also added the
window to a refund, which `ArrearsTest` refused.
