# A drill's cheat must not answer its own claim

**The problem.** A drill cheats by sending an old version under a real party's key. That party's node and keepers are honest, and answer the claim. So a
report said that every stale claim was answered in a block while the victim's keepers were 85 blocks behind ([swamp-3](bugs/swamp-3.md)).

| option | verdict |
|---|---|
| No party answers a claim in its own name | It takes a defence from a party whose key was misused, or whose disk went back, for the sake of a test. |
| A JVM property names a folder of claims, which nodes and keepers then leave unanswered | Built ([the patch](alternatives/staged-claims.patch)), and it covers every scenario on one machine. But the shipped defence gets a switch that silently turns it off, and a file read for each answer in the runs that time it. It covered no lease. |
| Count only the victim's answers | Both parties send the same bytes, often through the same keeper, and an answer has no sender. |
| A Java agent that drops them | The drill would no longer run the shipped code. Not built. |
| **Give the hub keepers of its own, and pause one side** | Chosen. [Two fault targets](../docs/internals/drill.md#whose-answer-counts) do it, for channels and leases, with no change to the product. |

**What it does not do.** The cheats' nodes do no other work while they are paused, so only a scenario that asks for it is unaided. In the others, the
count of answers still includes the cheats' own. Nothing parts a contract's two ends, and nothing is paused on many machines. The simulator's cheats
never answer their own claims on channels or contracts.

**Results.** In `unaided.toml` all 105 stale claims were answered in a block. `DrillTest` shows that they stand once the victim's keepers are paused too.
Two further runs were clean. In one, the victim's keepers started in the middle of the window, after a replica was wiped and all were killed (86 of 86).
In the other, a hub of 6,000 leases had no keeper and 0.1 Mbit/s, in its exit (13 of 13).
