# A token that was revoked on a full disk worked again after a restart

A model that tested real processes found it. `RevokeToken` failed, the token was refused and listed as stopped, and after a restart it moved $50,000.

**Cause.** The file of tokens was written first, and its failure kept the revocation from the keepers, who were well.

**Fix.** The log is the record, and the file only follows it. A change holds in memory at once, a revocation goes to the keepers and the disk side by side, and
the file is written again until that works. Only a node with no party, and so no records, fails a change for its file. That also lets a standby on a
full disk take the tokens that it lacks ([ledgerbook-3](ledgerbook-3.md)). It cost nothing.

**Test.** `StoppedTokensTest.aFileThatCannotBeWrittenKeepsNoRevocationFromTheKeepers`.
