# desk-3: an expired blotter row opened if its node was off when it expired

**Found by** a model that tested a desk's work of 0.5.0 on real processes.

**How it showed.** Five purchases stood until block 33. The buyer's node was stopped, the seller entered its side at block 114, and all five opened when
the buyer came back.

**Cause.** Every offer stood for half a lease length, and only a later pass of the blotter withdrew it. At a start the party signed before that pass.
Cancellations and amendments also left the withdrawal to a pass.

**Fix.** An ask's scope and an approval now carry a last height, which the party keeps as the ask's expiry. It is a height and not a lifetime, since a
command may be taken late. `TradeMatching` withdraws any offer that outlasts its row, which covers a shortened lifetime and offers that 0.5.0 made.
`Blotter.takeBack` has the withdrawals saved before a cancellation or an amendment is. By reading, a party that resumes from a pause could accept a
proposal before it found that its approval had lapsed, so `requireConsent` now checks that too. That check has no test of its own.

**Test.** `BlottersOnNetworkTest.aRowThatExpiresWhileItsNodeIsOffDoesNotOpen` and `anOfferIsWithdrawnBeforeItsRowsChangeIsConfirmed`. The simulator has no
blotter.

**Cost.** A cancellation, and an import that takes anything back, read the party's whole book once. An offer that 0.5.0 made keeps its old expiry until
the first pass after the upgrade. No format changes.

**Wrong guesses.** Shortening the offer looked like a change of one line. `SaleNotices` worked out when an offer came from its expiry, so an invitation
now records its height.

**A lead that went with it.** A pass began at the lowest id and stopped at 5,000 commands, so later rows could starve. It now begins where the last
stopped (`BlotterPassTest.everyRowHasItsTurnThoughOthersAreAlwaysDue`), and holds at most three failed contracts for a row. We did not repeat the run with
140,000 rows.
