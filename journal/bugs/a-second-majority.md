# An election during `replica remove` could leave two majorities, and lose confirmed entries

A model found it by reading Ratis for [chain-6](chain-6.md), and showed it on real replicas of the log in one process. It was not tried on separate
processes.

**Cause.** A new leader of Ratis begins its term with the new group alone, even if the joint entry is not committed. From five replicas to three, two
could so commit the change and go on. The other three had never stored it, and were a majority of five. Cut off before a greeting told them, they
elected a leader and wrote another history.

**Fix.** That new leader needed the votes of most of the old group. A candidate now says which version of the seats it has, and a voter remembers that
as its `Endorsement`. It then helps nobody with an older version, itself included, unless that one's log has an entry of that term or a later one. A
restart forgets it, but a replica that restarts is [in doubt](../ledger-old-disks.md) and must hear the others first.

| option | why not |
|---|---|
| Remove one seat at a time | Each step would need the operators' approvals again after a leader's death. Release 0.9.0 [does that too](a-dead-candidate.md#removing-several). |
| Have the new leader send the change to the leavers | Ratis keeps no appender for them. |

**Test.** `FaultsInAChangeTest.aRemovalThatANewLeaderFinishesLeavesNoSecondMajority`.

**Cost.** If all who hold the change die just after such an election, the rest wait for one of them, since it may have been committed.
