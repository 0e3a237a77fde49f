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

**Left open.** Every other change to a token in the lost saves is lost with them, so an issued token that was revoked there works again.
`StoppedTokensTest.anOlderLogBringsBackNoIssuedTokenThatWasRevoked` shows that, and is expected to fail. By reading, the operator's old token comes back
too in a folder from a backup that is older than the replacement. [A later backup](tally-2.md) has the note.
