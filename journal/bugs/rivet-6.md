# A standby's operator's token outlived a later replacement, and then revoked it

A model found it as it tried to break [twin-1](twin-1.md)'s fix.

**How it showed.** Delete `operator.token` at a standby and restart that, as 0.7.0's manual had it done. Later replace the token at the copy that serves.
After a takeover the standby's token worked, and the newer one was refused. A backup from before the node had a party did the same.

**Cause.** The log had never seen that token, and a token that was new to the log was taken for the newest.

**Fix.** Each folder notes in `operator.replaces` which token its own has replaced. A token that the log lacks revokes the others only if the one that it
replaced is still in force, like a compare-and-set. Otherwise the copy drops it, and writes one that revokes none. A node with no standby that starts
with no token, or with a changed one, has nobody to be overtaken by, so its token replaces any.

**Options that lost.** Neither was built. Comparing the file's time with that of the last replacement lets a wrong clock keep a leaked token alive.
Making no token until the copy serves leaves that machine's tools without one.

**Cost.** There is one more small file. To delete a standby's token that was already revoked now revokes nothing. Release 0.7.0 saved no hash for the
operator's token, so its record outdates nothing until this release has served once, and saved it again.

**Tests.** `TwoCopiesTest.aTokenThatAStandbyMadeCountsOnlyUntilALaterReplacement` and
`OldTokenFilesOnNetworkTest.anOperatorsTokenThatTheLogNeverHadRevokesNoLaterOne`.
