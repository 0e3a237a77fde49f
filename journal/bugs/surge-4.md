# surge-4: with 512 open files, a keeper died of age and never started again

**Found by** a model that tested 0.7.0. Each checkpoint left nine more tables open. After about 40, every start failed with "Too many open files".

**Cause.** `Merges` let each of nine families have 64 tables, whatever `Descriptors` left for files.

**Fix.** `Descriptors.forTables` gives the room, and `Merges` keeps a family's tables within it. A start first merges any excess, with RocksDB's
`max_open_files` set, so that a keeper that already has too many starts. A node's cache gets that option under a low limit too.

**Other options.** By reading, `max_open_files` alone would not do, since a scan of a log holds every table open.

**Tests.** `MergesTest.withFewDescriptorsTheTablesAreMergedAtTheStartAndStayFew` fails without the fix. The script and its control hold. A
database of 540 tables opened under a limit of 512, and then had 38. The node's option has no test of its own.

**Cost.** With a limit of 512 a family is merged at 4 tables, and with 1,024 at 23, so such a keeper writes more. That was not timed.
