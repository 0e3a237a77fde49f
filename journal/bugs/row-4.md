# row-4: a seller's notice brought back an offer that it had rejected by hand

**Found by** a model that read the code while it fixed [user-7](user-7.md). Another showed it on real processes.

**How it showed.** A seller had a matching row, and rejected the offer before its blotter had answered it. Six of seven such trades opened within seconds.

**Cause.** A waiting sale with any failed offer was taken to have changed since, so it gave notice. A notice makes the buyer offer again.

**Fix.** A sale does not speak first if this end rejected the latest offer after the row was entered, amended or renewed. It still answers a notice.

**Test.** `TradeMatchingTest.aSaleDoesNotCallBackAnOfferThatWasRejectedWhileItStood`.

**Cost.** None. The order is judged by height, so a row that is entered in the block of a rejection counts as the later, and its notice is sent.
