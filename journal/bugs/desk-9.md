# desk-9: two blotters never matched after the seller corrected a slip

**Found by** a model that tested a desk's work of 0.5.0 on real processes.

**How it showed.** A seller gave notice of a sale, imported a slip, rejected the buyer's offer, and went back to its first terms. Each desk then waited for
the other until the rows expired.

**Cause.** `SaleNotices.isOwed` sent no notice if the last had the same terms, although other terms had stood in between.

**Fix.** A notice counts only if it is later than the row's last change. A notice is therefore never sent in the block of that change.

**Test.** `BlottersOnNetworkTest.aSellerThatCorrectsASlipIsOfferedTheTradeAgain`.

**Cost.** A seller's correction may reach the buyer one block later. Renewing a sale may send one more notice.

**Wrong guesses.** None.
