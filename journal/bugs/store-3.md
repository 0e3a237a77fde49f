# store-3: a bad sector in a keeper's log was never mended

**Found by** a model that tested the keepers and a node's disk in 0.5.0.

**How it showed.** The keeper stayed ready while reads of a log file failed, and after a restart it died at every start.

**Cause.** Only RocksDB's read errors were taken for damage.

**Fix.** `AppendLog.read`, which the scrubber and the start both use, reports a failed read as damage and names the file. store-1 has the same for a
node's `records.copy`. A replica takes an `agreed` file that it cannot read for a broken one, which it can do without.

**Test.** `AppendLogTest.aFileThatCannotBeReadIsDamaged` and `LastAgreedTest`.

**Cost.** None.

**A lead that I left.** `AppendLog.replay` takes a bad record in any file for that file's end. An entry is replayed only onto the one before it, and a
commit mark only onto the entry that it names, so the keeper is then like one with an old disk and catches up before it counts. Its records are
checked as in store-8. A write that a power cut tore can look the same, and to call that damage could set all three keepers' files aside together.
This is by reading.
