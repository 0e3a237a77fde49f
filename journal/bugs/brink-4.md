# One sleeping counterparty locked out every desk of a node

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Eleven desks repeated their marks for a counterparty that was off. A twelfth, with nothing under way, was then refused a deposit.

**The cause.** Repeats counted up to eight times, as in [brink-2](brink-2.md). And marks left room for other commands only in a token's own share, and not in that of all tokens.

**The fix.** Repeats count once. Marks leave a third of the whole share too, and a token with under a dozen commands is never refused for what others have.

**The test** is `SharesTest.otherTokensMarksLeaveRoomAndNothingShutsOutAnIdleToken`.

**The cost.** Each token can hold 12 KiB, or one large command, beyond the whole share.
