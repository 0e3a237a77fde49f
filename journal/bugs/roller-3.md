# roller-3: an approval covered a trade that its approver was never shown

**Found by** a model that tested the second approval on real processes, before release 0.9.0.

**How it showed.** A clerk's token asked to approve an ask in a portfolio, with a limit, before the other end had made it. The proposal showed the limit and
no ask. The other end then asked under that id, the approver passed the proposal, and a trade $40,000 off the curve was signed. With the ask made first,
the approver saw the trade.

**Cause.** A decision with a limit became a proposal before anything checked that its ask existed. An asker knows its ids beforehand.

**Fix.** Such a decision is refused with `NOT_FOUND` before it can become a proposal. An ask that has been shown keeps its id for good.

**Test.** `SecondApprovalOnNetworkTest.aPortfolioAndItsLimitWaitWhateverTheAmount`.

**Cost.** None.
