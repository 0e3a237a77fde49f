# read-7: the ledger was upgraded under an old node

**Found by** reading the manual of 0.5.0, and then shown by a model that tested this round's code.

**How it showed.** `replica upgrade` succeeded while a hub's node was on 0.4.0. That node stopped at the edition's first block, with $1,200,000 lent.

**Cause.** The upgrade asked only the replicas what they could read.

**Fix.** A follower now says which edition it can read, and one that does not counts as having the first. `Upgrades` asks every replica for its
`Followers`, and refuses a higher edition while any lacks it.

**Test.** `UpgradeTest.theRulesStayWhileAFollowerOfAnEarlierReleaseIsConnected`.

**Cost.** Any old client that can reach a replica holds up a new edition, and the refusal names it. A follower of 0.5.0 counts as old, though it can
read edition 2. An old node that is not connected at that moment is not seen, and cannot follow until it is upgraded.
`UpgradeTest.theRulesStayWhileAFollowerOfAnEarlierReleaseIsDown` shows that, and is expected to fail.
