# Ends that sleep

Every renewal needed both ends, so a weekend offline handed off all of a member's leases. If both ends were off, a hub then closed one's channel after
33 to 42 hours, to collect its principal (trader-2). Under edition 3 an end signs [a mandate](../docs/desk.md#switching-off), and the hubs extend by that.

| option | why it lost |
|---|---|
| A plain term of 16 days | Hubs would give up their 48 hours. |
| A renewal key at the keepers | It is one more secret, on a stranger's machine. |
| One mandate that both ends sign | They would have to be awake together. |
| Ranking terms by number, and then by deadline | A withheld number undoes a later deadline on which someone has repaid. The model loses principal in 11 steps. |

The design came with an exhaustive model of one honest party against everyone else.

## Where the code differs from the design

| design | code | why |
|---|---|---|
| An old term ranks as a mandate that ends at its deadline. | Every mandated term outranks every old one, and a mandate also names its *earliest* deadline, which is at least all that the end has signed. | A rank stays one number that keepers compare without knowing the edition, and old blocks replay by their numbers. For an honest signer the order is the same. The model passes with this for each end and a last hub, and the last end loses its stake without the earliest deadline. |
| The first end sends its mandate, and the first hub leads every extension. | A first end that is awake leads the old round, and signs its mandate last. The first hub leads two hours later, and only with the mandate that it holds. | Prices, consent and torn renewals keep their code, and no hub stores a first end's mandate. Both are moves that the model already allows. |
| Hubs sign both mandates. | Hubs sign the price and the deadline, and the spans travel with the ends' signatures. | A first end that is short can shorten its mandate with no new round, and a lease's status is no larger. |
| Leases convert a window after the switch. | They convert at once. | The largest mandated term is smaller than the room that windows already book for CLOSED (`AnswerSizesTest`). |
| A first end that is short signs what it can pay for. | Each lease takes only its share, by size, of what is free. | Otherwise the first leases to convert would take it all, and the rest could not pay for one more day. |

We added three bounds. An extension must gain a window, since each leaves events at every party. A hub extends for at most 17 days from a term's start,
since two cheating ends could otherwise leave it a lease that earns no cent for ever. And a hub signs no extension that would outrank a dearer renewal
that it has signed. Our first version of that went by numbers, which a first end could defeat by withholding a high one. A false alarm of the
simulator's audit showed us that numbers no longer rise with rank.

`StepCost` counted 24 minutes of interest for a lease that backs nothing. If both ends switch off in that moment it now runs for 17 days, so that is
what it counts. That adds 14% to the interest shown for an open of 120 days.

## Cost

With three hubs, from `LeaseWorkTest` just before and after this change:

| | without mandates | with them |
|---|---|---|
| An open | 51 writes, under 14,400 bytes | 51 writes, 14,460 bytes, and the same signatures and round trips |
| A renewal | 17 writes of the lease, under 20,300 bytes | 16 writes, 19,833 bytes |
| A close | under 24,200 bytes | 24,349 bytes |

A fast hand-off shows no term, so it is unchanged. The second end's daily mandate costs a signature, a check and two writes.

## Waking on a busy machine

We expected waking to be cheap. With 1,000 leases of 300 traders, a day of 16 s, and the whole network on three cores, all 1,000 were handed off within
30 s of the traders' return. Each lease asked for its term, renewed its mandate and repeated both after 3, 6 and 12 blocks. Then each first hub, seeing no
renewal, began an extension that outranked the one under way. Under 100 rounds in 2,000 offers completed.

Now a waking end spreads its questions over half a window, and its renewals over the third and fourth. A hub leaves the renewal to a first end that it
has just heard from, until that renewal would count as failed. The same run then woke with no hand-off. It still collapsed once 200 updates and 20 opens
and closes a second were added to its 65 renewals, since the cores were full. On such a short clock a renewal has no time to wait for credit, so its repeats are not paced.

On nine cores the whole drill passes. All traders are off for 14 days, 17,120 terms complete in that phase, and no lease is handed off or channel
closed. Afterwards all 3,980 updates, 199 opens and 177 closes are confirmed, on 5.4 cores. That is one run.

## Mutations

| mutation | check that fails | test or first seed found |
|---|---|---|
| `mandate-past-last`, `mandate-forget-by-term`, `mandate-forget-by-held` | `CHANNEL_PAYS` | `MandatePlotsTest` |
| `mandate-by-number`, `mandate-before-earliest`, `mandate-repay-by-mandate` | `END_PAID` | `MandatePlotsTest` |
| `mandate-no-reserve`, `mandate-pay-ahead` | the test's own | `SleepTest` |
| `mandate-undercut`, `mandate-extend-after` | the test's own | `TornRenewalsTest` |
| `mandate-repay-torn` | the test's own | `FastPlotsTest` |

Most are scripted, because an attack on a mandate takes 17 days and a schedule lasts at most nine. In random schedules, traders sleep in three of
eleven stormy seeds, and cheats combine any price that they have seen with any deadline.

## The details in 0.7.0

Each lease takes for its interest reserve at most its share, by size, of what is free in the channel. `MANDATE_SHORT` comes only if the mandate is
over a day short, and after a deposit the next renewal makes it whole. A hub that misses a deadline, and gets no late extension, must still close a
channel to hand off.
