# Steps before marks

## The problem

On eight cores, 0.9.0 closed out 5,438 of the 30,000 honest portfolios in `margin-day.toml`. After the second jump it refused 87% of marks for four minutes, and [nobody knew why](portfolios-in-the-drill.md#close-outs-on-a-machine-that-is-too-small).
A model's review also found six definitions of urgent work in a node, and limits that could each refuse a top-up, a higher limit or an approval.

## Where the steps waited

We ran the scenario unchanged, read each node's metrics every ten seconds, and profiled a traders' process in each phase.

| guess | what we saw |
|---|---|
| A step's mail is dropped with marks. | Wrong. No message was shed, and new mail waited for about a second at most. |
| Asks and proposals are repeated at a late peer. | Nothing showed it. Traders read about as many messages as their steps and marks need. We did not count repeats. |
| Marks are admitted while steps are due. | Right. 99% of the first jump's marks were done, while the steps had what was left of the machine. |
| Stopping marks will double the pace of steps. | Wrong. It rose by about a fifth, going by the hubs' signatures. Marks get cheap on a full machine, and a step costs about 19 ms of CPU in all. |
| The second jump is slow because pots are being judged. | Wrong. 69% of the traders' CPU was in `Paths.cheapest`. |

The step of a handed-off portfolio needs a new path. The search was Dijkstra's over 200 hubs, of which most pairs are joined, and so looked at about 20,000 hops. `Stream.concat` also made it run all three
fallbacks before it gave the first result. Mail then lay unread for two minutes, and a traders' process made 100 signatures a second. We think that unread pings then made hubs seem silent, which wakes their moves to search again.
Six minutes after that jump, none of 776 sampled portfolios had made its step.

## The search

| option | |
|---|---|
| Remember paths between pairs of hubs | Not built. A path depends on the stakes, the price and the contract's own failures. |
| Search only once there is credit | Not built. Credit is asked of the path's hubs. |
| **A\*, towards the hubs of the other end** | It looks at under 1,000 hops in a full mesh of 200 hubs, against 21,297. It finds a path of the same cost. |

The fallbacks are now lazy. The search also takes the accepted price, since [a dear path could hide a cheap one](bugs/squeezer-3.md).

## One urgency

`Urgency` is read from the form of a command or a step. A node's own steps already had tags in their ids, so no format changes. The form is only a claim, and the API checks it once: a command is protective only
while it holds its token's `ReservedPlace` for that contract and kind. The share, the shard's callers, the full log and admission take the result as an argument, and never refuse such a command.
The audit trail gives each place 32 tries a day. The party gives a proposal a place while its portfolio is called.

| option | why not |
|---|---|
| A fixed reserve for each kind of command, as 0.9.0 had | One token's settlements with an end that is off can fill it. |
| A place in each limit | Each would have to find out whether the contract exists, and one token could take another's place. |
| A queue of its own in admission | A settlement would overtake an earlier payment on its contract. So a protective command waits in order, behind marks too. |
| A class of mail of its own | Mail about leases is already never dropped, and has four times the share of marks. Tagged steps and proposed moves join it. |

An owner's ask for a top-up looks like a trade's, and is still new mail. Its sender's credit keeps that queue short.

`OVERLOADED` cannot be confined to one gate, since it also means that a node is starting or that a report has no room. `BoundariesTest` lists the node's classes that may say it, and requires the five that refuse commands to use the urgency.
It caught a new one on its first run.

## When marks give way

| option | |
|---|---|
| Whenever a step waits | Not built. A node that has the cores must go on marking through a jump. |
| Once a quarter of a call's time has gone | Not built. It refuses marks on a node that would have finished in time, and is late on one that will not. |
| Hold marks, and do not refuse them | Not built. Payments would wait behind them, or overtake them. |
| **While the steps' pace would not meet their calls in half of the time** | Judged from an eighth of that time on, and from 32 steps. |

Two more conditions keep a peer from stopping a node's marks. The node must itself have been behind with its mail within a window, so a slow hub is not enough. And steps must be moving: each call can keep marks out for two thirds of a window at most.

We first required that a step had been made in the last three blocks, and took the age of the mailbox as the sign of being behind. In the simulator marks then gave way only after 33 of a call's 60 blocks. In the first full run they came back
after 60 s with about a quarter of the calls open. The wait of each message is measured now.

Over a third of the drill's steps are due but meet no call. Those that meet one now get each hub's credit first. That helps less than we hoped, since the others still go through hubs that have room.

In `DisplacedMarksTest`, 200 calls beside a flood of marks are met in 46 of their 60 blocks. With marks let in, they take 70.

## Measured

Each row is one run of the unchanged file, on eight cores of a machine whose other cores were busy. Only the first had the trained cache.

| build | closed out | first jump's steps, and the last, s | second jump's | marks refused in the four minutes after it |
|---|---|---|---|---|
| Before | 80 of a sample of 776 | | None of that sample | 83% |
| A\*, and the first rule for marks | 0 | All 30,000; 118 | All 27,164; 208 | 73% |
| With the final rule, and calls first | 0 | 29,979; 108 | All 27,068; 124 | 39% |
| With the search within the price, and other fixes of waits | 0 | All 30,000; 106 | All 27,061; 130 | 41% |

We stopped the first run in its audit, where 4,300 requests still waited. Test suites shared the cores during the second run's second jump. In the third, 21 steps of the first jump were not made before the next curve. None of those
portfolios was closed out. Marks were served in full again within about ten seconds of the last call being met, as far as our samples show.

Every audit was clean. Each run missed the file's lines on latency, which are for 32 cores. No curve follows the second jump, so nothing tests whether its last calls were met in their two minutes.

For the cost to ordinary updates we offered 5,000 marks a second to a book of 3,000, before and after the change. No cost shows, but two pairs are few, and another drill's audit shared the cores during the first.

| pair | cores, before and after | p50, ms | p99, ms |
|---|---|---|---|
| 1 | 4.7; 4.4 | 47; 13 | 819; 38 |
| 2 | 5.5; 4.9 | 24; 19 | 53; 49 |

## What is left

- The machine makes about 400 steps a second, whatever gives way. Calls of two minutes are met with little to spare, and a slower machine would miss them.
- The exit's last few dozen repayments took 72 s. We think that they are leases of steps that were in flight when the hub died.
- Only margin calls make a node refuse marks. Renewals and repayments have their share of the mail, and no more.
- A token whose unread answers fill its share, or whose peers' fill the whole, is refused before its request is read.
- A restart forgets which proposals had places, and counts them against the 48.
- The node's limits are constants, which the simulator does not shrink. The tests fill each at its real size.
