# gauge-1: a trading token opened at ten times the index, by a blotter or in two steps

**Found by** a model that tested this round's fixes on real processes.

**How it showed.** With the index at $2,000, a token's open at $20,000 was refused. The token then staked $30,000 on that price by a blotter's row, and
again by an open with no collateral of its own and a top-up. Its daily limit still held.

**Cause.** A row was counted against the limit, but its price was never weighed. An open was weighed by its loss, which its collateral caps.

**Fix.** `Market.isOpenAgainst` also weighs the price with no cap, and both an open and a row go by it. A file with such a row is refused whole, and
the refusal names the row.

**Tests.** `TradingTokenOnNetworkTest.itOpensNothingAtAPriceFarWorseThanTheIndex` and `norDoesItEnterSuchAPriceInABlotter` failed before the fix.

**Cost.** A token that imports trades which are far from today's index needs `any_price`.

**What was not taken.** Weighing top-ups would stop a token from meeting a margin call after the market has moved. They still count against its limit.
A person's import is not weighed, since the other desk must enter the same price.
