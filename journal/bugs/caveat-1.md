# A desk that switched off after signing gave the other end a free option

**Found by** a model that tested 0.7.0.

**How it showed.** A flat desk signed two settlements and switched off. The other end waited for the index, showed only the one that suited it, and took
$60,000.

**Cause.** A signed version is good for ever, and only a running node made the claim that decides it.

**Fix.** The write that saves the signature also saves a [notice](../notices.md), which keepers send when the node would have claimed. It needs edition 4.

**Tests.** `NoticesTest.aWithheldStepIsDecidedWhileItsSignerIsOff`, and `KeeperMainTest.theLedgerTakesANoticeFromTheKeepersThatHoldItButNotFromOneAlone`
on real keepers and a real replica.

**Cost.** A payment takes one more signature and 12 writes in place of 10, in as many saves. Keepers can read the terms of contracts.

**What failed.** The first fix passed in the simulator and did nothing on real processes. A real keeper's record ends in a seal of 19 bytes, and the reader
of notices took a record with bytes left over as malformed, in silence. The simulator's keepers read notices unsealed.

**Expected to fail.** `LeftAtTheThirdEditionTest` shows what is left at edition 3. At edition 4 it passed.
