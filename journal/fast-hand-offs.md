# Fast hand-offs: fund first, judge later

**Problem.** When the busiest hub died, its neighbours were repaid in 57 s, and 44 s of that were full blocks. Each merged hand-off was 255 bytes, took
a signature check at a replica and a read at every watchtower, and opened a window. The earlier [bare hand-off](alternatives/bare-hand-offs.patch) was as small as one can be,
but it lapsed unless somebody proved it within its window, and under load nobody did.

**Decision.** A fast hand-off shows only the terms, opens no window and never lapses. Its pot stays *unjudged* until someone claims it, and such claims are rationed.
The rules were first checked in an exhaustive model, with 23 mutations. They are in [the protocol](../docs/protocol.md#fast-hand-offs) and [the ledger's rules](../docs/reference/ledger-rules.md#fast-hand-offs).

| 400,000 leases through 2 to 4 hubs (`MassExit`) | bytes each | blocks |
|---|---|---|
| complete | 423 | 40 |
| merged, as 0.4.0 sent them ([the code](alternatives/merged-signatures.patch)) | 255 | 22 |
| fast | 64 | 6 |

The price is that a lease which cannot go fast now takes nearly twice the room that it did. That is one younger than a window, one within a window of its deadline, one with
a half-signed version, and any on a first-edition ledger. In return 280 lines of curve arithmetic of our own are gone.

## What the model left open

**A pot is claimed by address.** `ClaimLease` needs the terms, and the victim of an invented lease has never seen them: a status has only the address. Putting the terms in every
status would make each follower read them for every lease of an exit. So `ClaimPot` names the address, and the status adds only the sender, the channel and the total.
That is all that a victim needs to know which channel to close and which pot is largest.

**Heights are strict.** A window that was opened before the hand-off must not judge its pot. Rather than store a flag, the ledger refuses a claim in the hand-off's own block,
so a window judges the pot exactly when it opened at a greater height. Parties and audits can tell that from the status alone. A party also waits until it has *seen* a block past arm-by,
since the replica that admits its transaction may be a block behind.

**Whose bond.** The claimant of a pot only asks for a verdict, and is often its victim, so its bond always comes back. What an answer proves, it proves against the pot's sender.
The sender's bond is out until the verdict, and its claim needs a second one. A hub with exactly its fee reserve would then have every bond out and none to claim with. Doubling the reserve
would cost the busiest hub $2 million for good. Instead a party goes fast only with one bond to spare, and each judged pot frees another, so the claims double every window.
In `FastExitTest` a hub with one spare bond has 60 pots judged within six windows. A lease's reserve stays set aside until its pot is judged, or the bonds that are out would be counted as room for new leases.
[A model's review](review-of-the-fast-exit.md) later took the claimant's bond away, and the spare bond with it.

**When not to go fast.** A pot that needs its verdict anyway gets it a block later by the fast form, and only at the ration's pace. So a party with a half-signed version, and an end whose contract is over or claimed, use the complete form.
At one item a transaction the fast form saves nothing and takes a second place, so it is never used there.

**CLOSED and an unjudged pot.** A full hand-off always had a window, and no version counts during one. A fast one has none. Without a new rule, a party with CLOSED would sign the proxy's removal while its own pot
was unjudged, and that signature is what costs a hand-off its bond. So the parties of the pot's hop wait for the verdict, which showing CLOSED gives at once.

## Who claims a pot, and when

`W` is the window and `L` the lease length. The rules are in `PotClaims`.

| who | when |
|---|---|
| A party that cannot repay or be repaid without the verdict | At once, largest first. |
| An end whose contract is settled, moved or claimed | At once. |
| A party whose channel a pot draws on, for a lease that is not in it | At once, largest first, with CLOSED if it has that. It also closes the channel. |
| The sender | From a window after the hand-off, once hand-offs take under a tenth of a block's places. It waits for that for at most `max(3W, L/8) / 2`. |
| If the sender has not: its neighbour, then the ends, then a hub that still has a proxy | After one, two and three times `max(3W, L/8)`, and later while the ledger has many pots to judge. |

The last two rows are paced, to 95% of the ration and a tenth of the places. So that a pot can always be upheld, both parties of its hop and their keepers keep their best version until it is judged, and the ends until it is paid.

## The pace of judging

390,000 claims must share 1,000 a block, whether one hub has them or 200, and senders do not talk to each other. Only the last row was built; the others are arithmetic.

| each sender | one sender | 200 senders |
|---|---|---|
| claims all at once | 125 MB against a queue limit of 37.5 MiB, repeated every window | The ration lets one claim through for each further place, so all 300 places fill with single claims. |
| sends one transaction a block | 8,125 blocks | 200 places, with ten times the ration |
| gives each lease a hashed slot in 410 blocks | full transactions | 200 places a block, with 5 claims each |
| spreads full transactions over the span that the ledger's count gives | 411 blocks, 19 or 20 places | 415 blocks, 20 places on average and 33 at most |

Channels' statuses are public and count their unjudged pots, so every party knows the total. `JudgingPaceTest` also has 2,000 senders (500 blocks, at most 36 places) and 30,000 (1,289 blocks, at most 44).

My first version worked the rate out afresh in every block and kept the highest. As others finished, the span shrank and those who had not yet had their turn all sped up together: with 30,000 senders some blocks
had over 60 places. The rate is now fixed when a sender's queue is at its longest. Spreading the first transactions over 40 claims, when one holds 48, let 12,000 claims queue for the ration with 2,000 senders. At 45 it is 3,500.

## What the simulator showed

It found no loss in the party's rules. Its one failure in the first 22,000 seeds was the audit's: a hub that is repaid on both sides may forget a pot that no cheat ever has judged, and the audit expected a verdict.

Random cheats catch few of the model's mutations. In 2,000 to 3,000 seeds they missed repaying on a late pot, in a torn renewal, and on a version that came in a window's last block. Each needs
three or four moves in the right blocks. So `FastPlotsTest` scripts those attacks, and `sim/mutate` runs the script with the rule broken.

These 22 are caught. The model's 23rd, `shrink`, is `r8-greatest`, which the list already had; seed 6036 catches it.

| mutations (`fast-`) | caught by |
|---|---|
| `repay-unheld`, `repay-closed`, `early`, `sign-after`, `drop-closed` | a loss in a random seed: 69, 2665, 198, 1786 and 88. The last two also have scripts. |
| `unrationed`, `lapse` | a live contract's lease is voided in the overworked seed 1275. Only keepers that take time can miss those answers. |
| `claim-must-raise` | a pot that is never judged, in seed 179 |
| `send-late`, `drop-own`, `by-claim-height`, `end-drops` | a lost bond or a voided contract in a script |
| `r3-active`, `repay-late`, `repay-torn`, `drop-repaid`, `again`, `park-again`, `any-active`, `displace`, `cover-at-once`, `judge-open` | a script that sees the forbidden step, and stops before the loss that follows |

The overworked schedules failed twice in the next 36,000 or so seeds, both times because their ration and keepers are scaled down some 300 times. In seed 115155 the verdicts on a crowd of torn opens, at three a block, outlasted
an honest neighbour's patience of 27 blocks; by default that is 10,800 blocks at 1,000 each, so those schedules now skip that check. In seed 108315 cheats that had withheld several renewals of each lease handed them over one by one
during the claims, so each rationed window took several answers, and the keeper fell behind. I had charged an answer in a save as much as one that must be looked up, and now charge a tenth. But the finding stands:
the ration bounds windows, not answers. A real keeper and replica under that attack have not been measured.
After those changes 40,000 more schedules passed, and 25,000 with cheats in each. About one in eleven has an honest fast hand-off.

Both changes to the simulator were then taken back, and the keeper was fixed: see [further answers](further-answers.md).

## The details in 0.7.0

A party keeps to the complete form in these cases:

- The lease is under half a window old and the hop's channel is unclaimed, is within a window of its deadline, or has had a pot go back to its channel.
- The party's version of the lease does not count, or it has signed a higher one.
- The party needs the verdict anyway, as an end does whose contract has settled, or a hub whose other channel is closing too.
- The party has lost a pot's bond in that channel.
- The ledger is at its first edition, or takes no more than 48 items in a transaction.
