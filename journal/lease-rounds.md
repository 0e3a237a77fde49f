# Fewer writes in a lease's rounds

**Problem.** Opening the book is most of a large run. An open through three hubs made 58 record writes, and each write
is sealed, sent to three keepers and stored four times. In a profile of the threads that run hubs, sealing took 44% of the
samples in Java, and the parties' own work 40%. Signatures are in native code, which that profile does not weigh.

## The roofline

`LeaseWorkTest` counts one lease through three hubs, alone on its channels, summed over the five parties. A message takes half a round trip
and a save a whole one. Bytes are keys and values before sealing. The floor is reasoned and not run: it allows a write only for a signature that
leaves, a complete version that is kept, or a lease that a channel's proposal names.

| before → now (floor) | open | renewal | close |
|---|---|---|---|
| signatures made, checked | 15, 30 | 17, 32 | 23, 38 |
| messages | 24 | 24 | 24 |
| saves | 29 → 23 | 35 → 29 | 33 → 30 |
| writes of channels | 20 → 12 (12) | 30 → 18 (9) | 20 → 12 (12) |
| writes of leases | 20 → 14 (14) | 25 → 16 (10) | 19 → 16 (14) |
| all writes | 58 → 41 | 69 → 47 | 57 → 46 |
| bytes | 14,930 → 11,580 | 24,836 → 16,304 | 22,942 → 18,411 |
| round trips in a row | 21 | | |

A renewal's signatures follow from its six channel versions, which leases that renew together share. Its floor has three, since it tops up and pays out in one.
At four times its size and 80 bytes a write, an open's records come to 50 KB on the disks, where they were 64. So the goal of 36 KB is below what this protocol can reach
with whole records. It needs writes of only what changed, since a lease's terms are in all of its 14 writes.

## What was built

| change | open | renewal | close |
|---|---|---|---|
| 1. A small channel version waits until its leases sign | 6 lease writes and 3 of events | 6 and 1 | |
| 2. Its channel is not written when it counts | 8 channel writes | 12 | 8 |
| 3. A hub does not write a draft that it only passes on | | 3 lease writes | 3 |
| 4. A node checks a signature once for all its parties | | 3.9 of 25.9 checks, in the drill below | |

The first two were counted together, and are told apart by the kind of record. With them, a channel's record stopped keeping a second copy of the proposal that completed.

**1 is safe** because it only makes a party slower to rely on a version. A hub used to write its lease for each proxy, and again to sign. Now it does all three in one write.
Any message on the channel, any other lease that wants a change, or the next block ends the wait. Our first try waited two blocks, and a test that reads a hub's free balance showed that to be too long.
A neighbour's cap counts the proxies that wait.

**2 is safe** because all of a version's leases are written in one batch. A restart rebuilds the channel's tree from them, so its root is either that of the version before, or that of the held one.
The write is left out only if those roots differ, the channel is open, and every change writes its lease. Any status, claim or signature writes the channel as before.
A view of such a channel reads its leases, so this is kept to 16 changes. Records of 0.4.0 always have the earlier root, and no message has changed.

**3 is safe** because a draft promises nothing, and the first end repeats it. One case needed a rule. A hub that has lost a draft might shorten it the second time, after others have signed the first,
and the lease would then be handed off. So for two windows after a start, a hub shortens no renewal that began before that start (`LostDraftsTest`).

**4** remembers the hash of the key, digest and signature of each check that passed. It gains only where a node hosts several parties of a path, so next to nothing on many machines.
Signatures that the node itself made are still checked.

Each of the first three has a mutation that is caught, and 2,000 seeds hold.

**On real processes.** One run each of 45,000 contracts, 200 hubs and 900 traders, from cold, in two hub processes with other work on the machine. These are rough, and the first run was profiled for 12 s.

| | before | now |
|---|---|---|
| Opening the book, s | 47.0 | 39.6 |
| CPU for an open, ms | 6.1 | 5.4 |
| Disk writes for an open, KB | 82 | 73 |
| Renewals in the first 25 s | 24,073 | 26,770 |
| CPU for a renewal, ms | 5.7 | 5.2 |
| Disk writes for a renewal, KB | 105 | 80 |

That is about a tenth of the CPU, and far from the goals of half for an open and a quarter for a whole book's renewal. The full book was not run.

## One signature for many leases

[`RenewalRoots`](alternatives/party/RenewalRoots.java) renews a whole book in one block with real parties, and counts what a Merkle root over each flush's signatures would take.
Every party checks each root once. No credit holds the renewals back and the markets are small, so the batches are as large as they could be.

| traders, hubs, leases | most under a root | made | checked |
|---|---|---|---|
| 200, 20, 10,000 | 32 | 5.6 → 0.3 | 20.6 → 9.6 |
| 400, 40, 20,000 | 32 | 6.0 → 0.3 | 21.0 → 12.1 |
| 400, 40, 20,000 | 8 | 6.0 → 0.9 | 21.0 → 15.3 |

Unlike [in steady trading](batched-signatures.md), it gains here: at best half of the checks, and less as the market grows. It was not built. It saves no write, so it could not reach a quarter either.
It also needs a new edition of the ledger, and every window would book 1,273 bytes for an answer and not 468, for an event as rare as a long outage.

## Not built

| idea | would save, by arithmetic | why not |
|---|---|---|
| A hub passes an offer on before its save, and an open's first ask leaves unsaved | 3 of 21 round trips | It needs mail that passes the commit barrier, and time ran out. A hub should do so only while its onward channel is idle, or stalled saves would tear opens further along. |
| A hub saves its signature when its proxies count, and holds it until those from the right come | 2 more round trips | After a restart it could not tell whether the signature had left, and a shortened term would need a second one under the same number. |
| The first end's offer leaves unsaved | 1 round trip | Its crash would leave the other end's stake in a lease that it has forgotten. |
| Sign a lease in the write that completes its channel's version | 1 round trip | It breaks rule 3, and a hand-off could draw on a channel that has no proxy. |
| Pay a term's interest out with the next renewal's top-up | 21 of a renewal's 47 writes | Hubs would be paid a day later, and reserves would grow by half. That is a change of the product. |
| Check only the signatures that a party relies on | nothing | Each party may have to show the complete version, so it relies on all of them. |
| Check signatures in batches | up to half of the checks' time | We know of none in our two libraries, and a batch accepts some signatures that the ledger's single check refuses. |
