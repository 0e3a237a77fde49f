# deal-9: a token could use up the blotter's own request ids

**Found by** a model that tested the clients and connectors of 0.6.0 on real processes.

**How it showed.** A token with a limit of one cent sent failing requests under the ids that the blotter would use to withdraw an offer. `blotter
cancel` then said that the row was cancelled, the offer stood, and a trade of $5,000,000 opened.

**Cause.** The blotter's ids could be foreseen and were valid for clients. A withdrawal that was refused for good counted as no longer needed.

**Fix.** The ids of its offers, notices and decisions start with a control character, which no client's id may have. The node's other own ids are too
long for a client, or random.

**Test.** `BlotterPassTest.noClientCanUseUpTheIdOfAnOffer` and `noClientCanUseUpTheIdOfAWithdrawalOrANotice`. Both failed with the fix undone.

**Cost.** None. A row finds an offer that is under way by its address, and not by its request id.

**Wrong guesses.** None.
