# `recover` from an older log brought back a replaced operator's token

**Found** by a model, on real processes, from a lead that another had by reading.

**How it showed.** One keeper was off when a leaked `operator.token` was replaced. The node and the other three keepers then lost their data. After
`recover --lose-after`, the leaked token transferred $100,000, and the present one was refused.

**Cause.** [Rivet-6](rivet-6.md)'s note held one id, so the folder forgot which token its own had replaced. The older log had the leaked token in force and
lacked the present one, which so looked like a stale backup's.

**Fix.** `operator.replaces` lists the folder's last 100 tokens. A token that the log lacks revokes the others if any of those is in force.

**Option that lost.** `recover` could note that the folder's token replaces any. A recovery in a folder from an old backup would then bring that backup's
token back. It was not built.

**Test.** `StoppedTokensTest.anOlderLogBringsBackNoOperatorsTokenThatThisFolderHasReplaced` failed without the fix. The script and its control hold.

**Cost.** The note grows by a line with each replacement.

**What that left open.** Every other change to a token in the lost saves was lost with them, so an issued token that was revoked there worked again. By
reading, so did the operator's old token in a folder from an older backup.

**The second fix, in 0.9.0.** Nothing can know what the lost saves revoked, so nothing tries. A `recover` that may lose a save writes a new operator's token.
The first entry of the next start says that saves were given up, so no copy can go on from that log without seeing it. Whichever copy serves first refuses
every earlier token, saves their revocations, and then saves that it has done so. From then on a token that only a copy's own file has is dropped. A restore
writes a new operator's token too, and a backup no longer has one.

**What failed.** The first version noted the loss only in the recovered copy's `operator.replaces`. A standby that took over before the revocations were saved
took the old tokens, and kept any that only its own file had. That version also dropped the list of 100, which still guards a log that goes back without
`recover`.

**Not taken.** `recover` could have kept the folder's own operator's token. But a standby's folder may hold just the one that the lost saves replaced.

**Tests.** `StoppedTokensTest.aRecoveryRevokesEarlierTokensAtBothCopiesAndNoLaterOne`, `RecoverTest.aRecoveryThatMayLoseSavesRevokesEveryToken` and
`BackupTest.aRestoreMakesANewOperatorsTokenEvenIfTheBackupHasOne`.

**Cost.** Every program needs a new token after such a recovery. The rig's clients cannot change theirs, so it puts its operator's token back.
