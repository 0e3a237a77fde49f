# quorum-2: segments were checked only in the page cache

**Found by** a model that tested 0.7.0 with the data of a node and its keepers on a loop device.

**How it showed.** Sectors under the segments were zeroed at one machine after another, 50 s apart. No process noticed. After a reboot every copy was
damaged, and `ListEvents` gave `NOT_READY` for good.

**Cause.** `SegmentScrubber` used the ordinary read. A segment is in the cache from when it is written, and each pass kept it there. The older scrubbers
had [the same fault](reads-below-the-cache.md), and this one was written after their fix.

**Fix.** `SegmentFiles.scrub` reads through `net.DirectReads`, as the scrubbers of the logs do. Nodes, standbys and keepers share it. If the disk is wrong
and the cached bytes still have the right hash, the file is written again from them, since they may be the last good copy. Otherwise it is fetched.
A direct read can be interrupted, which the old read could not, so a stop is not taken for damage.

The node's samples of its keepers still go through the cache. Their job is to catch a keeper that stores nothing, and a node cannot make such a keeper read
a disk. An honest keeper's own scrubber reads every byte, where a sample reads 4 kB. Copies are also served from the cache, which may be better than the disk.

**Test.** `SegmentScrubberTest.aPassReadsTheDiskItself` failed without the fix. It checks that a pass leaves an evicted file out of the cache. Only
the finder's script changes a disk below its cache, which needs root.

**Cost.** Each pass now reads the disk, about a gigabyte an hour for each log.
