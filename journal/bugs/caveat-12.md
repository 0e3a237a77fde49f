# A rejected settlement kept a frozen contract from thawing

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** An end came back to a frozen contract, and rejected an ask to settle it. The contract stayed frozen, and would have until the ask expired.

**The cause.** A thaw waited until the contract had no asks, but a rejected ask stays in that list so that its owner can see it.

**The fix.** Thaws and joint versions now go by `Asks.hasOpen`. The other tests for an empty list, by reading, only skip work or concern an open. It cost nothing.

**The test** is `ThawTest.aRejectedSettlementDoesNotKeepItFrozen`.
