# The promises of 0.9.0, checked from outside

Models that wrote none of the code ran real processes under load and faults, recorded what their clients sent and got back, and checked the record with
their own arithmetic. This page has the closing round first, and then [the two before it](#the-earlier-rounds).

The closing round found one bug, which is fixed: a bulk payment [stopped the node](bugs/roller-1.md), as another tester also found. No run lost confirmed data or money, and each that reached its
end accounted for all money to the cent. The runs shared four cores of a busy machine, so they say nothing about speed.

## The method

Clients trade over JSON on a network of 12 to 16 processes, while nodes, keepers and replicas are killed, paused, cut off, wiped and rolled back. Everyone then
cashes out. A window is 7 s and a term 43 s. The scripts are those that checked [0.8.0](promises-of-0.8.0.md), and are kept outside this repository.
[A patch](alternatives/outside-check-0.9.0.patch) adds these parts to them.

| part | what it does |
|---|---|
| Portfolios | About 14 run at a time, with days of 12 to 144 blocks. Their ends trade, top up, waive, re-route, hand off, freeze and change limits. A third have a limit that a call soon passes. Curves come every few seconds, move by 1% to 40%, and overtake each other. A second publisher falls silent. |
| Their model | It takes the confirmed trades, curves and index values, and works out each version's lots and cash, each step's payment and stakes, each call, and the close-out's block and payout. It follows [the reference](../docs/reference/portfolio.md), and nobody read the product's rules for it. Its gains go into the check of every account. |
| Floods | One gRPC stream sends 1,500 or 2,500 payments and opens a second for about 20 s. Meanwhile the peer's node, the sender's, a hub's or a keeper runs for 15% to 35% of the time. Most refused requests are dropped, and every rule then takes them for failed. Slowing excuses nothing in any rule. |
| Second approver | Four tokens make transfers and payments from one trader. Named, unnamed and asking tokens approve or reject them. |

Nineteen new errors were planted in the records of 9213 and 9215, and each was caught by the rule that it was meant for. Six of them are off by a cent or a millionth.

## The runs

Each seed was run once. *P* stands for portfolios and the second approver, and *F* for floods. On 3069123c, the runs after 9202 sent only marks in bulk, since anything else stopped the node.

| commit | seed | network and faults | requests | faults | dropped | verdict |
|---|---|---|---|---|---|---|
| 3069123c | 9201, 9202 | Standbys and cuts; far keepers and the operator's procedures | | | | **Failed.** Nodes stopped 49 times, and both runs were ended by hand. |
| | 9203 | Crowded channels, with more kills and stalls | 10,313 | 22 | | Held |
| | 9211 | Standbys, P | 1,180 | 1 | | Inconclusive, since another run starved it |
| | 9212 | F, with no fault | 34,494 | 0 | 0 | Inconclusive, since nothing was refused |
| | 9213 | Far keepers and cuts, P | 8,793 | 18 | | Held |
| | 9215 | P and F, with no fault | 126,824 | 0 | 107,034 | Held |
| | 9214 | Standbys, P and F | 139,128 | 17 | 93,568 | Held |
| | 9207 | Six keepers and the operator's procedures, P | 7,707 | 9 | | Held |
| | 9205, 9206 | `keelrow check`, with and without standbys | | | | Held |
| b1d68171 | 9216 | Ends that are off until contracts freeze, P | 11,133 | 34 | | Held |
| | 9217 | Standbys and cuts, P and F, and then a cheat | 125,928 | 13 | 108,784 | Held |
| | 9218 | Damaged files, new keepers and new identities, P and F | 89,246 | 16 | 46,052 | Held |
| | 9219 | Whole paths away past their deadlines, P | 4,809 | 7 | | Held |
| a9e444e8 | 9223 | Cuts, moving rates, more kills and stalls, P and F | 132,599 | 25 | 99,086 | Held |
| | 9220 | Both ends off for six minutes, P | 5,959 | 51 | | Held |
| | 9221 | Accounts at their fee reserve, P | 10,818 | 16 | | Held |
| | 9224 | `keelrow check --standbys` | | | | Held |

## The promises

*Held* means that no run of the closing round broke it. *Earlier* means that it held in an earlier round and was not tried again. Every promise assumes honest replicas,
publishers and issuers, and at most one bad keeper for each node.

### New in 0.9.0

| promise | verdict |
|---|---|
| A try that is refused with `retry_after_ms` never acts, may be dropped, and leaves its id free. | Held, for payments and opens, also through kills and takeovers |
| A stream gives each try one result, and each request one outcome. | Held |
| Overload closes no honest channel. | Held. Only 9212 and 9215 had no fault that could excuse a close. |
| Overload holds up no repayment. | Held as far as deadlines and `back_by` go. No exit was timed. |
| `OVERLOADED` needs five seconds of growth and ten of waiting work. | Not checked. In 9212 a peer that did almost nothing was taken for an outage, so 30,000 payments waited for up to 200 s and none was refused. |
| An open or a re-route keeps to its quote or its named price, and no term costs more than was accepted. | Held |
| An open that names no price is held to what a quote would give. | Not checked. Its later terms are held to its first. |
| Nobody sees a part of a curve, and one that is done stays. | Held |
| A portfolio holds each confirmed trade once, takes an id once, and trades only with both owners' approval. | Held |
| Each step is at the latest curve that counts, and pays and stakes what the rules give. A matured month is freed at its final price. | Held |
| The payments and the last payout add up to what the trades give, as far as the stakes go. | Held, also from pots and with gains that were cut |
| No end signs or loses past its limit. | Held |
| An end has 16 hours to meet a call. An unmet one closes out at the right curve, with nobody acting, and nothing is signed once it is closing. | Held |
| Ends that run, and have room and limit, meet their calls. | Held for three portfolios a run, after the faults |
| An end is shown the value, margin, target and call that the rules give. | Held |
| A desk's result is what its forwards and portfolios gained. | Held for the total at the end. By day, month and counterparty, and with late curves: earlier, for forwards only. |
| Past the day's amount a payment needs another named token. Nobody approves their own, and a rejected one never happens. | Held for transfers and payments, also in bulk |
| Opens, blotters, tokens and portfolios' steps wait for that approval too. Custodians and treasuries need two people. | Not reached |
| A recovery or a restore revokes tokens for good. | Earlier |
| Deltas and early saves lose nothing, and damaged files are found. | Held as far as clients see |
| A hub cannot spoil a notice. A trading token and a blotter keep to their prices. Releases can be mixed and rolled back. | Not reached |

Hubs' opening charges were planned and not built, so they promise nothing.

### From the brief and earlier releases

| promise | verdict |
|---|---|
| No process stops by itself. | **Broken** on 3069123c, by [roller-1](bugs/roller-1.md). Held after its fix. |
| `DONE` has happened for good, `FAILED` never will, and no crash or old, empty or damaged disk changes that. | Held |
| Every request gets an outcome once the faults end, and a repeat acts once. | Held, for minutes and not 90 days |
| Reads never go back. Events have no gaps, and never change. | Held |
| A hub gets back what it lent, and earns exactly its interest. | Held, with no lying hub |
| A lease is renewed, closed or handed off by its deadline, which is at most a term away. | Held, unless its whole path was down |
| A contract outlives every lock, and pays by its last confirmed version or the publisher's values. | Held |
| A torn open costs nobody principal or a bond. | Held, at a few opens a second |
| Money is conserved, and only issuers change its total. | Held |
| What is approved is what is signed, and trust stays within its limit. | Held |
| An end can be off, and a contract that froze by accident thaws. | Held, in 9216 and 9220. The shapes in which idle leases outlast a fortnight were not run. |
| With both ends off, keepers have a signed step decided and stop a spare lease's interest. | Held, in 9220 |
| Keepers alone defeat an old state, and the cheat loses its bond. | Held, in 9217 |
| Nothing is confirmed without a quorum, a replaced copy confirms nothing, and a standby takes over. | Held |
| Locked money is free by its height, statements agree with the ledger, and a party can withdraw alone. | Held |
| The ledger's history replays and verifies. | Held |
| One lying keeper can forge or hide nothing. Harm is bounded, or dearer for its maker. What earlier releases stored opens whole. | Not reached |
| 1.5 million contracts take 20,000 updates a second. 40,000 leases can share a deadline. Every answer in a mass exit lands in its window. | Not reached |

## Rules that were wrong

Each of these raised an alarm, and was replaced after its case had been traced. The run's own record was then judged again. The model that changed them is the only one that has read them.

| seed | the rule said | it now says |
|---|---|---|
| 9211 | A trade that would leave an end short also pays the value. This was a wrong guess in the new model. | It pays nothing, and each stake is the target less that end's value. |
| 9212 | An ask is `STALE` only after a change of the contract. | It may also be if the other end's event says that it can now cost more, and a hand-off, a new price or an index value came while it waited. [The reference](../docs/reference/waits-and-prices.md) promises that. |
| 9213 | `CONTRACT_ENDED` comes only after a settlement or maturity. | An update of a portfolio may also get it from the block in which the model has it closing. |
| 9213, 9215 | An audit entry has the outcome of the request whose id it bears. | An approver's entry must match an answer that this token gave, and does not count as the request's outcome. |
| 9217, 9218 | The last update of each live contract is done. Hundreds were sent one by one, and the contracts matured meanwhile. | It is done, or refused because its contract has reached its maturity. The clients now leave more time. |
| 9221 | A run proves nothing unless a portfolio was closed out with its gain whole. | A close-out whose gain was cut counts too. That run had three. |

The rule that crashed on seed 9105 is unchanged, since [the product was fixed](bugs/ledgerdesk-3.md). It has not crashed since, though no run is known to have met that case.

## The earlier rounds

The first was of commit 0143daa2, on eight cores.

| method | what it did | size |
|---|---|---|
| Market | Clients traded over JSON while nodes, keepers and replicas were killed, paused, cut off, wiped and rolled back. Everyone then cashed out. On a second network a trader claimed old states. A window was 7 s and a term 43 s. | Three runs: with standbys and cut links, with both ends off, and with six keepers. 23,807 requests and 95 faults. |
| Flood | A gRPC stream sent about 1,700 payments, marks and opens a second to a peer that was paused nine tenths of the time. Most requests whose every try had `retry_after_ms` were dropped. Both ends' balances and contracts were then compared with the outcomes, and 200 dropped ids a run were used for other requests. | Two runs, with 191,239 dropped requests. In one, the peer and a keeper were killed, and the node was wiped. |
| Tokens | Three keepers lost their disks, and the fourth and the node went back to before a revocation. `recover` followed, then old folders were put back, and then an old backup was restored. Every earlier token was tried throughout, with a read and a write. | With and without a standby. Four recoveries, two restores and about 147,000 tries. |
| Book | Four desks traded months, quarters and half days for seven days of a clock that jumped. Curves and values came on time, late and corrected. Contracts were unwound, topped up, settled, frozen and matured, and a node was killed, wiped or rolled back each day. Every earlier day was read again each morning and evening. | Two runs, with 13,174 figures. |
| Seals | A publisher posted curves of 1,440 prices while its node, a reader's and the ledger's leader were killed. | 77 curves, 13 faults and 1,138 reads. |

Flood and Book each caught an error that was planted in their own arithmetic. Book's arithmetic follows the manual, except for which days get a month's odd
cents, which it takes from the code.

It found that a contract did not close on the day of its settlement ([promises-1](bugs/promises-1.md)), and that a request could be `FAILED` under one token and then happen
([promises-2](bugs/promises-2.md)). Both came from asking which older rule's assumption a new mechanism breaks, and both are fixed. It also had two alarms that were no bugs.

- In one Market run a hub put back $29.5 million less than it had withdrawn alone. The clients had made it deposit most of its account in the meantime, and
  it put back all but $742.99 of what was left. The code means to stop there, which the desk's guide did not say.
- Book's first run was out by a cent a lot on half days with no curve. An odd latest value is halved and rounded down before it stands in for the missing
  dates. No payout goes by that. Later runs used even values, and agreed exactly.

The second ran Market on commit b2373a5a, with the seeds 9101 to 9105, 57 faults and 16,271 requests. No promise was seen broken. In 9105 the judge crashed on a channel that its hub did
not list, so that record was judged without the rules on funding.
