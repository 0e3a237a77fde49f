# One operator's respelling of the replicas' addresses reset every replica's 14 days, and `replica remove` was refused elsewhere

A model found it as it tried to break the fixes to changes of replicas.

**How it shows.** Of five founders, one replica's config has `127.0.0.1` changed to `localhost`. No replica moves, and no key changes. `replica remove` on
*another* replica's machine says "no replica would stay that has served for 14 days". By reading, undoing the edit only resets the times again, so the way out is 14 days or `--without-absent`.

**Cause.** `Tenures.date` took any change in how this replica dials a seat (`old.holder().equals(seat.holder())`) for a new holder, and all others adopted
the latest time from its greetings. A tunnel or private address would do the same, and a clock that is ahead during the edit would lengthen it.

**Fix.** A new key still counts at once. A new address counts only when a majority of the replicas list it, which their greetings already showed.
I first thought of going by the moved replica's own word, but one that moves with an empty disk does not know that it has moved.

**Test.** `TenuresTest.anAddressIsNewOnlyOnceMostReplicasListIt`.

**Cost.** If no majority dials a replica alike, its move under the same key is not noticed. A respelling by a majority still counts as a move.
