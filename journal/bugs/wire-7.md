# A trading token got its daily limit back after each open

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A token with a limit of $100,000 staked $240,000. It sent each open twice, under two ids that it had searched for, and the second one's failure gave back the first one's count.

**The cause.** A contract's address follows from the whole text of its open's id, but the request's record and count went by 64 bits of it. So the second open was a repeat to one part of the party, and new to
another. Two commands with one 64-bit digest did the same under one id.

**The fix.** Counts are as in [wire-6](wire-6.md). A request's record also keeps 64 more bits of its command's digest, and an open's keeps the start of its contract's address. So the second request is refused with
`REQUEST_REUSED`, and cannot write its failure into the first one's record.

**The tests** are `ChosenIdsTest` and `RequestStateTest.aCommandWhoseDigestOnlyBeginsAlikeIsAnother`.

**The cost.** A request's record has 9 more bytes, and an open's has 16. Release 0.9.0 reads past them. A mark that gives its age has no record, and costs what it did.
