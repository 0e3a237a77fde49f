# recheck-1: a token whose revocation was not saved worked again after a restart

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** With the keepers down, `token revoke` exited with 4 and the token stopped. After a restart it transferred $500,000.

**Cause.** The fix of admin-1 kept the stop in the file only as an expiry. A start took that file for an old one, and put back the token's last update
from the keepers.

**Fix.** A stopped token's expiry is the start of 1970, which no other token has. A start reads that as stopped, so neither a record nor an update
brings it back.

**Test.** `StoppedTokensTest`.

**Cost.** None. As before, a backup from before an unsaved revocation has no trace of it, so revoke again until the command succeeds.
