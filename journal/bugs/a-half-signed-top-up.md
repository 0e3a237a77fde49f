# A half-signed top-up stayed locked past its promised height

**Found by** seed 7376129 of the simulator.

**Cause.** A party claimed a silent neighbour's channel if a proxy owed it something, or if a new proxy was half signed. An end had signed a top-up of a proxy that
owed it nothing after the hand-off, so neither rule applied. By reading, a late verdict also began the wait for a half-signed proxy again. Random schedules could not
show that, since their patience is only three windows.

**Fix.** `Arrears.closeForAHalfSignedProxy` covers top-ups, and uses the same clock as a payout.

**Tests.** `HalfSignedProxiesTest` has a case for each, and both fail without the fix.
