# History was held up by slow lines and slow guests, and deleted from under records that were set aside

**Found** by models, by reading. Each then showed in a test, and none was run on real processes.

## A segment never crossed a slow line

A node gave a keeper 5 s to take a segment, and a second for each 250 kB. Below about 1.5 Mbit/s a full one could never arrive, so packing and refills stopped
for good.

A put now gets the time that a quarter of a megabit needs, but only after the quick keepers have proved too few for a quorum. If it always did, one keeper that
stalls would cost two minutes for each segment. Puts in pieces would also go on after a cut, but need a new call, and were not built.

The two tests in `SegmentsTest` whose names end in `OverASlowLine` failed without the fix.

## One guest's slow keeper held up every guest's history

One thread fetched all guests' segments in turn. A guest can name a keeper of its own that sends just fast enough, so the others got nothing.

Guests' fetches now share one place by the rule for full copies: a guest that has had over twice the time of one that waits gives way. A thread for each guest
would have let each hold 16 MB. The cost is that a fetch which gives way loses the part of a segment that it had.

`KeeperHistoryTest.aGuestWhoseKeeperIsSlowOnPurposeHoldsUpNoOtherGuestsHistory` failed without the fix.

## Records that were set aside lost their segments

After an accepted loss, new segments take the numbers of those that the lost saves listed. The old files were then deleted, though the records that list them
were kept in `replaced` or `dropped`.

A file whose number has gone to another now stays while the data folder has any records set aside. Moving it into the set would have taken it out of its node's
quota. The cost is that a segment which a crash left unlisted stays as long.

`KeeperHistoryTest.aSegmentWhoseNumberIsUsedAgainStaysAsLongAsTheRecordsThatWereSetAside` failed without the fix.
