# An amount that was left out was taken as $0

**Found by** a model that tested 0.7.0.

**How it showed.** An unwind with no price lost $30,000, and a top-up that named only the buyer took the seller's collateral to $0.

**Cause.** Those fields had no presence in the schema.

**Fix.** Every amount for which 0 is a legal value is now `optional` there, and is refused if it is absent: prices, collaterals, stakes, a fixing's value,
an accepted rate, a first deposit and a sponsor's funds.

**Test.** `LeftOutAmountsTest` leaves amounts out one at a time. It also lists each 64-bit number of a request that has no presence, so a new one fails it.

**Cost.** A binary client that was generated from an older schema sends nothing for 0. It must be generated again before it can send such an amount.

**Not chosen.** A check of JSON alone would have left the same slip in Java. An absent `unit` still means `DAY`, since the node refuses a unit that the
publisher does not post. An absent `approve` still rejects, which moves no money. Programs rely on both.
