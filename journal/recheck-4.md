# recheck-4: a trading token's freeze or hand-off is refused when it is repeated after the upgrade (open)

**Found by** a model that tried to break this round's fixes on real processes.

**How it showed.** Both were `DONE` on 0.5.0. Repeated under the same ids on 0.6.0 they were `FAILED` with `FORBIDDEN`.

**Cause.** The fix of known-4 made these need `ADMIN`, and the role is checked before the party sees the id.

**Fix.** None yet. The party should refuse them for a limited token, after it has looked for a known outcome. Letting any known id pass the role was
weighed and dropped, since a token can make an id known.

**Test.** `TokenCountOnNetworkTest.aRepeatOfAHandOffThatWasDoneIsDone`, which is expected to fail.
