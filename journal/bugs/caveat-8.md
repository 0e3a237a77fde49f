# An open at a tenth of the index needed no yes

**Found by** a model that tested 0.7.0.

`bulk approve` took it, at a loss of $60,000. It shares its cause, fix and tests with [caller-3](caller-3.md). A trading token's band now covers
opens too, which `TradingTokenOnNetworkTest.itOpensNothingAtAPriceFarWorseThanTheIndex` shows. A blotter's row still counts only against the limit.
