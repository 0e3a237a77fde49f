# A damaged `operator.replaces` kept a node down

A model found it as it tried to break [rivet-6](rivet-6.md)'s fix, which had added the file. No release had it.

**Cause.** Bytes that are not UTF-8 threw at each start.

**Fix.** A damaged note counts as none, and is written afresh. The cost is that a replacement which was not yet saved then revokes nothing.

**Test.** `StoppedTokensTest.aDamagedNoteOfTheOperatorsTokenIsWrittenAfresh`.
