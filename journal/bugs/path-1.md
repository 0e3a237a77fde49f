# path-1: mail that had waited through a pause got a payment signed for an end that had gone

**Found by** a model that tested the fix of [read-12](read-12-freeze.md) on real processes, before 0.6.0 was released.

**How it showed.** A payer's node was paused. The other end sent a ping and stopped. A payment that was asked for ten seconds later was signed as the
payer resumed, and the contract froze four minutes after that.

**Cause.** The other end counted as present when its mail was read, however long that mail had waited.

**Fix.** The engine notes when a stale view of the ledger is fresh again, which is so after every long pause. For the next two blocks no mail
gets a payment signed, and then the payer pings.

**Test.** `OptionsTest.mailThatWaitedThroughAPauseGetsNoPaymentSigned`, which fails without the fix.

**Cost.** A payment waits up to two blocks after a pause, a slow start or a stop of the ledger. No format changed, and nothing more is written.

**Wrong guess.** The first try also held payments back after every start, which four tests showed. No mail is older than the engine, so a quick start
needs no wait.

**What is left,** by reading. A ping has no date. Mail still counts if it waited through a pause too short to make the view stale, which is a third of a
window, or if the network or a backlog holds it for longer than those two blocks. That is part of read-12's known issue.
