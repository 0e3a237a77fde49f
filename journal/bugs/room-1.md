# room-1: a margin step that needed a higher price did not ask its owner

**Found by** models that read 0.9.0, as two leads. Another model then showed both on real processes.

**How it showed.** The hubs raised their rates, or one died and only a dearer path was left. Every try of the step failed, and no `RATE_CONSENT_NEEDED` came before the call had passed.

**Cause.** Only a renewal, or a move off a hub, asked the owner. A renewal can be a day away, and a lease that is handed off has none.

**Fix.** A margin step that fails asks the owner if every path that is left costs more than was accepted. Consent ends the pause before the next try.

**Test.** The first three of `StuckStepsTest`, and `CrowdingTest`, whose owner accepts only the prices that it is told of.
