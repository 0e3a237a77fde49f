# sum-1: a stake that a stale close lost was booked as returned

**Found by** a model's reading while it fixed [audit-8-stale](audit-8-stale.md), and then shown in the simulator. It was not run on real processes.

**How it showed.** An end's first proposal of a proxy was crossed. Later its hub closed the channel at that proposal, unanswered, and another lease's
pot emptied the channel. The proxy was never paid, but `PROXY_PAID` gave the whole stake as "not in the stale version that stood".

**Cause.** The party knew only that the version might have had the proxy. Once the channel was spent, it took every such proxy to have been missing.

**Fix.** A lease notes each overtaken proposal that had its proxy. If one of those stands, the proxy ends like any other in a stale version, here with
0. What [audit-8-stale](audit-8-stale.md) says of proposals that 0.5.0 signed holds here too.

**Test.** `StaleCloseTest.theStakeInACrossedProposalThatStandsIsNotBookedAsReturned`, which failed without the fix.

**Cost.** None beyond that of audit-8-stale.

**Wrong guesses.** I first took the doubt to touch only the summary.
