# The promises of 0.9.0, checked from outside

A model that wrote none of the code ran real processes under load and faults, recorded what their clients sent and got back, and checked the record with
its own arithmetic. Two promises were broken, each by a mechanism that is new in 0.9.0. No run lost confirmed data or money. The runs were of commit
0143daa2, on eight busy cores, so they say nothing about speed.

## Methods

| method | what it did | size |
|---|---|---|
| Market | Clients traded over JSON while nodes, keepers and replicas were killed, paused, cut off, wiped and rolled back. Everyone then cashed out. On a second network a trader claimed old states. A window was 7 s and a term 43 s. | Three runs: with standbys and cut links, with both ends off, and with six keepers. 23,807 requests and 95 faults. |
| Flood | A gRPC stream sent about 1,700 payments, marks and opens a second to a peer that was paused nine tenths of the time. Most requests whose every try had `retry_after_ms` were dropped. Both ends' balances and contracts were then compared with the outcomes, and 200 dropped ids a run were used for other requests. | Two runs, with 191,239 dropped requests. In one, the peer and a keeper were killed, and the node was wiped. |
| Tokens | Three keepers lost their disks, and the fourth and the node went back to before a revocation. `recover` followed, then old folders were put back, and then an old backup was restored. Every earlier token was tried throughout, with a read and a write. | With and without a standby. Four recoveries, two restores and about 147,000 tries. |
| Book | Four desks traded months, quarters and half days for seven days of a clock that jumped. Curves and values came on time, late and corrected. Contracts were unwound, topped up, settled, frozen and matured, and a node was killed, wiped or rolled back each day. Every earlier day was read again each morning and evening. | Two runs, with 13,174 figures. |
| Seals | A publisher posted curves of 1,440 prices while its node, a reader's and the ledger's leader were killed. | 77 curves, 13 faults and 1,138 reads. |

Flood and Book each caught an error that was planted in their own arithmetic. Book's arithmetic follows the manual, except for which days get a month's odd
cents, which it takes from the code.

## What is new in 0.9.0

| promise | verdict | method |
|---|---|---|
| A try with `retry_after_ms` never acts, and its request may be dropped. | held | Flood. Of marks, only each contract's last and the ids were checked. |
| A stream gives no try two results, and no request two outcomes. | held | Flood |
| A recovery that could lose a save revokes every token, at both copies and for good. | held | Tokens |
| A restore revokes earlier operator's tokens, and revives no revoked token. | held | Tokens |
| A token that is made after a recovery outlasts takeovers, old folders and a restore. | held | Tokens |
| A desk's result at a curve is the manual's formula, by day, month and counterparty, also from an empty disk. | held | Book |
| A late or corrected curve or value goes to its own day. | held | Book |
| A contract closes on the day on which it is settled. | **broken** | [promises-1](bugs/promises-1.md) |
| Nobody sees a part of a curve, and one that is done stays. | held | Seals |
| An open is held to its quote. | held | Market. The price of an open with no quote was not checked. |
| Overload holds up no repayment, and closes no honest channel. | not reached | No hub failed during a flood. |
| A hub cannot spoil a notice, and a hand-off pays by the newest term. | not reached | No hub lied. |
| Results by book, their CSV, curves that lapse, and days before the upgrade. | not reached | |
| Blotters' prices and slips, files, `ASK_FAILED`, the API's bounds, disk probes, and the hour in which a log may begin. | not reached | |

## Older promises

| promise | verdict | method |
|---|---|---|
| `FAILED` has not happened, and will not. | **broken** | [promises-2](bugs/promises-2.md). It held in Market and Flood, which use one token for all of a request's tries. |
| `DONE` has happened for good, and no crash or old or empty disk loses it. | held | Market, Flood |
| Every request gets an outcome once the faults end, and a repeat acts once. | held | Market, Flood, for minutes and not 90 days |
| Reads never go back. Events have no gaps, and never change. | held | Market |
| A hub gets back what it lent, and earns exactly its interest. | held | Market, with no lying hub |
| A lease is renewed, closed or handed off by its deadline, which is at most a term away. | held | Market |
| A contract outlives every lock, and pays by its last confirmed version or the publisher's values. | held | Market |
| A torn open costs nobody principal or a bond. | held | Market, at a few opens a second |
| Money is conserved, and only issuers change its total. | held | Market, to the cent |
| What is approved is what is signed. Trust stays within its limit, and hubs within the accepted rate. | held | Market |
| Ends can be off, their keepers act for them, and a contract that froze by accident thaws. | held | Market, in one run |
| Keepers alone defeat an old state, and the cheat loses its bond. | held | Market |
| Nothing is confirmed without a quorum, a replaced copy confirms nothing, and a standby takes over. | held | Market |
| Locked money is free by its height, and statements agree with the ledger. | held | Market |
| A party can withdraw alone. | held | Market, with [one alarm](#two-alarms-that-were-no-bugs) |
| The ledger's history replays and verifies. | held | Market |
| One lying keeper can forge or hide nothing. Harm is bounded, or dearer for its maker. | not reached | |
| What earlier releases stored opens whole. | not reached | |
| 1.5 million contracts take 20,000 updates a second. 40,000 leases can share a deadline. Every answer in a mass exit lands in its window. | not reached | |

## The bugs

Both came from asking which older rule's assumption a new mechanism breaks. The random runs found neither. Both are fixed, and each script passed with its fix. Only Market was [repeated](#a-second-round) after them.

## Two alarms that were no bugs

- In one Market run a hub put back $29.5 million less than it had withdrawn alone. The clients had made it deposit most of its account in the meantime, and
  it put back all but $742.99 of what was left. The code means to stop there, which the desk's guide did not say.
- Book's first run was out by a cent a lot on half days with no curve. An odd latest value is halved and rounded down before it stands in for the missing
  dates. No payout goes by that. Later runs used even values, and agreed exactly.

## A second round

Saves, starts and the greeting then changed, so another model ran Market again, on commit b2373a5a. Each run was made once, mostly two at a time, on four cores that other work also used.
No promise was seen broken, and all money was accounted for to the cent. Later commits, with second approvals and two fixes to renewals and claims, were not run.

| seed | network | faults | requests | verdict |
|---|---|---|---|---|
| 9101 | Standbys, far keepers and cut links | 11, with both ends wiped, and a keeper, a hub and a serving copy on old disks | 2,718 | held |
| 9102 | Far keepers | 12, with half the keepers paused, two copies of a node, new identities, and a node wiped as it changed keepers | 3,107 | held |
| 9103 | Six keepers | 10, with two keepers killed, wiped, and wiped with their node | 3,334 | held |
| 9104 | Far keepers | 13, with kills, cuts and wipes. Keepers alone then defeated 26 claims with old states. | 2,162 | held |
| 9105 | Far keepers | 11, of which seven damaged the files of keepers or nodes | 4,950 | held, but for the rules on funding, which have no verdict |

In 9105 the judge crashed on a channel that its hub does not list, so the record was judged again without the rules on funding. A trader had opened, disputed and closed it while the hub's node was away, and got its deposit back. The hub had no money in it, and has no record of it.

In the first four runs a restart took up to 50 s, which is more than a term here. So 16 hand-offs came after their deadline, each within two windows of a fault at every party on its path.

The documents have added these promises.

| promise | verdict |
|---|---|
| Deltas change nothing that keepers defend, readers see one once it is saved, and a start folds them all. | Held as far as clients see, from empty and old disks and at takeovers. No client can tell which write was a delta. |
| An entry that goes first to a quorum is saved only when a quorum has synced it. | Held. Nothing was confirmed while half the keepers were paused. |
| The other keepers get such an entry within 200 ms. | Not reached. |
| A start compares the digest first only if a table may be lost, and otherwise in the background. | Held for kills, for old and empty disks, and for damaged files, each of which was found. |
| An open saves less often, and is still at both ends exactly if it was confirmed. | Held. |
| Two processes talk while their editions meet, a machine can go back until the upgrade is finalised, and a keeper that is left behind still defends. | Not reached. Every process had the same release. |
| `OVERLOADED` needs ten seconds of waiting work. | Not reached. Flood was not repeated. |
| [A portfolio's promises](../docs/reference/portfolio.md#what-is-promised) | Not reached. The clients open none. |

No end slept in these runs, so thaws and keepers' notices were not tried again.
