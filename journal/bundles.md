# An exit by bundles

**Problem.** `short-exit.toml` [took about 13 s](exit-without-pauses.md), and its last pot was funded after 10, in the ledger's fifth block. A *bundle* hands off up to 256 leases of a claimed
channel in one item, so one block could hold the whole exit. We had agreed to ship bundles only if the exit was a quarter shorter, and [promise 11](../docs/protocol.md#promises) still held.

**Choice.** They are not shipped. **The exit was not a quarter shorter**: its best run took 12.0 s against 13.8, and its median 19.0 against 14.5, on a noisy host. Other updates waited longer in every pair.
[The patch](alternatives/bundles.patch) applies to cc828d7e, and **is not safe to run with real money**.

## The design, and what is built

A bundle gives the root of a Merkle-sum tree, whose leaves, or *slots*, are leases and their totals. A leaf's proof is its *ticket*, and parties repay on tickets that come by mail. A channel's
first bundle *cuts* it. A party later *draws* a slot, which makes its pot, and either party of the channel may *call* one, which gives it a window to be drawn in.

| rule | built | not built |
|---|---|---|
| 1. The total leaves at once, for a cent a slot and one $5 bond. Each side may send 4,096. | All | |
| 2. A cut comes with or after a claim. Bundles and their order are public. | The item can carry the claim. Within a block, ordinary pots rank first, and then tickets by hop. | No bundle is ever forgotten. |
| 3. Each branch hashes both children and both sums. | All | |
| 4. A draw shows the ticket and a covering term, and its pot needs a window. | All. The draw opens that window. | |
| 5. The earliest hand-off shown before the verdict wins. | All at the ledger | A party that draws to displace a pot does not repeat it. |
| 6. Calls end undrawn slots. Money left over goes back, burns the bond and bars the sender. | The ledger's part. Parties call, and answer by drawing. | **Those draws queue as claims, with no room booked. Keepers answer no call.** |
| 7. A ticket answers a claim on a later pot, and complete hand-offs on a cut path are rationed. | The ration | **Tickets as answers, and their room in each window** |
| 8. Interest stops at the path's first cut. | All | |
| 9. The sender bundles only terms that count and will last, saves the tickets, and then mails them. | All | Lost mail is not sent again. |
| 10. A ticket counts once it is saved with a covering term, with no call or dispute in sight. | All | |
| 11. A hop is repaid only if the hand-off and every earlier cut lie on one side of it. | All, but a hub with one doubtful hop waits on both. | |
| 12. That also binds ordinary hand-offs. | All | |
| 13. Tickets and leases are kept while they may be needed. | Tickets are kept for ever. | Deleting them. Keeping a closed lease for a bundle whose ticket was withheld. |
| 14. A party with no ticket pays nothing, and hands off a window after the cut. | It pays nothing. It hands off if its own channel is claimed. | Other parties wait for the draw or for their own deadline. |

So all the work that the exit's time depends on is there. We made it as cheap as we could in one pass, and did not profile it.

- A party's tickets of one bundle travel as one pruned tree, and the sender puts each party's leases side by side. A lone ticket takes about 340 bytes, and a whole tree 38 a lease.
- Mail leaves before the bundle does, and is hashed while the block is awaited. A party then saves all of a block's tickets together, and writes no lease.
- A ticket stands in for a pot's status, so repayment takes [the existing path](exit-as-backlog.md). A hint in the mail sorts the leases by channel with no read.

## Roofline

These are arithmetic, for 390,000 leases on 32 cores, of which updates and the driver take about 11.

| limit | fast hand-offs | bundles |
|---|---|---|
| The ledger | Five blocks, the last after 9 to 11 s | One block, after 1 to 3 s |
| Mail | Statuses, from the replicas | About 0.8 KB a lease, or 300 MB. Most ends have one lease in a bundle, so they get lone tickets. |
| Records | 0.9 KB a lease | 1.7 KB, which five disks each write at least twice |
| CPU at [its floor](exit-as-backlog.md#roofline) | 0.18 ms a lease, or 3.3 s | About the same. Replicas save 0.06 ms, and tickets cost about that. |
| CPU at today's 0.47 ms | 8.7 s, which overlaps the blocks | 8.7 s, most of it after the first block |

Bundles therefore lower the floor from about 10 s to about 5. But at today's cost of a lease they would take about 11 s, and a quarter off 13 is under 10.

## At full size

Both designs ran `short-exit.toml` alternately, after `keelrow train`, on 32 AMD EPYC vCPUs that ran nothing else. Their host had other tenants. The patch's `drill/time-exit` gave both the same clock, which stops once
every hub lends exactly what the book has it lend on other paths, and has nothing to recover. Every run reached that, and was then stopped. **None was audited.**

| run | design | wait for the host in the whole run, s | repaid, s | last hand-off, s | updates' p99 before and during, ms | extra CPU a lease, ms | extra disk, KB |
|---|---|---|---|---|---|---|---|
| 1 | Fast hand-offs | 730 | 14.45 | 10.5 | 84, 346 | 0.47 | 14.1 |
| 2 | Bundles | 41 | 11.99 | 7.2 | 45, 2,089 | 0.43 | 22.1 |
| 3 | Fast hand-offs | 634 | 27.68 | 12.8 | 133, 1,917 | 0.69 | 22.8 |
| 4 | Bundles | 199 | 19.00 | 7.1 | 51, 2,408 | 0.60 | 24.7 |
| 5 | Fast hand-offs | 348 | 13.82 | 9.8 | 66, 1,139 | 0.34 | 12.9 |
| 6 | Bundles | 488 | 24.56 | 9.3 | 91, 4,850 | 0.38 | 22.2 |

The host's noise is larger than the difference, so these runs do not show that either design is faster. But bundles had the quietest run by far, and it was only 13% under the other design's best.

That run shows why. The ledger had 95% of the leases after 3.2 s, but only 4% of the money was back after 5.3 s, and 17% after 7.2, with over 20 cores busy. We take that time to have gone into mailing and
saving tickets. The rest was repaid in under 5 s. The senders also needed four or five blocks, and not one, although the blocks had room.

Tickets are read as urgent mail and saved in a burst, which probably explains the updates' wait. Making both backlog might cure that, but would remove no work. Try bundles again only once a lease costs about half as much.

One pair of exits of 19,500 leases, on five shared cores, took 10.8 s with bundles and 12.9 without. They wrote 38 and 22 KB a lease, and updates had a p99 of 909 and 485 ms. Neither was short of blocks.

## What was checked

| check | result |
|---|---|
| One drill of 6,000 leases, until every pot was judged | The audit was clean. About half went in bundles, and the rest as complete hand-offs. The dead hub came back after 25 s. It ran before the patch's last three small changes to the party. |
| New tests | Five of the tree and the ledger's rules pass. So do three in the simulator: repayment on tickets with restarts, ends that answer calls, and an invented root. |
| `StrainedExitTest`, with crashes and parked deposits | Its 24 seeds pass, after two fixes. Draws had shared a transaction with claims. And after a crash, an end booked a saved removal as a refund, before it had read its tickets again. |
| `FastExitTest`, `ExitWorkTest` and `StoredStateTest` | 21 cases fail. Those that we read expect fast hand-offs, their pots, or no ticket records. We did not read them all, and changed none. |
| `SchedulesTest` | Three cases fail. In two a hub pays more fees than the simulator allows, which does not count slots. **In the third an honest trader loses its bond.** |

The drill's audit, the simulator and the ledger's test market were taught a bundle's money, bond and interest. The ledger does not say which leases a bundle holds, so the audit takes an undrawn lease
that crosses a cut to be bundled by whoever is first in line. Nothing tests a hop between two cuts on purpose, a standby, an export of the ledger, or a cheat that withholds some tickets.
The tests outside `sim` and the modules that it needs were not run.

## Promise 11

**It does not hold for this patch.** In that third case, seed 20191935, both parties of a channel bundled it and called each other's slots. The honest party's slots ran out, most likely because its draws
waited behind rationed claims. The unbuilt parts of rules 6 and 7 are meant to prevent that.

With those, parking a deposit would still be bounded, but far cheaper. An invented bundle of 256 slots costs $7.56, so each block of delay costs a cheat $30, where it now costs $5,000. The bound is 35 minutes of the ration for each channel.

## Wrong guesses

- We expected one block of bundles, and the tickets to be checked while it was awaited. Only 27 to 41% of the leases made the first block.
- We meant to use the drill's clock as it was. It waits until no hub has anything to recover, which is also true of a hub whose tickets have not come. The timing therefore checks what each hub still lends.
- We took an exit of 39,000 leases on five shared cores for a rehearsal of one block. Its hubs give way to the traders, so their bundles took six blocks, and its 20.4 s show nothing.
