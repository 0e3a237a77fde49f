# Replicas that come and go

## The problem

Three replicas stop if one is dead and a second restarts ([read-12](bugs/read-12.md)). Five do not, but a ledger was stuck with the number that it
began with. A replacement also needed an edit and a restart on every member's machine, which 30,000 laptops will never get.

## Options

| option | why not |
|---|---|
| Edit every replica's config, and restart them all | It is a stop. Ratis also goes by the group in its log, which is how a changed config once left a ledger that [survived no failure](bugs/a-replicas-start.md). |
| End the log with a last entry, and begin a new group from its snapshot | Every change becomes a full stop, after which all disks are in doubt and four of five must be up. |
| Add newcomers as Ratis's listeners, and promote them | It would let a newcomer copy `data/finished` before it counts. But Ratis changes a listener's role at every entry that names a group, and I did not want to rest on that path. Not built. |
| Ratis's joint consensus | Chosen. |

## What Ratis leaves to its user

I found all but the last by reading its source (3.3.0).

| what it does | what that would cost | what we do |
|---|---|---|
| A snapshot that is sent in chunks names no group, and its own file of the group has no checksum. | An emptied founder would count a majority of three in a ledger of five. | `Membership` keeps the latest committed seats on disk. They go with each snapshot, and with the reply to a call that replicas make every second. `Regrouping.align` hands them to Ratis. |
| It refuses a candidate that its own group lacks. | A replica that missed the change would block the election after a full stop. | The same. A later *committed* group is safe with any log, since its majority elects nobody who lacks the change. |
| A newcomer cannot vote until a leader has started it. | If the leader dies between three and four, the other two need the newcomer, and the ledger stops. | `PeerService` votes for it, in memory. That is enough, since [every start distrusts the disk](ledger-old-disks.md). |
| It shuts down when it times out outside its group. | A replica that replays old entries could die of an election. | Its timer starts only once its group names it. |
| A failed change drops every follower whose appender was ever restarted. | A member would silently get no entries. | The leader checks afterwards, and resigns if so. No test reaches this. |
| It learns what a newcomer holds only from new entries. | After an election and a failed try, a repeat on a quiet log waited for ever. A test on a busy machine met that. | `PeerRpc` also counts the entry that a newcomer's heartbeat confirms. |

The rules for old disks now hold in each group. A start needs the terms of a majority's worth of others in the old group and the new, and an election
strikes out one doubtful vote in each. My first thought was to strike one in all, but a newcomer's vote could then pay for an old member's bad disk. A
replica that starts with no seat is not in doubt, since nothing that counts was ever on its disk.

A newcomer's number comes from its fingerprint. With the next free number, two operators who prepare machines at once would pick the same.

## How members find out

A follower's connection carries the seats, first and at each change. A process keeps its own address for a replica that it knows, since replicas may
dial each other by addresses that members cannot reach. So a replica that only moves is not learnt.

A member that was off knows only old replicas. I weighed asking its keepers, but they are not trusted to say who the ledger is. So a removal is refused
if it would leave no replica of 14 days' standing, and a removed replica that still runs goes on naming the new ones.

The seats were at first kept only in `data`. A run on real processes grew the ledger, removed two founders, and emptied the third. That one waited for
ever for the two, and refused the others. So a copy lies beside `data`.

`replica replace` stays an edit of the replicas' configs, outside the log. It is the way out when a lost machine has taken the quorum with it.

## The signed history

An export is signed when it is made, so today's replicas vouch for all of it. An older export may have only two signatures, which is no majority of
five. `verify` therefore accepts a majority of any list that this machine once knew, if one signer still has a seat. Without that condition the keys of
retired machines could sign any history. A chain of signed hand-overs would also serve an old invitation after most replicas have left. It is not built.

## Measured

A script took a network of four machine folders from three replicas to five and back to three, by the command line, with a transfer in each 500 ms
block. All processes shared 3 cores with a build. `admit` took 8 s, with a founder killed as it began, and the slowest transfer meanwhile took 2.5 s.
`remove` took 8 s, and the slowest transfer 1.7 s. It is one run.

## What came later

A newcomer now [counts only once it has its whole state](bugs/chain-1.md), and [no leaver gets ahead of those that stay](bugs/chain-6.md).

## The details in 0.7.0

A founding replica's config lists every founder in the same order, and one that was added later has its number as `seat`. `remove` waits up to 30 s
for a majority of those that stay to have the whole archive. If the leader is among the leavers, there is an election first. Nodes and keepers keep
the list in `data/replicas` and `data.replicas`.
