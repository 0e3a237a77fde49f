# A keeper could read a signature that was not saved

This covers design-1.

## How it showed

Alice proposes the unchanged state as version 63. Bob accepts, but his write reaches only one keeper before he restarts, and that keeper hides it. Alice
pays Bob $5,000 in version 3. She then has version 63 shown to the ledger, and the payment is gone.

A party that signs last held a complete version at once, and wrote it in the part of the record that keepers read. Mail waited for the save, but the write
itself was a way out for the signature. The same was true of the acceptor of a channel version, and of a lease's first end for terms and for CLOSED.

The simulator missed it for two reasons. Its lying keeper lied only about the log, and never talked to the cheats. And its audit took every version
with a party's signature for one that the party had agreed to, so the attack would have passed. It now leaves out signatures that were never saved.

With keepers that inform the cheats (`Informers`), 9 of the first 600 schedules with faults and cheats lost money: five a contract's payout, three a
bond and one a channel's balance.

## The fix

`Defended` is the base of all three records, and every signature on a version is made through it. If a version becomes complete while the party's last
signature is not saved, the record is written with the earlier answer in front and all the rest sealed. A second write shows the version, and only then
does it count. A restart reads from the record whether that write is still owed.

| choice | why |
|---|---|
| The rule asks whether the signature is saved, and not who signed last. | We first took proposers to be safe, as the design's model does. But a cheat can guess a proposal and accept it before it has left. `LyingKeeperTest` does so. |
| The earlier answer is put before an ordinary record. | No record's own layout changes, so old ones read as they did. The cipher and the keepers needed no change. |
| Marks that set no payout get no second write. They are shown whenever the record is next written. | A later write for each would add a third to the writes of a fixing. |
| A kind of contract must say that its marks set no payout. | In `forward.1` they can, and a jar's rules were never told that it matters. |
| Marks that overtake any proposal do get the second write. | The design asks that only if the proposal pays differently. But an overtaken mark can be reported as failed too, and must not then stand. It costs a write when marks cross, and no mark waits for it. |
| A read waits for the second write. | Showing the earlier version would let a payee's read miss a payment that was already `DONE` at the payer. |
| Replies and events wait for a version's number, and not for a batch. | The batch of the second write is not known beforehand. And in a stream of payments the newest version may never count, so nothing may wait for that one. |

The only other signatures that keepers can read are the removals beside a lease's CLOSED. Those are the neighbours'. The check `SAVED_BEFORE_SHOWN` looks
at the version in every write of every schedule.

The 10,000 seeds from 120,000,000 pass.

## What it costs

These are the counts of `LeaseWorkTest`, for all five parties of one lease through three hubs. A save takes one round trip there, and a message half of one.

| step | saves | writes | bytes | round trips to the reply |
|---|---|---|---|---|
| Mark | 3 → 3 | 3 → 3 | 934 → 1,117 | 4 → 4 |
| Payment | 6 → 7 | 9 → 10 | 1,701 → 2,141 | 7 → 7 |
| Open | 25 → 31 | 45 → 51 | 11,551 → 14,302 | 22 → 24 |
| Renewal | 29 → 36 | 47 → 54 | 16,304 → 20,160 | |
| Settlement and close | 30 → 36 | 48 → 60 | 18,418 → 24,105 | 8 → 8 |

Under load, many leases share a channel's second write. Nothing was timed on real processes.

The cost in promises is that a payer's `DONE` no longer shows that the payee's keepers defend the payment. If the payee's node dies between its two writes,
the earlier version can stand, but that node has told nobody of the later one. The drill's audit relied on the old promise, and now excuses just that case.
At first any later outage excused it, which would have hidden keepers that fail to defend an open, a move or a settlement.

## Mutations

| mutation | check that fails | first seed found, or test |
|---|---|---|
| `r1-show-contract` | `END_PAID` | 107 |
| `r1-show-channel` | `NO_BOND_LOST` | 207 |
| `r1-show-lease` | `SIGNS_ONCE`: the first end refunds a lease that it has armed | 417 |
| `r1-show-closed` | `SAVED_BEFORE_SHOWN` | 18 |
| `r1-claim-shown` | `NO_BOND_LOST` | 176 |
| `r3-unshown` | `CHANNEL_PAYS` | 6739 |
| `r1-show-proposal`, `r3-unshown-restart`, `r3-unshown-overtakes` | | `LyingKeeperTest` |

`r1-keeper-unsaved` is gone. It had a keeper answer from a write that was not saved, which is now harmless, and honest keepers do it in four schedules of seven.

## A test of credits that failed

After the fix, `CreditsTest` saw 370 of 3,090 opens repeat their offers under overload. We guessed that the longer rounds were to blame. But the code before
the fix also did so on three of ten other seeds, and the fix on three of ten too. The cause was that a grant could double before the work of the last one
had arrived.

| change | seeds of 20 with repeats | opens a block, in a burst of 300 | and under overload |
|---|---|---|---|
| None, on ten seeds | 3 of 10 | 163 | 178 |
| Aim for a wait of a 16th of a block, not a 12th | 10 | 161 | 173 |
| A 20th | 6 | 157 | 169 |
| Grow by a half at most, which we kept | 0 | 152 | 177 |
