# spec-6: a copy from a peer ignored the quota, and filled the keeper's disk

**Found by** a model that tested 0.7.0. A member with a quota of 10 MB named a keeper of its own, which offered a copy of a terabyte. The honest keeper took
484 MB in 16 s, and died with a full disk.

**Cause.** Copies come from nodes and from peers, and only the first path asked about room. The other trusted the size that the node had signed.

**Fix.** Both begin a copy in `StoredLog.beginCopy`, which now reserves the signed size until the copy is installed or dropped. A node's copies must fit twice its
quota, and all nodes' must fit the free space. The check in `Refills` is gone.

A false keeper could also keep one of the three places for copies for good, by being slow. `Turns` now stops a guest that has had over twice the time of a log that
waits. A fixed time slice would never let a long honest copy end, and places apart for guests would have let cheats starve honest guests.

**Tests.** `GuestsTest.aCopyFromAPeerMustFitTheQuota` and `copiesOnTheirWayShareTheFreeSpace` fail without the reservation. The script and its control hold.
`TurnsTest` covers the turns, which were not tried on real processes.

**Cost.** What has arrived of a copy counts twice against a later one, which may then wait. If more than three logs copy at once, a guest's copy may be stopped, and
then starts from its beginning.
