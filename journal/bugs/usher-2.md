# One operator's respelling of the replicas' addresses resets every replica's 14 days, and `replica remove` is refused elsewhere

A model found it as it tried to break the fixes to changes of replicas. It is open, and has no test yet.

**How it shows.** Of five founders, one replica's config has `127.0.0.1` changed to `localhost`. No replica moves, and no key changes. `replica remove` on
*another* replica's machine says "no replica would stay that has served for 14 days". By reading, undoing the edit only resets the times again, so the way out is 14 days or `--without-absent`.

**Cause.** `Tenures.date` takes any change in how this replica dials a seat (`old.holder().equals(seat.holder())`) for a new holder, and all others adopt
the latest time from its greetings. A tunnel or private address would do the same, and a clock that is ahead during the edit would lengthen it.

**Control.** With no edit, the removal is made.
