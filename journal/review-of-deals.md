# A review of promises 8 to 10

This was a model's review, by one that had written none of the fixes. It read the party's contract code, the rules and the API as a dishonest
counterparty, hub or publisher would, with default settings. Each test below failed before its fix, except the last, which was written with it.

## The earlier probes

They were run again, with `forward.2` and the default clock. The example is 100 lots at $2,000 with $60,000 from each end.

| probe | now |
|---|---|
| A settlement, or an open, is signed and kept | Claimed after 121 blocks. A kept settlement that is shown on day 30 is refused, and the index pays. |
| An old settlement is approved after a payment | The payment stands. |
| A mark with no fixing; settling with no price; a slip in the last block that is then corrected | The buyer gets its $60,000 each time. |
| The same slip under `forward.1` | It is still final, since those rules are signed. |
| A move's id is used for a mark | No lease is left. |
| Hubs go from 0% to 25% | The buyer pays under $50 in 30 days, not $10,538. |
| A stranger at 0% | The open succeeds. |
| Withheld renewals | The hand-off is sent 15 blocks before the deadline, and no channel closes. |
| Torn opens for an hour | They cost the hub 95 cents, not $18. |
| A hub at its reserve, with silent neighbours | Nothing is locked on day 20. |
| An offer with no proxy; a backdated close | Nothing is locked; the hub earns all its $31.44. |
| Five moves with no approval | One more stake is locked, and a claim frees it. |

## What was found

| fault | fix | test |
|---|---|---|
| A forward was valued at the latest fixing, even when its own dates had fixed. With $30,000 certain, trust settled for less, counted nothing against its limit, and a person was shown the same wrong worth. A coarse rounding step was ignored too. | The average of what has fixed, with the latest value for the other dates | `LateAndWrongValuesTest` |
| Trust opened $10,000 against the asker's $1, and raised only its own side's collateral. | Never more than the asker's | `TrustLimitsTest` |
| The first end pays interest on both stakes. Neither trust nor a trading token counted that, and the token could accept any rate. | Trust counts it to maturity, and a token for one term | `TrustLimitsTest`, `TradingTokenOnNetworkTest` |
| An open's id was not kept. Eight steps later it could name a settlement, which a second approval of the open then granted. | Kept when a person or a blotter approves | `SeenDealsTest` |
| A settlement with no `seen_version` undid a payment. | It counts as made on the contract as it opened | `QueriesOnNetworkTest` |
| A withdrawn approval was signed after maturity if its gain equalled the outcome. No money was wrong, but both ends had been told otherwise. The simulator found it, at seed 109163. | Only the step for maturity passes unasked | `SeenDealsTest` |
| A hub that raised its rate after an open was asked for got it, as the accepted price. | It is left out. An open can also name its price. | `HubPriceTest` |
| An unmatched blotter row stood until its month was over, so the other side could enter it once the index was known. | A day, or as its owner chooses | `BlotterImportTest` |
| The other end could approve only the months of a strip that suited it. | None opens until all are approved | `StripsTest` |
| Money that was due at maturity could be held for six hours at each step. | 12 to 24 windows, unless the ledger is busy | `OptionsTest` |
| Nothing said that the publisher was the other end, or that a forward would mature before its dates. Both examples did the second. | A warning, also from `contract open` | `OnANetworkTest` |

The late renewal of a spare lease, which only a seed had shown, now has a scripted test. It fails when that fix is taken out.

## The choices

None of the losers was built.

- **No `seen_version`.** Requiring it would break every program that settles. Most contracts have had only marks, and those need no version, so only the request that could undo something is refused.
- **The price of an open.** Holding it to the cheapest path's price would let a stranger at 0% fail opens again. Pricing four paths in advance would slow every open.
  Remembering when each hub last raised its rate costs one number a hub. It does not cover a rise between a quote and the open, for which the open names its price.
- **Maturity.** One short wait for all would put a dead hub's whole share of a month on the ledger at once. Hashed turns that give way to a busy ledger keep the old bound as the worst case.
  This was not run at full size.
- **Strips.** Only one contract for all months would be atomic, and that needs new rules. An end that changes its software can still approve all months and sign only some. [That has since been done](strips.md).

## Left as it is

- A correction in the last four hours before the long-stop does not count. The value that is paid stood for four hours, and any last moment has this edge.
- A change of path does not make an ask stale. It changes no state, and a settlement that a smaller lease cannot cover is refused.
- A publisher with no values gives only a warning. If it never posts, the stakes come back.
- `trust_any_price` is off by default.
- Asks that are open across the upgrade fail as stale. Their ids were not kept, and now are. No test covers that.
- Trust's limit counts what is given up against the published price. The ledger has no forward curve, so it cannot count what is given up against the market.
