# user-7: a blotter offered a trade again after a person had withdrawn or rejected it

**Found by** a model that tested the command line as a desk would, on real processes.

**How it showed.** `contract withdraw` said "Withdrawn". Seconds later the row offered the same trade under a new contract, which opened. An offer that
the seller rejected by hand came back within seconds too.

**Cause.** A row took every failed offer for a passing fault, unless the seller's blotter had named a difference. A contract's record did not tell a
person's withdrawal from the blotter's own, nor a rejection from a refusal such as an overload. The wait after a rejection was also kept only in memory.

**Fix.** The blotter's own withdrawals are saved with their own reason. Any other withdrawal of the row's offer or approval cancels the row. An open that
the other end rejects says so, and waits as long as one that differs. After a restart that wait is worked out from the saved contracts. A buyer cannot tell
a withdrawn approval from a rejection, so a seller whose blotter withdrew one for a row that still stands gives notice.

**A wrong turn.** The row could have been marked before the blotter withdraws. But an import withdraws before it saves, so a crash between the two would
have cancelled a row that was only being shortened.

**Test.** In `BlottersOnNetworkTest`: `anOfferThatItsOwnerWithdrawsCancelsItsRow`,
`anApprovalThatItsOwnerWithdrawsCancelsItsRowAndOneThatTheBlotterWithdrawsDoesNot` and `aPersonsRejectionHoldsThroughARestartUntilTheSellerEntersTheTrade`.

**Cost.** A restart no longer repeats rejected offers. If the node dies between an unchanged import and the offer that it prompts, the import must be
repeated. An offer that 0.5.0's blotter withdrew just before the upgrade, for terms that still stand, counts as withdrawn by hand.
