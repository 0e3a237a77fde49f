# A rebalancing that was never signed kept every other withdrawal out

**Found by** seed 271,006,105 of the simulator, in which a hub's owner was told `OVERLOADED` until the end.

**Cause.** A channel has room for one withdrawal of each side. One that a high mark asks for needs the neighbour's signature. When it expired, the policy began the next
in the same block. So beside an absent or unwilling neighbour the owner could never withdraw. A hub's lone withdrawal for a payout could not begin either, and
the hub then closed the sleeper's channel.

**Fix.** After one of its withdrawals has expired, the policy leaves that channel's place free for two windows.

| option | why not |
|---|---|
| Let the owner's replace the policy's | The neighbour holds a signature on the first, and can land it until it expires. |
| Let the policy's go alone | It would open a dispute window on the ledger whenever a neighbour slept, for money that nobody has asked for. |

**Tests.** The two cases of `AbsentNeighbourTest` that begin `aRebalancingThatIsNeverSigned` fail without the fix.
