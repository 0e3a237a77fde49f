# A withdrawal that went alone was reported as failed, though it was paid

A model found both cases by reading the code, and the simulator then showed them. No money was lost, but `FAILED` promises that nothing has happened.

| case | cause | fix |
|---|---|---|
| A hub hands off a closed lease in the last block of the window. The ledger pays all but $20,000 of a withdrawal of $3.45 million, and the client hears `EXPIRED`. | A signed withdrawal lands whole or not at all, and the party assumed that of a lone one too. | One that is paid in part never expires. It is done once another lone withdrawal, or the close, has paid the rest. |
| The owner closes the channel during the window, and its claim is held up. The client hears `EXPIRED`, and the ledger then pays in full. | The party took its decision to claim for the claim that cancels the withdrawal. | It goes by the ledger's status. |

We thought of naming the unpaid part in the failure's text. Programs go by the outcome, so that would still have misled them. Posts of fixings already
stay pending once a part has landed.

We expected the party to ask again in the first case. But one that is running closes a channel that is short, so the close pays the rest. It asks again
if it was away until the pot had come back.

**Tests.** `LoneWithdrawalsTest.anOwnersWithdrawalThatIsPaidInPartIsPendingUntilTheRestIs` and
`anOwnersWithdrawalDoesNotFailBeforeItsOwnClaimHasCancelledIt`.
