# limit-4: keepers were ready before they had the history

**Found by** a model that tested 0.7.0 on lines of 0.8 Mbit/s.

**How it showed.** A node's machine was lost. Its four keepers got new disks in turn, each once the last was ready and had logged `Caught up`. None had
copied a segment by then, so the history was gone for good.

**Causes.** Both signs went by the vote alone. The only sign of missing history was a warning, from a count that stayed at 0 until a background thread came
to that log. And a whole segment had to come within one deadline, so on a slow line none ever came.

**Fix.** One function, `Histories.isWhole`, compares the disk with the list as it is when asked. The log line, the problem and the fetching all go by it.
`history_missing` is now a wait at a keeper, so `/ready` gives 503. The keeper still votes. Reads go in pieces, from 64 kB upwards, and each piece has
its own deadline. The wire is unchanged.

A guest can list a segment that nobody has, and must not keep a keeper unready for good by that. So its log makes the keeper wait only in the first catching up
since the start, and only until 30 looks in a row, a minute or more, have fetched nothing. After that it is a warning, and `Caught up` is still not logged.
Guests' logs have their own thread, so their keepers cannot hold up the history of the config's nodes.

**A wrong guess.** The first fix took the list from the committed records alone. The script held, but its control then lost the newest segment, with
every keeper ready. The likely cause is that the node was killed just after it listed that one, so the entry stayed uncommitted at the keepers, and no
new disk fetched its file. `TailSegments` now adds those to the list.

**Options that lost.** Neither was built.
- To withhold the vote too. Saves and defence would then wait for old reports, and one lost segment would stop a node for good.
- To be ready once a quorum of the others has the history. That takes the word of peers, and one may lie.

**Tests.** `KeeperHistoryTest` failed with the wait turned back into a warning, and `SlowSegmentTest` with the read in one piece again.

**Cost.** A new disk is ready later, by the time of the copy. If every copy of a segment is gone, the keepers stay unready until `lost_segments` gives it up.
A fetch takes a few more round trips. By the deadlines, a keeper that trickles on purpose can hold a fetch for about 80 s a megabyte, where it had 4 s.

**Left open.** A segment whose connection is cut is begun again. A node's upload of one still has a single deadline. One guest's slow keepers can
delay the history of other guests, and with it a restarted keeper's readiness.
