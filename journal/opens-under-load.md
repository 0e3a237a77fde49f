# Opens under load, and one hub's thread

**Problem.** Opening 420,000 contracts took 92 s on 32 virtual cores, as on 0.6.0, and left 15.1 GB where that left 11.1. We had blamed the busiest hub's
one thread. With 200 ms between all processes an open took 3.4 to 3.5 s, against a goal of 3.3.

**Method.** Everything here ran on five cores of a busy machine, once each unless a cell has two figures. So trust counts, and not times.

- [`EngineBench`](party-costs.md) now also renews and closes, times one hub apart, and counts round trips. `-Dskewed=true -Dhubs=12 -Dtraders=1000 -Dopens=2`
  is the load of `far-apart.toml`, and gave its 16.5 round trips before any change.
- [`HubBench`](alternatives/party/HubBench.java) runs one hub on the node's real threads. Its signatures and sealing spin, and other parties' are free.
  With `-Dslower=4` they spin four times as long as real ones take, so that five cores can load the hub. Its party's own work is not slowed.

## What bounds the book

The book's 92 s on 32 cores are 7 ms of processor time for each open. An open had been measured at 5.4 to 8.1 ms. So **the book is probably bound by the whole
machine, and not by one thread**. The book of 1.5 million agrees: only a quarter of it crosses the busiest hub, and on 0.6.0 it opened no faster. No profile of the
book on 32 idle cores has checked this. The drill widens its lanes until a reply takes 600 ms, and credit grows until mail waits 170 ms, so neither holds back a
network that has time to spare.

| for a hub in the middle of three | open | renewal | close |
|---|---|---|---|
| Its party and engine, with encoding, µs | 56 to 70 | 81 to 121 | 61 to 90 |
| The same among 30,000 traders, µs | 84 to 164 | | |
| Signatures that it checks, at about 55 µs | 4.5 to 5.8 | | 8 |

Only the first two rows must be on one thread, which allows 6,000 to 17,000 opens a second. In a drill that had only five cores for all its processes, the same
code took 320 µs. We take that to be cold caches.

**Roofline.** The goal of 1.5 million in 150 s allows 3.2 ms an open. An open through three hubs has 20 checks of the lease that no batch can share, and up to 10
more. With its 15 signatures that is about 2.2 ms on these cores when all are busy. The parties take 0.45 to 0.8 ms in the benchmark, and sealing about 0.5. That is
the whole allowance before any socket, keeper, store or API. **The goal is missed, and this protocol cannot meet it on this machine** without one aggregate signature for a lease.

## Each change alone

| change | before | after |
|---|---|---|
| 1. One version adds the proxies of both directions. Round trips at the load of `far-apart.toml`: mean; p99 | 16.6; 20.0 | 16.2; 18.5 |
| The same at 120 opens a round trip among 200 hubs | 17.5; 22.0 | 17.2; 21.5 |
| 2. A burst of mail is left to spare threads. In `HubBench` at 1,100 opens a second: p50, ms | 78, 78 | 63, 58 |
| Their p99, ms | 131, 118 | 104, 91 |
| Their checks on the hub's thread | 1.4 | 0.6 |
| Of 2,500 offered a second: done; p99, ms | 2,222; 735 | 2,438; 282 |
| 3. Spare threads check and sign removals. A close's checks; signatures on the hub's thread | 1.5; 3.3 | 0.7; 2.5 |
| 4. An open is signed in the write that completes its lease. Round trips with no load | 15 | 14 |

The third showed no gain in latency, since a settlement's reply does not wait for its lease to close.

| `far-apart.toml` | an open's p50; p99, ms | an update's p50, ms |
|---|---|---|
| Before | 3,422; 4,543 | 635 |
| With 1, while the machine was busier | 3,519; 4,309 | 681 |
| With all four, and a clean audit | **3,148**; 3,916 | 635 |

Those are of the requests that ended within their phase. An open's processor time over all processes is about what it was.

### Both directions in one version

A channel that was busy both ways served each direction every seventh round trip. The right party of a hop knows the proxy from the offer, so it now adds it to
any version that it proposes anyway. The left party accepts only the very proxy that it would have proposed. Each lease gets one such try, so a cheat's declines
cost no more refusals than before. We expected over a round trip, and got 0.4: inner hops have one to three round trips of slack, which hid most of their waits.

That also answers whether a channel should have two versions under way. All waits together are now 1.2 to 2.2 round trips, some of them for credit, and it would need a new rule on the ledger.

### Checks on spare threads

Spare threads checked only mail that waited, and a shard took up to 64 messages unchecked in each turn. So at 2,000 opens a second three quarters of the checks
were on the hub's thread, which looked full at any load. Now twelve waiting messages are left to the others, if the crew has a thread that no turn needs.

### Signing the open sooner

[We had thought](saves-in-a-row.md#not-built) that this breaks rule 6. It would if the proposal left with its save, since a save can stall until the lease is voided. So
the proposal is held until the lease counts. It gains nothing unless the other end has the lease sooner too, which the first end's implied signature allows.
Our first version passed the simulator's tests, and was wrong: the other end can guess the version, and accept it unasked. `HeldProposalsTest` has that case.
Moves keep the old way, since a wrong one would lose the lease that backs a contract.

## The book's disk

The 4 GB are mostly the fourth keeper. After 70,000 opens a keeper had its full log of 1,025 MB and 371 MB of records, and all nodes together about 410 MB. At 420,000
that makes 3.2 GB for each keeper. By the same figures the book of 1.5 million takes about 44 GB, **against a goal of 36**.

| bytes for each lease, before sealing | an open writes | it leaves | an exit writes |
|---|---|---|---|
| Leases | 4,700 | 2,660 | 90 |
| Channels | 3,690 | 70 | 770 |
| Contracts, their terms and requests | 2,660 | 810 | 0 |
| Events | 680 | 680 | 320 |

Signatures are 1,900 of the 4,220 bytes that stay.

## Not built

| idea | would save | why not |
|---|---|---|
| A lease's terms written once | 7% of an open's bytes, and none that stay | It adds five writes. Keepers cannot apply a difference to a sealed record. |
| A lease's record leaves out its address | 4% of what stays | Keepers would need one more layout of answers. |
| A channel's saved version implies the signature on a first term | 1 round trip | A restart could find a lease armed, with its proxy still in a claimed channel. |
| Hubs send their signatures straight to the first end | 1 round trip | Parties that are not neighbours would need connections. |

## The details in 0.7.0

A hop's left party proposes its proxy. On any hop but the first, the right party may add that same proxy in a version that it proposes anyway.
