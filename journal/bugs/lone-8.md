# lone-8: `issuer return` exited with 0 for a redemption that was paid out

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** One signer signed a return, and two others paid the redemption out. The first signer's repeat exited with 0, so its bank could have
held back the wire of a member whose ledger money was gone.

**Cause.** The ledger kept nothing of a return, so the command took any redemption that was no longer open as returned.

**Fix.** From edition 4 on, the ledger keeps the order that ended each redemption, beside the used bank references. `GetIssuers` finds it, and all three
commands exit with 0 only if the order on record is theirs. For an earlier end the command says that it cannot tell, and exits with 5.

**Tests.** `IssuerCommandsTest` repeats such a return, and the ledger's `IssuersTest.aRedemptionsEndIsKeptAndASignatureThatCameTooLateIsToldSo` checks
the records.

**Cost.** Each redemption leaves one more small record on the replicas' disks. Until a ledger is upgraded, even a return that worked exits with 5.

**What was not taken.** The member's and the issuer's events have the answer, but a signer's node sees neither.
