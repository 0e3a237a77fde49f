# Newcomers that restarted during `replica admit` stopped the ledger for good

A model that tested 0.7.0 found it. It admitted three replicas to three, and killed the newcomers as they got their seats. All six then ran on whole
disks, and elected nobody.

**Cause.** A replica's folder is marked as blank until it has caught up. That a newcomer had lost nothing was known only in memory, so after a restart
it took itself for an emptied member, whose vote does not count. Ratis also seats a newcomer that has only stored the log.

**Fix.** A replica that finds it has no seat takes the mark away, since nothing that counts was ever on its disk. The leader asks each `Newcomer` how
far it has come, and tells Ratis that it holds an entry only once it has applied that entry, has the finished records, and has no mark. So one gate
also serves [chain-11](chain-11.md). A disk that is emptied later is marked again.

**What failed.** Waiting until the newcomer had loaded the snapshot was not enough. Ratis takes a snapshot within 1,000 entries of the end for having
caught up, and seated a replica that halted on the next entry. It now hears of no snapshot, and only goes on with the log.

**Test.** `FaultsInAChangeTest.newcomersThatRestartAsSoonAsTheyHaveSeatsStillVote`. The script was ported to gather a majority's approvals first,
and a second model checked the port.

**Cost.** `admit` takes as long as the newcomer's replay and copy, which blocks might otherwise have had to wait for.
