# limit-8: after a power cut, one keeper that does not come back stops its nodes

**Found by** a model that tested 0.7.0. Everything was killed, and all but one keeper started again. Every node waited for `recover`, though its disk and three keepers' were at
the same entry. **This stays so, since no rule ends the wait and keeps every save.** The script still shows it.

**Why no rule does.** The promise is that no save is lost while fewer than a quorum of the keepers' disks are old, and the node's too. Take keepers A, B, C and D, and two runs.

1. The log ends at entry 10. Everything stops, and all but D start.
2. A stops at entry 10. B, C and D save entry 11. Everything stops. B, C and the node start on their disks of entry 10, and D is slow to start.

Every byte that the node, A, B and C can read is the same in both. A rule that goes on in the first loses a confirmed save in the second, within the promise. A time limit does
not help, since D may be slower. With six keepers the same holds for three old disks, two that lag and one that is absent. `AbsentKeeperTest` has both runs, and the first is
expected to fail.

**What a process that never stopped can vouch for.** Keepers that kept running already do: a restarted keeper goes on once they and it make a quorum. The report also asks that
a running node vouch for two keepers that restart while another is dead. It knows its own last save, but not that no other copy has fenced it at those three, after which two
came back on old disks. Both forms were tried in the keepers' simulator:

| the running node makes keepers current that hold its last save | result |
|---|---|
| Whenever they are a quorum | Seed 850 of 3,000 forked the log. |
| Only beside a keeper that is still current | In seed 6440 of 20,000, a fenced node confirmed a save that the log lacks. |

**What changed.** A running node's status said only that it waits for a quorum. Both it and a starting node now say that keepers which restart together wait for all the rest,
and name `keelrow recover`. The concepts state this exception beside the promise, and the runbook gives the exact case.

**Tests.** `RecoverRunningNodeTest.itsStatusNamesTheWayOnWhenOneKeeperIsGoneAndTwoRestartTogether` fails without the change, and shows that the command ends the wait with
nothing lost.

**Not done.** `recover` still takes one node at a time, since each loss needs its own consent.
