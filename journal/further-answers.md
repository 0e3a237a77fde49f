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

## Checks that had been loosened

The overworked schedules had skipped all of `Exits` for one seed, 115155. They now excuse only a claim on a channel one of whose parties still waits for the verdict on a torn open, three windows after its arm-by.
Poor hubs had been left out of the trade after the faults, and now may refuse it only while their reserve is short.

I also tried to let `OptionAudit` excuse a move only if its owner had approved it. Seed 111097 showed that this is wrong: trust approves a move with a route too, with no command.
