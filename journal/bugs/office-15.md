# office-15: after a late trade, a portfolio was closed out with no event `CLOSING`

**Found by** a model, on running processes, from what [upgrade-2](upgrade-2.md) had left. A trade of 100 lots reached its first end after that end had been told of a call on 10. With the trade, the portfolio had been
closed out before that call. The end was told neither of the call that closed it nor of the closing.

**Cause.** An end tells each stage once, by keeping the height up to which it has told them. That height belonged to the old state's calls.

**Fix.** It is forgotten when another state comes to stand, by a step or by a freeze.

**Test.** `LateTradeTest`. `PortfolioAudit` now requires a `CLOSING` for every close-out in the simulator.

**Cost.** None.
