# spec-7: keepers that a guest named could fill a keeper's memory for buffers

**Found by** a model that tested 0.7.0. A member named 20 keepers of its own, and each sent most of a frame of 32 MB. All four honest keepers ran out of
direct memory.

**Cause.** Every standing link was trusted, from the time when only the config named peers. These links also took frames of any size.

**Fix.** A link is trusted only if the config names its peer. `PeerLink` takes no frame that is longer than a summary, and only one summary for each probe,
since each waits in the queue of the thread that saves. A download takes frames of 17 MB in place of 32.

The limit for a summary is 20 KB, and not the 8 KB of other brief messages. A guest can make its summary 17 KB long, and all logs share one link between
two keepers, so the lower limit would have let it cut that link. A guest could already cut it by numbering an entry 2⁶² + 1, which a keeper wrote and could
not read. That number is now read, and no later entry is.

**Tests.** `LinkTest.aLinkToAPeerThatAnotherHasListedCountsAsUntrusted`, `GuestsTest.aPeerIsHeardOnlyAsOftenAsItIsAskedAndIsCutOffForALongFrame` and
`PacketTest.aKeeperCanReadTheSummaryOfAnyLogThatAnotherHasTaken` fail without the fix. The script's false keepers greet as 0.7.0, so it held before the fix.
A copy with today's greeting showed the bug, and now holds, as does its control. A second model checked that copy.

**Cost.** A link to a guest's honest keeper can now be closed to make room, like any untrusted one.
