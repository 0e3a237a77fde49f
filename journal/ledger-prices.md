# What lasts on the ledger is paid for by the item

## The problem
A fee bought a place, and a place held about 2,700 empty channels. In 0.4.0, 150,000 of them cost 55 cents and made their victim's first batch larger than a keeper takes,
at every restart too. 300,000 channels, or fixings, added 100 MB to every node for under $1.50.

## Prices
| option | what is wrong with it |
|---|---|
| A hard cap on each kind | Whoever fills it shuts out every honest party for good. |
| A deposit that comes back | Accounts and fixings never end, and a channel's record outlives its close. Capital is also cheap for the hour that an attack takes. |
| A flat price | It is only a rate: at 10 cents a fixing, $300,000 is a gigabyte in every node. |
| **A price that doubles with every 250,000 of the kind** | Chosen. By arithmetic, a million more channels cost $3.75 million and two million $64 million. The market has about 100,000. |

A lease's or contract's record costs one fee, and that never rises: a hub's reserve must cover its exit, and it already held a fee for each lease.
The busiest hub's exit therefore costs its neighbours about $3,900 between them where it cost about $60. A cheat can still buy replicas' heap at a cent for 200 to 400 bytes. Nothing
can tell a lease between its own accounts from a real one, so a price is the only bound there.

## What a node keeps
- Others' channels are kept only while a lease could cross them.
- A party records at most 10,000 channels that it neither opened nor funded. A deposit by its owner takes up any other.
- A claim on a contract that it never had takes 8 bytes in a set, where it took an entry of about 80.
- At a start, finished disputes with no record are dropped from the snapshot as it streams in.

A first plan skipped only channels that hold nothing. One cent each defeats that. A second forgot a stranger's channel once it closed unused, and its test crashed at once on a pending deposit.
A lease that was only offered names its channel too, so closed ones stay, and count towards the 10,000.

**Every node still hears all publishers' fixings**, but leaves them encoded, at about 15 bytes each, until one of its contracts or clients asks about that publisher. Indexed, a fixing under a new name takes
about a kilobyte by estimate, so $25,000 would have filled a small node. Following a publisher only once a contract names it was worked through on paper, and not built.
A party must have every fixing before it judges an open or a maturity, so each such place would need a state of waiting for a snapshot, where a slip gives a wrong payout.
Unpacking on demand needs no such state.

## No block makes a batch too large
Statuses of channels were taken in at once, because rule 7 must see a claim before anything is signed. They now queue, a batch takes 2,048, and the party does nothing else
until the queue is empty. That keeps rule 7 with no change to the code that reads channels. With 150,000 statuses the largest batch is under 1 MB (`StrangersTest`).
