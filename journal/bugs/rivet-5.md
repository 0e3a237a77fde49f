# An operator's token that was replaced on a full disk could work again after a takeover

A model suspected it as it read [twin-1](twin-1.md)'s fix. It is [ledgerbook-2](ledgerbook-2.md)'s mistake once more.

**Cause.** The old token was revoked in the log only once the new one's file had been written.

**Fix.** It is revoked there also when that write fails. It cost nothing.

**Test.** It has none, since it needs a full disk. The finder's script proved nothing in its one run on the fix.
