# Each kind of step, through each interface

**Problem.** The drills time little but marks that give an age and an id, on young contracts. A gap anywhere else would not show.

**Method.** `StepBench` runs a whole network and its client in one JVM. It times 31 calls or 3 commands in a row, first on 20 new contracts. It then streams
9,000 payments or 18,000 marks through each, opens 10,000 more contracts, and times them again. These are medians in ms, of one run on five cores of a busy machine.
The first half also has a cold JVM, so compare within a half.

| | new: gRPC | JSON | command line | old: gRPC | JSON | command line |
|---|---|---|---|---|---|---|
| A mark | 21 | 19 | 752 | 13 | 15 | 962 |
| With no age | 18 | 19 | | 13 | 14 | |
| By reference, before the change below, in another run | | | | **77** | **75** | |
| By reference | 18 | 18 | 838 | 15 | 14 | 1,032 |
| A payment | 18 | 21 | | 18 | 20 | |
| An unwind | 42 | 39 | 1,054 | 24 | 30 | 1,034 |
| A top-up, with the read of its version | 72 | 73 | 1,180 | 47 | 49 | 1,096 |

On ten contracts a stream took 30,000 marks a second, 27,000 with no age, or 35,000 payments. **We had expected a contract's age to cost, and it did not.**
The command line's time is [Java's start](command-start.md).

## A reference

Finding a contract by its reference read the party's whole book, at 6 µs a contract. So marking a book by its trade ids took quadratic time.

| design | verdict |
|---|---|
| A record for each reference | It would add two writes to every open, and need a migration. |
| Ask the party, which knows the references in use | It forgets those of ended contracts, and a read would wait for its thread. |
| **Four bytes of the reference's hash and four of the address, in an array for each party** | Built, as `ReferenceIndex`. The first search reads the book, and saved writes add to it. Each match is read and compared, so a collision or a deleted contract costs only time. |

## A payment's ping

A payment is signed only once the other end has answered a ping. Both messages waited for whatever else their party had written, the payment's own request
included. They now leave at once if the party has saved something in the same block. `LeaseWorkTest` counts 6 round trips where it counted 7, and 6 also when both
ends are busy. An idle end still makes a save first. A save in the last block is not enough, since a block could then come before the answer, and the payment would wait for the next ping.

## Sweeping marks

Reading old marks' ids was 12% of the parties' threads in a profile of the streams. Each page sorted all of the party's writes that were still on the heap. `MergedScan` uses a heap, and sorts only what it
visits. A page of 256 among 10,000 such writes took 0.62 ms for 2.73, side by side.

## Not changed

- A request that waits for a person's approval is repeated by its node, at last once a second. So its `DONE` can come a second late.
- A command by reference saves what the reference meant before it begins, which is one more save in a row.
