# Restarts on one busy core

**Problem.** On 100 small machines, a keeper of about 11 nodes took 160 to 197 s after a power cut to count again, against a goal of 10. Its nodes came back one at a time, 20 s apart.

**Our first guess was whole copies.** Its log showed none. The order and the even steps were those of the check of each node's records against their seal. **Our second guess was the signature
on each fetched entry.** In a local restart that was 3% of the CPU. The collector's log gave the stages: 8 s to read the whole log, 6 s to replay and store its end, 7 s more until the first node, and 112 s for the rest.
No profile covered those minutes, so what follows was measured on another machine, about three times as fast, and crowded.

## The check ran without the processor's help

The JDK uses AES and SHA instructions only in code from the optimising compiler, C2.

| for a record of 400 bytes | optimised | not yet |
|---|---|---|
| Its part of the digest | 1.2 µs | 49 to 69 µs |
| Sealing it, which only a node does | 2.1 µs | 21 to 43 µs |

C2 runs at a low priority, and on the small machines it was still at work minutes after the start. The floor is about 2.4 µs a record with its read, or 3 s for 1.2 million here, and 9 s there.

## What each change gave

| change | measured by | before | after |
|---|---|---|---|
| Leave out the log before the last checkpoint | Opening 1.1 GB of log, on one core, twice | 8.0, 9.3 s | 4.3, 4.0 s |
| Replay through a buffer | The same | 4.3, 4.0 s | 3.3, 3.2 s |
| Have the digest's methods compiled first | The check's CPU for 12,000 contracts, beside two busy loops, twice | 2.5, 2.5 s | 0.7, 0.7 s |
| | The whole start, by the clock | 17.3, 17.4 s | 10.9, 12.1 s |
| Leave peers alone while only the check is left | Probes a second for each log and peer | 10, and a dial whenever one was ahead | 1, and no dial |

The last shows only in those counts. Whole restarts of a keeper with 800,000 records took 14 and 20 s before it, and 18 and 15 s after, on a core of its own where packets are cheap.

## Not kept

| option | result |
|---|---|
| Vote for the node before the check has ended, by giving it `Acceptor.statusOfLog` | 13 s in one such restart. It would take the check off the path altogether, but a keeper promises to vote only with records that match their seal. |
| Start without the cache's profiles, so that C2's queue is short | The check took 2.4 and 2.0 s, as before. |
| The same compiler commands for a node | Its check fell from 21% to 12% of a start's samples in three runs, but the clock varied from 6 to 11 s either way. A node seals on the path of every save, where a thread that waits for the compiler would stall its parties. We did not time that. |

## A node's start

With 500 parties, the cache and one core, a node served after 6.5 to 9.8 s, and the core was never idle. So there is nothing to overlap. In one profile the compilers took 30%, the check of its records 19%,
its keys, TLS and API 16%, and loading its parties 11%. Listing its accounts walks 8,192 empty chains for each one, which is 2 to 4%, and is left to take.

On the small machines that start took 15 to 23 s, and the keeper beside it waits for it. **So neither goal of 10 s is met there by these changes.**
