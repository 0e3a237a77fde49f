# surge-5: the drill's audit reported `STALE_WON` for a renewal that had never counted

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A drill killed all traders in the middle of their renewals, and a hub then disputed its channels. The audit failed with up to 17
`STALE_WON` in 901 hand-offs, though no money was lost.

**Cause.** The audit held each verdict against the latest version that the first end holds. That may be one which it saved and never showed to anyone.

**Fix.** `UnshownVersions` excuses the loss of a lease's last version alone. Its first end must have been down from the signing until it was too late to
answer, with no time to show its keepers what its hub had missed. That came in with the fixes that had missed 0.7.0, and nothing more was needed. The
script now gives a clean audit after 901 hand-offs, as does its control.

**Test.** `UnshownVersionsTest`.

**Cost.** The audit infers this from the outages, since it cannot ask keepers what they could read.
