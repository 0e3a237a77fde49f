# exit-6: rebalancing never funded a low channel

**Found by** a model that tested hubs and exits of 0.5.0 on real processes.

**How it showed.** The surplus of a full channel was withdrawn, and lay in the account while the low channel stayed low.

**Cause.** The deposit was tried once, before the withdrawal had landed. The channel was then quiet, and nothing looked at it again.

**Fix.** A channel below its low mark stays on a list, which is looked at in every block in which the account has money to spare. That also covers a
deposit that expired or found no room.

**Test.** `HubLimitsTest.aLowChannelIsFundedOnceTheAccountHasMoney`.

**Cost.** While a channel is low, the party works out its spare money once a block.
