# recheck-4: a trading token's freeze or hand-off was refused when it was repeated after the upgrade

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** Both were `DONE` on 0.5.0. Repeated under the same ids on 0.6.0 they were `FAILED` with `FORBIDDEN`.

**Cause.** The fix of known-4 made these need `ADMIN`, and the role was checked before the party saw the id.

**Fix.** The party refuses them for a limited token, unless it already has that very request under the id. The refusal is saved like any other, so a
token that makes an id known gains nothing.

**Test.** `TokenCountOnNetworkTest.aRepeatOfAHandOffThatWasDoneIsDone` and `aRefusedHandOffStaysRefusedThoughItsIdIsNowKnown`.

**Cost.** Such a refusal takes a save, and uses up its id.
