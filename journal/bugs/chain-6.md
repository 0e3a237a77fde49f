# The leader's death during `replica remove` stopped the ledger

A model that tested 0.7.0 found it. Five replicas were going to three, and the leader died when only the two leavers had the change.

**Cause.** The leavers refused their votes to the shorter logs of those that stay. Ratis lets no leaver stand, and shuts one down at its first timeout.

**Fix.** Until a change is committed, the leader sends a leaver or a newcomer no entry that most of those that stay have yet to sync. So whoever has
the longest log can stand. `Candidacy` runs Ratis's election timer exactly while the group names the replica, so a leaver stays up and votes, and a
newcomer can stand without a leader's word.

| option | why not |
|---|---|
| Let a leaver stand | Ratis refuses that at the candidate and at every voter. |
| Have a leaver pass its log to a candidate | It is a second way to replicate, with its own snapshots and its own proof. |
| Give a leaver an endless election timeout | It would sleep on if the change were overruled. |

**Test.** `FaultsInAChangeTest.theLogGoesOnWhoeverStopsInMidChange` stops the leader, the leavers or newcomers, or all, at three points of a growth and
of a removal. The script was ported to gather a majority's approvals first,
and a second model checked the port. The script of a power cut in a removal now cuts once the leader has the change, since the leavers no longer
get it first.

**Cost.** `Candidacy` reaches two private members of Ratis. A leaver may get an entry one round trip later during a change.
