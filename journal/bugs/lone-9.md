# lone-9: a hub that caught a stale lone withdrawal kept the cheat's channel open

**Found by** a model that tested 0.7.0. The withdrawal was answered and the cheat lost its bond, but the hub's owner got no event, and the channel stayed open.

**Cause.** A party looked for a revoked version only in a channel that had been claimed, and a lone withdrawal leaves the channel open.

**Fix.** The same test now runs on a neighbour's lone withdrawal. The party claims the channel, with that reason, and opens no other.

A node that was off saw only the version that its keepers had shown. It kept the channel, and after a stale claim it even opened another with the cheat. So under
edition 4 a channel's status says which party has lost a bond by a revoked version, and the node acts on that whenever it reads it.

**Tests.** In `FundingPolicyTest`: `aLoneWithdrawalByARevokedVersionClosesTheChannelForGood` and `aHubThatWasOffLearnsThatItsKeepersCaughtACheat`.

**Cost.** The cheat's leases are handed off. A ledger at edition 3 keeps no such record, so there a node that was off closes nothing.

**Expected to fail.** `LeftAtTheThirdEditionTest` shows what is left at edition 3. At edition 4 it passed.
