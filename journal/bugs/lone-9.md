# lone-9: a hub that caught a stale lone withdrawal kept the cheat's channel open

**Found by** a model that tested 0.7.0. The withdrawal was answered and the cheat lost its bond, but the hub's owner got no event, and the channel stayed open.

**Cause.** A party looked for a revoked version only in a channel that had been claimed, and a lone withdrawal leaves the channel open.

**Fix.** The same test now runs on a neighbour's lone withdrawal. The party claims the channel, with that reason, and opens no other.

**Test.** `FundingPolicyTest.aLoneWithdrawalByARevokedVersionClosesTheChannelForGood`.

**Cost.** The cheat's leases are handed off. A node that is off until its keepers have answered sees only the right version, and so closes nothing.
