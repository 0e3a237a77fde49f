# What an update costs, and what it must

**Problem.** The goals are 0.6 of the 430 µs that 0.4.0 spends on an update, and 3.3 KB of disk writes. **Neither is met.**

**Method.** `drill/measure` ran 40 hubs, 2,000 traders and 40,000 contracts at 20,000 even updates a second, for 12 s after 16 s of warming. The machine was an idle AMD EPYC of 32 cores.
Builds ran in turn, three times each. Bytes are those that the kernel charged to each thread. So small a book sets off no merges, which add [about 1 KB](keeper-writes.md#what-was-written) on a large one.

## Roofline

These are medians for `a9cae67f`, which has all the changes below. It also commits sooner than the builds in the next table, for a median of 12 ms.

| for each update | roofline | spent |
|---|---|---|
| Signatures | 2 made and 2 checked: 85 µs | 2.00 and 2.00, and one made for each commit |
| The traders' shards, with those signatures | | 283 µs |
| Their sockets, API and cache | | 56, 28 and 12 µs |
| Keepers' sockets and files | | 57 µs |
| All processes | 85 µs | 469 µs (428 to 497) |
| Saves in a row | 2, one at each end | 3 |
| Frames, counted before they are shared | 2 between the ends, 2 with the client, 12 with keepers | The same, but 18 with keepers |
| Syncs | None of its own: each save shares 2 | 0.17 flushes of the device |
| Keepers' logs | 1.1 KB: two writes of the 190 bytes that change, at three keepers | 4.4 KB |
| All files | 1.2 KB | 5.8 KB; the device counted [8.4](#by-the-devices-counters) |

## Each change alone

| | µs an update: the three runs | median | keepers' logs, KB | all files, KB |
|---|---|---|---|---|
| Before | 516, 443, 456 | 456 | 5.39 | 7.1 |
| The terms are parsed once | 483, 430, 445 | 445 | 5.40 | 7.2 |
| And are written once | 453, 432, 428 | 432 | 4.17 | 5.5 |

The first round of runs followed the builds, and all three were slow. Parsing once won each round, by 11 µs or more. Writing once lost one round, so its gain in CPU is within the noise.
The median and p99 of latency stayed near 17 and 30 ms. The book's folders were 100 MB smaller, of 2,150.

### By the device's counters

A second comparison, of `a9cae67f` with the commit before the smaller records and the faster sum, also read `/proc/diskstats`.

| medians | before | after |
|---|---|---|
| CPU, µs an update | 482 (455 to 500) | 469 (428 to 497) |
| Charged to threads, KB an update | 7.5 | 5.8 |
| The device, while warming | 11.6 | 8.8 |
| The device, in the timed 12 s | 8.1 | **8.4** |
| The device, over both | 10.1 | 8.7 |

So in the timed phase the device wrote no less. A keeper fills each new log file with zeros until it has 1 GB to reuse, on a thread too brief for `drill/measure` to see.
By the bytes written, the larger records reach that point while warming and the smaller ones only in the timed phase. That would explain the table, but **no run was long enough to show it**.

### Parsing the terms once

Each question to the rules parsed the terms again, which was 7% of the traders' samples of Java code. A contract in memory now has rules of its own (`forOneContract`), which keep what they parsed.
A cache by thread would have needed no new method, but it would have put hidden state into pure code.

### Saving what changed

An update writes its contract three times: the proposal, and the complete version at each end. These sizes are counted from the layouts, with keys and seals, for a forward that has had eight marks. Only the second row was built.

| design | bytes in one log | bytes that stay stored | against it |
|---|---|---|---|
| Whole records | 1,630 | 950 | |
| **The terms apart, and no address or lease that the reader knows** | 1,180 | 690 | Each load reads two records. |
| And all else that a mark leaves alone, apart with them | 1,040 | 600 | That record changes, so a reader on another thread could join an old half to a new one. |
| The proposal beside the terms, in place of the contract's record | 950 | 950 | What the logs save, the sorted files and the cache spend. |
| The proposal as a third record, deleted when it is complete | 900 | 730 | It is a fourth write to seal, and sealing must read the disk to learn that the key is new. |

The terms never change, and are written before the contract and deleted after it. So a reader needs no lock: if they are missing, the contract has just been deleted.
The watchtower takes the address from the key, and reads no second record. A record of 0.4.0 is split at its next write, so an upgrade rewrites nothing.

The second read is 0.9% of the traders' CPU while both records are in the heap. After a restart, or on a book that outgrows that cache, it is a second read of the disk. **That was not measured.**
An open writes two records more, 43 for 41.

### Sealing

JFR gave sealing 26% of the traders' samples of Java code, but it leaves signatures out. In async-profiler, which counts native code too, it was 7% of their CPU, and signatures were 34%.
Those profiles were taken at 4,000 updates a second, on a busy machine.

| in a loop, on that machine | ns |
|---|---|
| HMAC of 400 bytes; AES-CTR of 120; SHA-256 of 400 | 800; 320; 510 |
| Stretching a hash, of which the key schedule | 680; 600 |
| The same with the signature library's AES-GCM, which has no plain counter mode | 1,740 |
| Summing 1,024 lanes, with the JVM's defaults | 80 |
| The same with the servers' `LoopOptsCount=5` | 780 |
| **The same, four lanes to a `long`** | 140 |

So the servers' own compiler setting had kept that loop from being vectorised, and `SealBench` never showed it because it ran with the defaults. With the servers' settings it now takes 6.7 µs to rewrite a contract, for 9.0 (medians of three noisy runs).
That is about 5 µs an update, by multiplying. Raising the setting to 8 also vectorises the loop, but it changes how all code is compiled, and the small processes never use that compiler.

What is left is about 3 µs a record in the primitives. A shorter key would make the key schedule cheaper and the digest weaker, for under 1% of an update.

**Wrong guesses.** We expected smaller records to make sealing cheaper, but its cost is mostly for each record and not for each byte. We blamed the stretching on AES, where the JDK's key schedule is nine tenths of it.

## What would reach the goals

[Reserved numbers](reserved-numbers.md#on-the-engine) take away one save of the three, and were left out for what they give up. With them and the smaller records, the files would come to about 4 KB, on paper.
No design that we know brings the CPU to 260 µs.
