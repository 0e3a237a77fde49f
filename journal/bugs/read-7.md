# read-7: the ledger was upgraded under an old node

**Found by** reading the manual of 0.5.0, and then shown by a model that tested the code for 0.6.0.

**How it showed.** `replica upgrade` succeeded while a hub's node was on 0.4.0. That node stopped at the edition's first block, with $1,200,000 lent.

**Cause.** The upgrade asked only the replicas what they could read.

**Fix.** A follower now says which edition it can read, and one that does not counts as having the first. `Upgrades` asks every replica for its
`Followers`, and refuses a higher edition while any lacks it.

That left out a node that was down. So a new edition also needs every node that the ledger lists to have followed some replica with this release, since
that replica started. The refusal names the parties of those that have not. A node may be gone for good, so `--without-absent` goes on without them.

**Tests.** `UpgradeTest.theRulesStayWhileAFollowerOfAnEarlierReleaseIsConnected` and `theRulesStayWhileAListedNodeOfAnEarlierReleaseIsDown`. The second
replaces a test whose absent follower was no listed node. To remember every such follower would let one old client's visit bar the upgrade. Both
failed with the fix undone.

**Cost.** Any old client that can reach a replica holds up a new edition, and the refusal names it. A follower of 0.5.0 counts as old, though it can
read edition 2.

**What that left.** A keeper is not listed, so an old one that was down was not seen.

**How it ended.** From 0.7.0 on, releases do not mix. The greeting has a new version, so no old node or keeper can follow a new replica, whatever the
edition. `Followers`, the refusals and their tests are gone, and `FrameReaderTest` checks the greeting. The wait for listed nodes had to go anyway, since a
member may be away through an upgrade. A keeper that is left on an old release now counts as down, and its nodes report it so. It defends nobody until it
is upgraded, so a new edition now waits for it. The ledger lists no keepers, so each listed node names its own to the replica that it follows.
`KeeperRoll` gathers those from all replicas, and `replica upgrade` refuses while one of them follows none. A keeper whose nodes are all away is still
not seen. The test is `UpgradeTest.theRulesStayWhileAKeeperIsLeftOnAnEarlierRelease`.

The same wait once held up too much. Naming an issuer's signers waited for every replica, so one dead replica kept a leaked signer in office. Only new
rules wait now, as `UpgradeTest.anIssuersSignersChangeWhileAReplicaIsDown` shows.
