# A restore and a `recover` from an older log brought back a replaced operator's token

A model found it on real processes, as it tried to break [ferry-1](ferry-1.md)'s fix. The backup was made after the replacement, and the leaked token still
transferred $100,000.

**Cause.** A backup lacked `operator.replaces`, so the restored folder did not know which tokens its own had replaced.

**Fix.** A backup has that file. An old backup's list names only tokens that a later log has revoked, so it overrules nothing there. It cost nothing.

**Test.** `BackupTest.aRestoredFolderKnowsWhichOperatorsTokensItHadReplaced` failed without the fix. The script and its control hold.

Since 0.9.0 [a restore makes a new token](ferry-1.md), so a backup has neither file, and a test of that has replaced this one.
