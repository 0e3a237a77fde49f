# A crew of threads, and not one for each shard

**Problem.** At 20,000 even updates a second on the full book, the traders' processes used 13.3 cores, or 665 µs an
update. Signatures were 22% of it. No function stood out in the rest.

**How we knew.** The 24 shard threads woke 18,300 times a second, for about four messages, commands or saves each time.
Under overload the same code cost under half as much for each update. A thread that has slept on this virtual machine
runs with cold caches, so the price was not in any line but in how many threads shared the work.

**Options.** `drill/measure` on 32 virtual cores, one run each, with other work beside it (load 40 to 170). Cores can be
compared to about 1, and latencies hardly at all. "Before" and the first "crew" had 120,000 contracts, and the others 80,000.

| | 20,000 even a second: cores | p50 ms | cores when overloaded at 100,000 |
|---|---|---|---|
| Before: a thread for each shard, as many that read mail, and a pool for large reads | 15.2 | 18.6 | 23.8 |
| **A crew: shards take turns on the warmest thread, and one thread has every socket** | 12.3 | 11.6 | 26.0 |
| The same, committing every 2 ms and waking a thread after 1 ms | 12.1 | 16.1 | 25.0 |
| The crew with the [parallel collector](collectors.md) | 10.9 | 9.7 | 23.7 |
| The same in two trader processes, not four | 9.3 | 13.6 | 19.0 |

**Choice.** The crew, in four processes. `alternatives/thread-for-each-shard.patch` undoes it at commit 4ff511a.
Checking a delivery's signatures is a chore that a spare thread takes, or else
the shard itself, so there is no threshold for sharing. Two processes are cheaper, but they fell further behind at
100,000 a second, and with two a fault on any trader touches every contract.

**What did not come.** We expected one hot thread in each process, and about 7 cores in all. The crew still woke
10,000 times a second, since input comes in clumps. Longer waits bought nothing. Six cores would need the cost
measured under overload, 210 µs in the traders, at a fifth of the rate.

## The backlog was in the foreground

During a hub's exit, updates took up to 1.9 s in traders whose longest turn was under 20 ms. We had blamed long turns,
and timed every step of a turn to find them; there were none. A party with any input did up to 192 records of its
backlog in the same flush, and each save counted as input. So a thousand parties with backlogs stood in the clients' queue.

Now a flush for input leaves the backlog alone (`Party.flushInput`). The backlog gets half as long as those flushes took, and
at most a quarter of the threads when they are free. Without that cap, each block set every thread of every node to
work at the same moment. Hubs and replicas also run at a lower priority in a drill, since no update waits for them.

## Visits that found nothing

Each step of an open put its lease or contract on the agenda for a retry. The open was over within the block, but the
entries stayed, and each later cost a read from RocksDB. Reading records was 19% of a trader's process while the book
opened. A record that has just moved now stays in memory with its near wake height, and reaches the agenda only if its
round outlasts the block. We did not time this change alone.

## The threads with one engine

| thread | how many | what it does |
|---|---|---|
| crew | `threads` | Runs the shards in turns, and does the arithmetic of incoming signatures. |
| net | 1 | Reads and writes every socket but the API's. Sends mail the moment that its writes are saved. Under a light load it also takes the shards' turns, so that no other thread wakes. |
| ledger | 1 | Applies each block to the directory, then gives each party its statuses. |
| store | 1 | Four times a second, copies the last value of each changed record to RocksDB. Contracts' records also stay in up to a quarter of the heap, at about 512 bytes each, and leases that were lately used in an eighth as much. A filter of up to 30 MB tells that a record is new, which spares the read. |

A *shard* is one [engine](engine.md#the-details-in-070) with a group of parties, which one thread runs at a time. A node's parties are divided among `threads` shards when it starts, evenly by their number and the money in their channels. 
The crew wakes another thread only when work has waited 0.2 ms, so spare threads cost nothing. Backlogs get half of the threads, when those are free.
Spare threads check the signatures of *mail* (the parties' messages) that waits. With none to spare, a signature is checked only when its party needs it, so repeats cost little.

The shards share one [group commit](engine.md#the-group-commit). When it is due they take their turns, and it leaves when the last ends, or after 2 ms.
