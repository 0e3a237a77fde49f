# A review of the fast exit

A model that had written none of it read the ledger's rules, the party and the watchtower against [the design](fast-hand-offs.md).
It found no way to lose principal or a bond. It found five ways to keep an honest party waiting for its money and one wrong answer, and each test below failed before its fix.

## Findings

**A claim on a pot took a bond.** The bond could never be lost, but it had to be there. A trader with only its fee reserve has three, so 30 parked pots would hold its deposit for ten windows, and 1,000 for five hours.

| option | result |
|---|---|
| A larger reserve | No size is enough, since the cheat chooses the number of pots. |
| No bond for a claim by the channel's other party | It cures this, but leaves the rule that a hub needs a spare bond to go fast. |
| **No bond for any claim on a pot** | Chosen. A pot is claimed once, only from its path, and within the ration, so the bond bounded nothing. The spare bond and its pacing are gone. |

**A parked deposit sent a hub to its other hop.** Finding the dead hub's channel empty, a hub at once drew on its live neighbour's. Its own principal then lay in the closed channel, behind a rationed claim and a payout for each lease.
So $5 for each large channel turned six blocks into 390 or more. With over 48 leases there, it now waits up to three windows for the pots to come back. With fewer, the other hop is as quick.

**A hub between two closing channels went fast.** It needs every verdict, so it waited for the ration. It now uses the complete form, like others who need the verdict anyway.
The price is that a live hub which all its neighbours leave sends larger hand-offs beside theirs.

**An end that was away could miss a lease that backs nothing.** To save reads, a lease with an unjudged pot does not look at its contract. If the second end was down from before arm-by until after the hand-off, it never noticed
that no version named the lease. Its stake waited for the fallback, which is twelve hours, where promise 10 says twelve windows. The contract now starts that wait itself.

These four are in `HinderedExitTest`.

**Each pot's release took a place of its own.** Ends release pots as contracts settle, one at a time, and a block has 300 places. For 390,000 pots that is up to 43 minutes of a full ledger.
Holding releases in the party until the next block would delay each, and pack only one block's worth. So the ledger packs a sender's waiting payouts, as it does hand-offs (`PayoutsTest`).
With that, and with the drill closing channels from the hubs' side, a whole run took 0.45 transactions for each pot, where it had taken 1.03. The runs had 39,000 and 15,600 pots.

**A handed-off contract still asked for consent.** The same saving of reads left a hub's higher price on show until the verdict. A lease whose renewal is due or declined now tells its contract (`HubPriceTest`).

## What held

- A status that is not saved is safe across a restart, because a node fences its old self before it follows the ledger, and a view is fresh only by a quorum's word.
- A fast hand-off from half a window after the open is safe. Nobody joins later, and a claim's window still ends after arm-by.
- `StrainedExitTest` mixes an exit of 70 leases with crashes, renewals, settlements, small blocks, parking and challenges. 300 seeds passed. All 24 that the suite runs fail if a lease that is read again lacks its unwritten pot.
- Each of the model's 23 mutations was run and caught: 16 by a script, and 7 by a random seed below 3,000. `fast-end-drops` had come to survive, since a repaid lease is no longer written and its broken record never reached the keepers. It now forces that write.
- The suite's test of old hand-offs made them with today's code, and `UpgradeCheck` is run only by hand. `HandOffsInFlightTest` now reads a log and an image that 0.4.0 wrote, and gets the same blocks.

## Two drills for eight

A full-size book takes three minutes to open, so `exit-under-attack.toml` has the renewals, the parked deposits, the challenger, the lost leader and keeper, and the second hub.
`exit-to-the-end.toml` is timed from the death with no word, and followed to the last verdict and a cash-out. Its traders leave a minute later, so that the ledger's bytes include the payouts from their channels.
The old drill of renewals let them fall due 100 s after the book began to open, which at full size is before it has.

Each ran once at a tenth of full size, on a busy machine and six to eight cores, with a clean audit:

| | under attack | to the end |
|---|---|---|
| Leases of the dead hub | 39,000 | 39,000 |
| Fast hand-offs; pots that went back | 30,452; the 140 invented | 39,000; none |
| Challenges taken; slowest answer | 28,254; 3 blocks | |
| Repaid after the death | 147 s, the second dead hub included | 33 s, of which 20 are the wait |
| Last verdict | 142 s | 207 s |
| Most in bonds | $195,735 | $201,375 |
| The ledger's bytes until funded, and in all | 25 MB, 50 MB | 2.3 MB, 45 MB |
