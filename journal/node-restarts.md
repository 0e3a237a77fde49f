# A node's restart on one core

**Problem.** After a power cut, one-core nodes of the full market served again [after 21 to 53 s](exit-on-small-machines.md), against 20 to 31 s in 0.9.0 on other machines. This release's checks at a start were
suspected. And a node with no standby [pauses for about 12 s](rolling-upgrades.md#the-full-test) at an upgrade.

**Answer.** The checks cost an ordinary restart less than these runs differ. One of them costs the first start after 0.9.0 about 8 s, once. The rest is the start of two JVMs and the reading of the book, and we took
only half a second off it. **A node with no standby still misses 10 s on one core.**

## Method

A drill of 0.9.0 opened 50,000 contracts among 1,000 traders on two nodes. One node, with 500 parties and 84 MB of records, was restarted with its supervisor on a core of its own. Both builds ran in turn on the same data, each
with its trained cache. The other twelve processes shared two cores. The host was busy: the supervisor, whose work is always the same, took from 1.6 to 2.4 s of CPU, so allow 20% either way. A model ran all of this.

A *cut* puts back a copy of the node's data that is 4 s old, while the other node's parties offer 700 marks a second. That loses unsynced writes as a power cut does, but the page cache stays warm.

| seconds from `keelrow run` until ready | 0.9.0 | this release |
|---|---|---|
| After a clean stop | 13.1, 9.6, 9.4, 14.9 | 14.9, 12.5, 13.3 |
| After a kill | 14.7, 12.3, 13.7 | 13.1, 12.1, 16.0 |
| After a cut | 13.0, 10.7, 12.2 | 12.2, 13.3, 12.4 |
| With no cache, one run | 17.6 | 18.7 |
| **The first start on records of 0.9.0** | | **22.6, 19.6, 18.8** |

After a clean stop our median is 2 s higher, and after a kill it is 0.6 s lower. Both are within 0.9.0's own spread. The wait for the keepers is about 0.7 s longer here with no load. We did not trace that, and it
overlaps the API's start. The full market's nodes had never run 0.9.0, so the last row does not explain their 53 s. A power cut that breaks the chain of writes brings the same comparison, in both releases, and our cuts broke none. One of those nodes took
12 s to its API, which takes 3 s here. That points to its host, but does not prove it.

## Where the time goes

The core is never idle. This is one sampled start, with the cache, which took 16.8 s under the profiler.

| what | seconds of CPU |
|---|---|
| The supervisor, which has no cache | 2.4 |
| The two compilers | 4.0 |
| The parties read and check each lease and contract, and take their first turns | 3.4 |
| The main thread: config, keys, TLS and the API | 1.7 |
| Finding each party's last event, to date its money | 0.8 |
| The audit trail's replay, once the node serves | 0.7 |
| The keepers' log, of which listing the accounts was 0.4 | 0.6 |
| The network, the collector, the schema's docs and the rest | 2.1 |

## What we tried

| change | gain | verdict |
|---|---|---|
| Listing the accounts no longer walks 8,192 empty chains for each | 0.39 s of CPU, in one profile of each | Kept |
| `MissedPostings` finds a party's last event once | 0.13 s, in the same | Kept |
| [The journal does so too](alternatives/last-event-read-once.patch) | About 0.3 s, by the profile | Not kept. It changes a party's code, and its simulator runs were not made. |
| The new release's `keelrow train` before the upgrade | About 5 s, by the table | The guide now says so. |
| A node compiles the cipher and the digest first, with a keeper's flags | The first start waited 5.4 and 5.9 s for its log, against 8.5 and 9.1. After a cut it was ready in 13.3, 11.8 and 15.8 s, so no sooner. | Not kept. A thread that saves would wait for a compiler that [gets 6% of a full core](compilers-on-one-core.md), and that was not timed in an exit. |
| Trust 0.9.0's anchor, and compare the records later | The 8 s | Not built. That anchor [may hide a gap](checked-where-used.md), and the node would sign from such records meanwhile. |

## What stands in the way

- **Two cold JVMs take 7 s before any party loads.** Only a process that is already running avoids that, and that is a standby.
- **Ready is not caught up.** After the ninth cut in a row, with 0.9.0 serving, the other node's marks were done at their usual rate again only some 15 to 25 s later. Each earlier cut had left it a backlog. We did not trace this.
- **The full test's limit cannot be an expected failure.** Such a test fails when its body passes, and whether a restart takes 10 s depends on the machine: two quiet cores took 7 to 8 s, and one took 12.
