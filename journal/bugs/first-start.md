# first-start: payments before a party's first start had no payer

**Found by** a model that read the code of 0.7.0 before its release, and then showed it with a test.

**How it showed.** Two transfers reached a party whose node had never run. Its books opened with one sum, and neither payer nor reference. An issue would
have made no `ISSUED` event, and that is how a newcomer's money comes. The total was right.

**Cause.** A start asks the archive for the postings after the party's last event. With no event, it asked for nothing.

**Fix.** `MissedPostings` then asks from the first block, and books the balances and payments from the first payment on. Channels still open as the
snapshot has them.

**Test.** `FirstStartOnNetworkTest` failed without the fix.
