# A leader that was elected with an unsent change, and then died, blocked all elections

A model found it by reading the fix for [a second majority](a-second-majority.md), which caused it. A test of real replicas of the log in one process then
showed it. Release 0.8.0 fixed it unless the change removed so many replicas that a majority of the old ones could miss it, as from five to three.

**Cause.** Each voter's `Endorsement` made it refuse every candidate that lacked the change, and only the dead leader had it.

**Fix.** A candidate asks for that promise only where it is needed. No newcomer gets an entry before most of the replicas that stay have it, so those hold
any change that is committed. For an admission, or the removal of one replica, every old majority includes one of them.

**Test.** `FaultsInAChangeTest.theOthersGoOnIfALeaderIsElectedWithAChangeAndDiesBeforeSendingIt`.

## Removing several

**Fix.** No command makes such a change any more. The leader removes one replica at a time, and begins with the one that has been silent longest, since the
group in between may have no majority with a dead member. It goes on by itself, so one round of approvals is enough unless it dies between two steps.

| option, weighed and not built | why not |
|---|---|
| A voter names the new group, and a candidate without the change needs a majority of that too. | This page had proposed it, and it is unsafe. The first leader may come back before the new one has sent anything. Its log has the new group alone, so one vote elects it, while the other commits with the leavers. It would also need the leavers' votes, which Ratis does not ask for. |
| Refuse to remove more than one. | It breaks a documented command, and each removal needs its own round of approvals. |
| Have the command take the steps. | The first step ends the approvals, and those who gave them may be the ones who leave. |
| Remove `Endorsement`. | It still guards a request that admits and removes at once, a change that 0.8.0 left unfinished, and a leader whose settled seats are two changes old. In those cases the ledger can still wait for a dead candidate. |

**Test.** The test above now also goes from five to three. `aLeaverThatIsDownGoesFirst` and `ChangingSeatsTest.oneRoundOfApprovalsRemovesTwo` have the rest.
The test of a second majority now admits a newcomer in the same change, so that two still leave in one step.

**Cost.** A removal of two takes two changes of Raft's group. If the leader dies between them, the operators run the command again.
