# What a mark and an open cost in the party alone

**Problem.** A drill's profile is flat. Checking signatures is 15% of a traders' process and 25% of a hubs', and no method of the party has over 2%.
Yet the party and its engine together cost more than the signatures do.

**Method.** `EngineBench` runs 15,000 traders and 60 hubs in three engines on one thread. Mail is encoded and decoded, signatures are stamps, and the store
is a hash map. Each open has three hubs, and marks fall evenly on the book. After `sim/run --count 1` has built it:

    java -Xms3g -Xmn500m -XX:+UseParallelGC -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages \
      -cp "sim/target/test-classes:$(cat sim/target/classpath)" org.keelrow.sim.EngineBench

## Roofline

A mark decodes two records and encodes three, sends two messages and takes about eight hashes. By arithmetic that is 5 µs, and 10 with a miss of the
cache for each record and party. It took 80 µs, and allocated 29 KB. An open does about fifteen times as much, so 100 to 150 µs. It took 800 µs and 330 KB.

The samples sat on methods that only ask whether a collection is empty. A party is some hundred small objects, a mark took five flushes, and the engine
asked every machine for work before and after each. With thousands of parties none of that is in the processor's caches.

## Each change alone

Each row is one commit on top of the last. The builds ran in turn, three times each and four at a time, on five cores of a busy machine. A run's figure is the mean of its
last three rounds, and the median run is in bold. **Single steps are within the noise**, and only their sum and the bytes are not.

| change | a mark, µs | KB allocated | an open, µs | KB allocated |
|---|---|---|---|---|
| Before | 82, 63, **76** | 29.7 | 816, **881**, 918 | 320 |
| Encode and hash in a buffer that the thread keeps | 83, 60, **67** | 26.2 | **846**, 640, 915 | 276 |
| Leave idle machines out of a flush | 68, 54, **66** | 25.2 | **817**, 675, 845 | 274 |
| No empty collections of a party's own, and a table remembers its last look-up | 63, 51, **60** | 25.6 | **668**, 592, 790 | 276 |
| No second flush where a mark is accepted, and fewer streams | 54, 39, **47** | 22.7 | 764, 598, **757** | 268 |
| A later build, with mandates, [early mail](saves-in-a-row.md) and records in the thread's buffer | 51, **51**, 51 | 19.3 | 868, 648, **846** | 232 |
| No boxes in a hub's totals | 45, **48**, 53 | 19.3 | 797, **738**, 707 | 223 |

So a mark gained about 28 µs and an open about 140, which is 5% and 2% of what they cost across the system. Both are still five times their roofline.

**The goal of 300 µs an update is not met, and the party cannot meet it.** In a profile of a traders' process on 32 busy virtual cores, from before these
changes, signatures were 31% of the samples. That is about 190 µs an update, since a check took over 70 µs there, and 34 in a warm loop. The party and its
engine were 26%, and sealing 7%.

**Idle machines.** `Router.fundingIsIdle` is set when the channels, leases and account have no work, and cleared by whatever reaches them. A flag in each
machine would have had to be set by every method that adds work. An assertion, which the tests and the simulator run with, compares it with the machines.

## The fourth record

From a contract's ninth step on, each mark was also filed as a request, and later read three times and deleted. It is now filed when it is pushed out of
the contract's last eight steps, and only if it is under 15 minutes old then. So a contract that is marked daily writes three records for five, and one that
is marked every second writes what it did. Each of an end's recent marks takes up to three bytes more, for its height. `LeaseWorkTest` counts both cases.
**Its gain in CPU was not measured**, since no drill lasts long enough.

## One hub's thread

`short-exit.toml` opens 390,000 of its contracts through one hub, at about the rate that one thread allows. Checks already leave that thread when mail waits. Of
the rest, the party's own work was 62%, sealing 16% and signing 10%. Two of a hub's three signatures in an open answer a message, so the threads that check
waiting mail now make those too (`SignaturesAhead`). By that profile it takes 7% off the thread. **It was not timed**, since five cores cannot keep a hub busy.

`CheckedOnce` now remembers only leases' signatures, since nobody checks any other twice. That was 0.4 to 0.8% of a traders' process.

## Not built

| idea | why not |
|---|---|
| Tables for each hub's key, or checking eight signatures at once in vector registers | By arithmetic a check would fall from 34 µs to 10 or 15. No library offers it, and it would be a second verifier, of our own making. |
| A lease's terms in a record of their own | They are about 70 of a record's 335 bytes. It would add five writes to an open's 51, and a read to each lease in an exit. A write costs more than its bytes. |
| A proposal in a small record of its own | It saves a quarter of a mark's bytes, and no write. Every reader of a contract would have to join it. |

**Wrong guesses.** We expected the JVM's usual inlining to remove much of the allocation, and it removed 8%. We expected the API to be worth rebuilding.
Reading and checking a mark is 1.7% of a traders' process and an open 3.4%, and the rest of the API's share is sockets and wake-ups.
