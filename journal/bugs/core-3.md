# core-3: a read that failed once made a starting replica discard its open log file

A model that tested 0.5.0 found it. One `EIO` at each replica's start took the ledger back from block 23 to block 11, with a confirmed transfer.

**Cause.** Ratis was told to cut the log at a torn entry, and it takes any `IOException` for one. Our own check used the same reader. A failed read of a
snapshot or `raft-meta` also counted as damage for good.

**Fix.** `SegmentFile` reads a file's bytes first and then parses them, so a failed read cannot pass for a torn end. `StoredLog.prepare` cuts a torn end
itself, and Ratis now refuses to start on anything that it cannot read. The check is made three times before files are set aside. A later start takes them
back if they prove whole and nothing has been copied in their place. So a lasting bad sector is still mended from the others, with no operator.

**Tests.** `DamagedFilesTest.filesThatNoReplicaCouldReadAreUsedOnceTheyCanBe` fails on the old code, and `anEntryThatACrashToreIsCutOff` holds the cut. Only
the script makes Ratis's own read fail. It holds, also with `--first` and `--control`.

**Cost.** We now parse Ratis's file format ourselves, in some twenty lines.

**Not changed.** A replica counts as caught up when it has applied its own entry, before a majority agrees. If no agreement follows, it reports that after 6 s.

A lead came with it, from reading the code: a client never left a replica that answered probes but sent no blocks. `Following` now leaves one that owes it
blocks and has sent nothing for as long as it would wait for a probe, or for 90 s before the stream's first part. `FreshnessTest` covers the measure only.
