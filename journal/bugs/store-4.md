# store-4: a running replica never checked its open log file

A model that tested that part of 0.5.0 found it. One flipped bit at each of two replicas went unseen, and after a restart nobody was elected.

**Cause.** The scrub skipped the open file and `raft-meta`, and read only the closed files that it could list.

**Fix.** `StoredLog.scrub` now follows the files as a start does, up to the last entry that is synced and committed. So it also finds a missing file. Ratis has
no call that closes the open file, but a new term does, and writes `raft-meta` again. So `Scrubber` ends the term, at most once in 30 s, and a snapshot then
replaces the closed file. After damage it looks again in 3 s, and its longest pause is now four minutes, so that the reading fits in the promised five.

Two leads had the same cause, a fault of the disk that nobody looked at. A failed write of a snapshot or of `raft-meta` now stops the replica, as the manual says.

**Tests.** `RunningDiskTest`, whose cases all fail on the old code. The script holds within its 45 s: the first file was replaced after 3.4 s. I did not try
an open file that is deleted. By Ratis's source, the replica then exits at the new term, and copies the others' files at its start.

**Cost.** Damage in a file that is still written costs one election.
