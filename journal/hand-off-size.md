# What a hand-off shows

The choice below was later reversed: see `bare-hand-offs.md`, and `brief-hand-offs.md` for what followed.

**Problem.** When the busiest hub dies, about 400,000 leases must be handed off, and a block holds
300 transactions of 16 KiB. Bytes a hand-off therefore set the time until hubs are repaid.

**Options.** Paths of 2 to 4 hubs, ids as long as in a market of 30,000 traders, 200 senders, all
queued at once. The last two forms are both in the product, and `MassExit` runs them.

| form | bytes | blocks for 400,000 | how we know |
|---|---|---|---|
| signatures, a channel version and the proxy's proof | 997 | 84 | Computed: 423, plus 184 and 390 encoded for a channel of 2,000 proxies. 16 fit a transaction. |
| the lease's signatures only | 423 | 40 | Run. |
| bare: the terms, with signatures to follow | 66 | 6 | Run. |

The channel version adds nothing from an open channel, since both parties signed the lease that
names it. The signed form is held back by the budget for windows and not by its own size: a lease
through three hubs books 468 bytes for its largest answer.

**Choice.** Bare for a batched exit. The signatures still cross the ledger, but after the money has
moved: in one run with all proofs queued at block 6, the last was shown in block 39, the last
verdict came in block 84, and no bond was lost.

**What it costs.**

- 400,000 windows cannot end within six blocks and still be answerable, so a bare hand-off's window
  may last up to three times as long. See `window-budget.md`.
- At one item a transaction, bare takes two places instead of one, so the signed form stays.
- Nothing is signed by the neighbour, so either party of a channel can invent terms and tie up its
  money for that window, for one bond. With signatures it would need a real old lease, and a CLOSED
  answer would end it at once. No principal is at risk, but honest hand-offs from that channel wait.
  We have not built a remedy. One would be to let the neighbour end such a window by a challenge.
- A block of about 67,000 hand-offs took up to 0.75 s to make, against 0.44 s for the signed form,
  and its statuses are 3.4 to 4.0 MB.
