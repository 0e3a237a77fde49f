# read-10: a large strip opened, and then refused an unwind

**Found by** a model that read 0.5.0's journal. Another showed it on real processes.

**How it showed.** A year of 83,333 lots a month at $3,000 a tonne opened. Its first unwind failed with "the state would be too long".

**Cause.** A state has at most 160 bytes, by which the ledger books room for answers. Twelve months of lots, realised gain and mark can pass that, and
only each next state was checked.

**Fix.** Both ends refuse such an open, and say to split it. The rules give the length that the state has when every month has realised all it can and
is marked at twice the price. At $24.55 a tonne the most lots still open.

**Test.** `StripsTest.aYearWhoseStateCouldGrowTooLongIsRefusedAtItsOpen`. That model's script expected the open to succeed, so it now stops at the
refusal.

**Cost.** A strip that is open already keeps the fault, and one whose marks or collateral grow far past its terms can still meet the limit. Such a
step is refused with nothing lost, and a settlement and the payout at maturity always fit. Lifting the limit needs a new edition of the ledger.
