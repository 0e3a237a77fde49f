# payer-4: a portfolio was closed out for a call that a corrected curve had undone

**Found by** a model that read the code, and then tried real processes. A wrong curve left the second end short, and its limit held back the top-up. The
publisher corrected the curve well within the 16 hours, so nobody was short. Both ends ran, and the portfolio was still closed out. With the same
limit at the first end it went on.

**Promise.** A call that prices have undone is met by agreeing the same book at the newer curve, which needs no money.

**Cause.** The first end takes its due orders in turn, by how many have failed. The new curve made the waiting top-up stale, which counted as a failure. So
the node passed over the order that needs nothing, and asked for another top-up. That waited for the other end's owner, and nothing else is asked meanwhile.

**Fix.** While a call is open, the surest order always goes first.

**Test.** `PortfoliosTest.aCallThatPricesHaveUndoneIsMetThoughALimitAllowsNoTopUp`. The simulator's `CALLS_MET` excuses an end that is at its limit.
