# console-11 to 13: an unwind that freed nothing, a closed contract and a settlement's gain were shown wrongly

**Found by** a model that used the console of release 0.8.0 as a new user. The money was right in all three.

| id | how it showed | cause | fix |
|---|---|---|---|
| console-11 | Half of a handed-off contract was unwound after its hubs' rates had risen. The page showed $65,000, and all $130,000 stayed locked. | Only the state's collateral was shown. The failed move had one event, at one end. | A result and a contract give `still_locked` and `cut_by_cap`, with the same words for every client. |
| console-12 | A forward that was settled left the positions, and its gain with it. | Positions read only open contracts. | Each row has `closed_today`. |
| console-13 | The preview of a settlement put the whole contract's gain beside the lots that were left. | One label served an unwind's gain and a settlement's. | The console and the command line give those lots, what was realised, and the sum. |

**Tests.** Each has a step in the browser check.

## Choices

A result could have read the contract when it is worded. That read can wait for a save, on a thread that must not wait, and a repeat would say something else. So the
request's record keeps the state and stakes that the operation met, in about 40 bytes. A settlement names a gain and no price, so only its client can say that a cap
cut it.

Today's ended contracts could have come from the scan that positions make anyway. But on a short clock an ended contract is packed within the day, and the sum would
silently shrink. So `EndedToday` follows the events, and reads each once. If some cannot be read, the answer has `closed_unknown`, and still has the open positions.
It keeps the ids of one day's ended contracts, so that one which ends during the scan is counted once.

A settled strip has one gain. Each month gets what was final for it, and the rest is shared by the lots that were open, which is exact unless a cap cut it.
