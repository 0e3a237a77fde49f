# A mark that was done was `FAILED` when a read-only token repeated it

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A mark with an `age_ms` was `DONE`, and its repeat under a read-only token was `FAILED` with `FORBIDDEN`.

**The cause.** Such a mark has no record, and the API looked only for records. Another place in the API knew to look among the contract's steps.

**The fix.** Both now ask `Refusals.mayHaveTaken`, which looks at the tries under way, the records and the contract's steps.

**The test** is `RepeatsOnNetworkTest`.

**The cost.** None for a mark that is let in.
