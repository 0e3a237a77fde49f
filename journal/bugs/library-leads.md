# Five assumptions about files that their libraries do not make

**Found by** a model that compared 0.7.0 with the documents of the libraries and system calls that it uses. It showed the first four in single classes, with
faults at the system call. None was shown on a network, before or after the fix.

| how it showed | cause | fix |
|---|---|---|
| A bad sector under a cached page stopped a node or keeper at every start. | The scrubber read the disk, and the next start checked again through the page cache. | `Damage` reads the disk too. |
| A node never converted an archive of 0.6.0 that was a volume of its own. | It walked into `lost+found`, which it could not read. | `OldFiles` enters only the parties' folders. |
| One short read made a keeper set sound files aside for good. | `DirectReads` took it for the file's end. | Only the size marks the end. |
| A lone replica stopped over a bad sector while its cache had the only good copy. | It asked only other replicas. | `SegmentWriter` writes the file again from any whole copy. |
| `ledger export` said "Wrote" before the file's name was on disk. | It did not sync the folder. | It does. |

**Tests.** `UncachedScrubTest.aStartAfterAFailedReadTriesTheDiskItselfAgain`, `SegmentsTest.aStrangeFolderThatCannotBeWalkedDoesNotHoldUpAnOldArchive` and
`DirectReadsTest` failed without their fixes. `DiskColdStoreTest.aLoneReplicaWritesABadFileAgainFromItsPageCache` calls a new method, so it could not run on the
old code. The sync has no test.

**Cost.** A start after a failed read now reads all of its files from the disk. A segment that is copied after a scrub is written twice.

**Wrong guesses.** The first fix also tried for three seconds to open a file that was gone, and a test of 4 s took 140 s.
