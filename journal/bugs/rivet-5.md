# An operator's token that was replaced on a full disk worked again after a takeover

A model found it as it tried to break [twin-1](twin-1.md)'s fix. It is [ledgerbook-2](ledgerbook-2.md)'s mistake once more.

**Cause.** The old token was revoked in the log only once the new one's file had been written.

**Fix.** It is revoked there also when that write fails. It cost nothing.

**Test.** Only the finder's script covers it, since it needs a full disk. It showed the bug twice, and holds with the fix.
