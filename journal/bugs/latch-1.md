# latch-1 and 2: two things that an unsigned `keeper serve` line can still do (open)

**Found by** a model that tested the fix of [sifter-1](sifter-1.md). Both need the keepers' owner to run a stranger's line.

**How they showed.** In latch-1, a line with a member's true name and `--quota-mb KEEPER=1` stopped that member's saves, and printed nothing about a quota. No
money was lost. In latch-2, a log that was forgotten went to a stranger with no proof, and the member's unsigned line was then refused. That was shown on a
planned folder, with no keeper running.

**Cause.** `ServedLogs.requireConsent` compares only the identity and the keys, and of a forgotten log only the keys.

**Why it is not fixed.** No fix was tried. Asking for a signature would not do for latch-1, since `keeper replace` prints such a line where the node's keys are
not. The owner could be asked to confirm a quota for a log that the keeper already has.

**What to do.** Run a line with `--quota-mb` only if your own `keeper replace` printed it. To undo one, edit `quota_mb` in the keeper's config.
