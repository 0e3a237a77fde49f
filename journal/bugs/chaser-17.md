# chaser-17: the runbook's copy of a replica's data could stop the ledger

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** After a newcomer's `data` was copied to a founder, that replica waited for a removed founder, and no block was made.

**Cause.** `data/replicas` holds its owner's config, and `KnownSeats` took the difference from the founder's for an edit.

**Fix.** A replica ends that file with its fingerprint, and against another's takes a new card only for the founder's seat that it stands for, if that still exists. It also saves each edit that it takes, so that a copy has them. Release 0.9.0 skips those last bytes.

**Weighed.** Preferring `data.replicas`, which lies beside the config, needs no mark. It fails for a founder whose whole disk was lost, which is the runbook's case. Taking no edit without that file
would lose the edits of a replica whose folder is read-only.

**Tests.** `KnownSeatsTest.aCopyOfANewcomersDataSeatsNoRemovedFounder`, with and without that file, and `aCopyOfAReplicasDataHasTheEditsThatItTook`.

The finder's script holds, with and without its control, in a copy that gives `up --begin` at the first start.

**A first fix took no edit at all** against another's file. A tester showed that an emptied replica then ignored a `replica replace` that had been given while all were down (sleuth-1).
`anEmptiedReplicaTakesAReplacementThatTheCopyLacks` shows that. The first test's newcomers had founders' numbers, which no real one has, and now have their own.

**What is left.** A copy from a replica that has never run 0.10.0 has no mark. By reading, an emptied replica still misses the replacement of an admitted one, unless the source of its copy has run since.
