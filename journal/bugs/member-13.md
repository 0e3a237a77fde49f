# member-13: `restore` did not follow keepers that had moved

**Found by** a model that tested 0.7.0. Two keepers got other addresses after a member's backup. The restored node dialled the old ones for good.

**Cause.** `restore` found today's list, compared it with the backup's by fingerprint alone, and kept the backup's.

**Fix.** It takes the whole cards from [the latest seal](../todays-keepers.md). It keeps an address of the backup only if the keeper answers there and not at the log's.

**Tests.** `OldListsTest.aRestoredNodeFindsKeepersThatHaveMoved` fails without the fix. The script and its control hold.

**Cost.** None is known.
