# ops-8: a second sponsor was told that it had paid

Found by a model that tested that part of 0.5.0.

**How it showed.** `sponsor` for a registered key printed "with $499,500.00" and paid nothing.

**Cause.** The request skipped its checks for a known key, and was done once anyone had registered it.

**Fix.** A new request for a registered key is refused. The ledger does not show who registered a key, so two sponsors in one block could not tell
which had paid. The key is therefore registered with no funds, and those follow as a transfer, whose sequence number is the proof (`Sponsorships`).
Every sponsor that is told `DONE` has paid.

**Test.** `LedgerOutcomesTest.everySponsorThatIsToldDoneHasPaid`.

**Cost.** A sponsorship takes one more block and one more fee, and a party makes one at a time. The ledger's rules are unchanged.
