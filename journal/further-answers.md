# A keeper's further answers wait their turn

**Problem.** The ledger's ration bounds windows, not answers. In simulator seed 108315 cheats handed over withheld renewals one by one during their claims. The keeper sent an answer
for each save, in the order of saving, and the first answer to a new claim waited behind them for a whole window. A live lease was voided. The real keeper had the same order.

| option | result |
|---|---|
| Charge a tenth for such an answer in the simulator | It was done first. The seed passed and the product was unchanged, so it was taken back. |
| At most one answer a window in each block | Not built. It still allows 30 answers for each rationed window. |
| Ignore saves once a window is answered | Not built. A version can be saved just as the window opens, and then it must be shown. |
| First answers at once, and further ones in turn, a batch at a time | Chosen. The seed passes at the original cost, as do all 513 overworked seeds from 100,000 to 160,000. |

The ledger already orders its answers so. As there, CLOSED counts as a first answer, so a window has at most two urgent ones, with their repeats. Further answers go round in turn, not by their window's end,
so that a cheat who keeps some windows busy cannot starve another. The next batch leaves when the ledger has replied to the last, so they slow down exactly when there is a queue.

**Not done.** A node still answers each version that it is handed, after checking its signatures and saving it, and `Sentry` answers each status. The promise rests on the keepers. A real keeper's order
is tested in `WatchTest`, but this attack has not been run at the market's size.

## Claims on contracts

Seed 20191935, one of 200,000, then lost an end its settlement. Cheats claimed 45 contracts in one block, and the slow keeper answered 34 in the window. Claims on contracts had no ration because a stale one
costs a bond. But a proposer does not revoke the version that it builds on, so the last version but one is free to show. They now share the ration from edition 2 on, and the seed passes unchanged.
The price is that 600,000 contracts which are all settled alone take about 600 blocks to claim.

That price showed at once. In 8 of the next 400,000 seeds an honest end claimed 30 to 46 withheld steps together, against a ration of three, and `OPTIONS_END` found them still queued. No ration can both
bound the answers and open every claim at once, and a lost settlement is worse than a longer option. So promise 10 now names that wait. The check still demands that the party has claimed in time,
and lets its claim wait only through blocks that spend their whole ration.

## Repeats

Seed 70012455 lost an end a confirmed version of its contract. The slow keeper had fallen a block behind, so its first answers were due a repeat before they had left. A repeat reads the record again, and the cheats had handed over another renewal by then.
So it was a new answer, it counted as urgent, and it put the keeper further behind. From block 32 to 47 nothing that it sent was of use, and eleven claims on contracts went unanswered. The real keeper had the same order, since its queue merges only equal answers.

| option | result |
|---|---|
| Treat a repeat as a further answer | Not built. A first answer that was lost would wait behind every busy window. |
| Keep each first answer, and repeat those bytes | Not built. A mass exit's answers would fill the keeper's heap. |
| Drop queued answers whose window has ended | Not built. It shortens the queue only after answers have been missed. |
| Repeat only once the ledger has replied to the window's earlier answers | Chosen. It costs a counter for each answer on its way, and the seed passes unchanged. |

## Checks that had been loosened

The overworked schedules had skipped all of `Exits` for one seed, 115155. They then excused only a claim on a channel one of whose parties still waited for the verdict on a torn open, and [now excuse none](verdict-before-channel.md).
Poor hubs had been left out of the trade after the faults, and now may refuse it only while their reserve is short.

I also tried to let `OptionAudit` excuse a move only if its owner had approved it. Seed 111097 showed that this is wrong: trust approves a move with a route too, with no command.
