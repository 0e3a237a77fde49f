# A check that never reached the disk: assume-2 and assume-3

**Found by** a model that tested 0.6.0's assumptions on a loop device.

**How they showed.** A byte that went bad on the disk itself was not found by a replica or a keeper, though both read that file every few seconds
(assume-2). A snapshot with an unreadable sector crashed its replica at every start, and so did one of over 2 GiB (assume-3).

**Cause.** Every test had damaged files through the file system, which changes the page cache too. The scrubbers read that cache. Ratis computes a
snapshot's checksum from a mapping, where a failed read is an `InternalError`, and counts its offset in an `int`.

**Fix.** All scrubbers read through `DirectReads`. A replica reads its snapshot, log and archive that way, and compares its two small files with their
cached copies. A keeper reads its log that way, and keepers and nodes read each RocksDB table with direct reads. A snapshot's checksum comes from a
stream, and a failed read is named as one. A start still reads through the cache, since it must check the bytes that it then loads.

RocksDB's manifest and write-ahead files are still not scrubbed.

**Tests.** `UncachedScrubTest` and the keeper's `ScrubTest` evict a page, and check that a pass leaves it out of the cache.
`SnapshotFileTest.oneOfOver2GiBIsCheckedAsAStream` covers the mapping. Each failed without its fix. No test in the suite makes a real read error, which
needs root and a loop device.
