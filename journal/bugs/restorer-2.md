# restorer-2: an old copy stopped the one at work, once that had changed three of its keepers

**Found by** a model that tested 0.10.0 on real processes, before its release.

**How it showed.** A restored node moved to three other keepers, in good order. Its first machine then booted, or that of a restore which had been given up. The copy at work stopped for good, and
the other moved the log back.

**Cause.** The keepers that the log had left were silent, and a copy with no standby took that for the node's end. Their last entry named the new keepers, but it read that only after it had signed.

**Fix.** [Silence counts only at the end of the log](../who-may-sign.md). Every copy reads first, as a standby does, and then asks the keepers that the last entry names.

**Tests.** `SecondCopyTest.theReplacedCopyFollowsTheLogToOtherKeepersAndGivesUp` and `ReplacedCopyTest.theSilenceOfKeepersThatTheLogHasLeftStartsNoCopy`.
