# Quiet and slow nodes in a crowd of opens

**Problem.** On 115 one-core machines the book opened at 270 contracts a second. One traders' machine was full at 7 ends of opens a second, and the others
waited for it. It had received 26,478 messages for 2,013 contracts, against 11,168 at its twin. It made 39 commits a second, which were three quarters of its packets,
and a packet costs 100 to 200 µs on such a machine. So its work grew with its lateness.

## Explaining slow requests made them slower

An end receives four or five messages in an open, which is all that the twin had. We first blamed the rest on repeats. But a lease is repeated only after 6 s with no
progress, and then at doubling waits, so opens of 8 s allow one or two more messages each, and not eight.

[The sweep](vitals.md) that explains slow requests looks at each one that is over 250 ms old. It pinged every party on the path whose node had been quiet for 400 ms. Among
a hundred nodes that is nearly all of them, so each could cost two pings and two replies a second, on connections that had nothing else to carry. The looks themselves took 19% of
the parties' thread's samples. We found the pings by reading, and did not count messages by kind on that machine.

| with 100 nodes that answer, and every request slow | before | after |
|---|---|---|
| Pings in a minute, in `SilencesTest` | 12,000, by arithmetic | at most 152 |
| Looks in a second | 256 | 32, or as many as take a hundredth of a core |

A node has 32 first pings in hand, and earns two a second. A ping to a node that has not answered is free, so a few slow requests are explained as soon as they were.
**The cost** is that a silent peer takes longer to name in an overload.

| option that lost | why |
|---|---|
| Each request is looked at less often as it ages. | At 37 slow requests a second that is still 300 looks a second. |
| Each peer that answers is pinged at doubling waits. | A peer that then fell silent would be named late, even on an idle node. |
| Repeats back off further. | They are few, and each is what mends a lost message. |

## The drill waited for its fullest lane

The drill began the book's opens strictly in order, so one full node stopped the opens of all others. Up to 128 calls for each lane may now be passed. This changes the
load and not the system, so **a book's time is comparable only between runs with the same drill**. Our first version let the last, slowest lane take its own queue for the
network's distance, and widen. `BulkTest` caught that.
