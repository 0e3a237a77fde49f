# news-4: a treasury paid two spellings of one reference

**Found by** a model that tried other projects' bug reports against release 0.9.0, on real processes.

**How it showed.** Custodians paid $250,000 as `Malmö-17`, and repeated the command with the `ö` as an `o` and a combining mark. It paid again. So did `Margin-17` after `margin-17`.

**Cause.** The treasury compared references byte for byte. Trade ids go through `Labels`, and an issuer ignores case and spaces.

**Fix.** `PaymentHistory` uses both rules. The same payment with its accent encoded in the other way is reported as already paid. A reference that differs from an earlier one only in case, spaces or
invisible characters is refused, and the earlier one is named.

**Tests.** `PaymentHistoryTest`, and `TreasuryTest` on real processes.

**Cost.** `1 23` can no longer follow `12 3` as a reference.
