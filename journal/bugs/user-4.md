# user-4: a node that lacked a party's key said that its done transfer had failed

**Found by** a model that tested real processes as an operator would use them.

**How it showed.** A node started on an old `party.keys`. The repeat of a paid transfer was `FAILED` with `NOT_FOUND`, and `DONE` again once the key
was back.

**Cause.** As in [repeat-4](repeat-4.md), the API refused a request before the party had seen its id. It did the same to the repeat of an open whose
rules were in a missing jar.

**Fix.** A party whose records the node holds is `NOT_READY` without its key, so a command is pending. So is such an open, if its id is in use.

**Tests.** `FalseRefusalsTest.aRequestIsPendingIfTheNodeHasItsPartysRecordsButNotItsKey` and `soIsTheRepeatOfAnOpenWhoseRulesAreMissing`. Both failed
without the fix.

**Cost.** A party whose key was removed on purpose is `NOT_READY` for good, in place of `NOT_FOUND`.

**Wrong guesses.** None.
