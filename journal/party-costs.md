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

In runs side by side on a busy machine, a mark fell from about 75 µs to 55 or 60, and an open from about 850 to 650.

**Idle machines.** `Router.fundingIsIdle` is set when the channels, leases and account have no work, and cleared by whatever reaches them. A flag in each
machine would have had to be set by every method that adds work. An assertion, which the tests and the simulator run with, compares it with the machines.

## The fourth record

From a contract's ninth step on, each mark was also filed as a request, and later read three times and deleted. It is now filed when it is pushed out of
the contract's last eight steps, and only if it is under 15 minutes old then. So a contract that is marked daily writes three records for five, and one that
is marked every second writes what it did. Each of an end's recent marks takes up to three bytes more, for its height. `LeaseWorkTest` counts both cases.
**Its gain in CPU was not measured**, since no drill lasts long enough.

## Not built

| idea | why not |
|---|---|
| Tables for each hub's key, or checking eight signatures at once in vector registers | By arithmetic a check would fall from 34 µs to 10 or 15. No library offers it, and it would be a second verifier, of our own making. |
| A lease's terms in a record of their own | They are about 70 of a record's 335 bytes. It would add five writes to an open's 51, and a read to each lease in an exit. A write costs more than its bytes. |
| A proposal in a small record of its own | It saves a quarter of a mark's bytes, and no write. Every reader of a contract would have to join it. |
| Signing on another thread | The signature is part of the record that the same flush writes, and is 4% of a hubs' process. |

**Wrong guesses.** We expected the JVM's usual inlining to remove much of the allocation, and it removed 8%. We expected the API to be worth rebuilding.
Reading and checking a mark is 1.7% of a traders' process and an open 3.4%, and the rest of the API's share is sockets and wake-ups.
