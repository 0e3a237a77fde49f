# A replica copied a lost file of its archive until its disk was full

A model that tested 0.7.0 found it. With 12 MB free and one piece taken away, the replica filled its disk, and exited seven times in a minute.

**Cause.** Two threads copy history. The one that fills a new disk kept the reserve and gave the warning, and the scrubber did neither.

**Fix.** The check for room is in `Repairs.mend`, which both call, and before the scrubber copies a state. Until the scrubber is past damage, the
replica says `archive_filling` and does not count as whole.

**Test.** `LedgerArchiveTest.aFileThatIsLostLaterIsNotCopiedIntoTheReserveEither`.

**Cost.** With under 1 GiB free, even one bad byte waits for room, and the scrubber waits there with it.
