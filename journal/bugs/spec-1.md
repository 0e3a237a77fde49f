# spec-1: a guest's forged answers drowned a hub's true one

**Found by** a model that tested 0.7.0. A trader took places at a hub's four keepers, and sent each 166,000 half-signed versions of their channel under
the hub's account. It then claimed version 0 while the hub was off. The claim stood, and the hub lost $50,000.

**Cause.** The watchtower was written for nodes in the keeper's config. It pooled all logs' values of a key, made an answer of each, and put them in one
queue, which refused whatever came after it was full. What it knew of a window was pooled too, so a forged answer counted as the window's first, and
made the true one wait with the further ones.

**Fix.** Whatever a record can influence is now kept for each log, in a `LogWatch`: first answers, repeats and what is on its way. Logs take turns at
reviews. A log may have as many bytes on their way as stay free of 6 MB, and always one answer. What does not fit is read again later. The queue of new
saves is shared in the same way, and a full copy has only its own log reviewed again.

By reading, a guest could also store values of 16 MB under disputed keys, which 24 threads would have loaded at once. Only the first 16 KB of a stored
value now reach the heap, and a log's reads in one review are limited.

**Other options.** Tying accounts to the node that the ledger lists does not help, since the forged answers can be for a dispute between two of the
cheat's own accounts. Checking signatures would need the directory of keys at every keeper, and would only move the flood from the queue to the CPU.

**Tests.** In `WatchtowerTest`: `aForgersAnswersHoldUpNoOtherLogsFirstAnswerOrRepeat`, `aForgerWithAnswersToEveryWindowGetsOnlyItsShareUntilTheLedgerReplies`
and `aLogOfHugeRecordsIsReadOnlyAFewAtATime`.

**Cost.** Two nodes on one path with a keeper in common each have their answer counted, though equal ones that wait are still sent once. One log has at
most 3 MB on its way, where the queue held up to 64 MB. A true answer can still find 6 MB of other logs' ahead of it.
