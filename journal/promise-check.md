# The promise check, and what it found

The drill sends marks and settlements, and audits them with the protocol's own documents. Nothing had yet asked, from
outside and under faults, whether the API's words are true: done, failed, pending, numbered without gaps. So a model that
had not written the product wrote `./keelrow check` ([the promises](../docs/internals/promise-check.md)).

## Design

Every result names its version, so the checker needs no search for a legal order. It replays the done requests by
version, and compares every state that anyone was shown. Payments have random amounts, so one that is lost, doubled or
applied after "failed" shifts all later states.

The first version had only kills, pauses, cuts and bad disks, and found one small fault in two runs. Reading the code
with the API's promises in hand suggested where it was too kind. It then gained tries that arrive after their own
repeats, repeats of decisions, hubs that take no new lease, and nodes that work on without their keepers and are then
killed. Each of those broke a promise within a run or two.

## Findings

All are about what a client is told. In no run was a confirmed version lost, did a hub lose, or did a process stop by
itself.

| | seed | what a client saw | cause | fix |
|---|---|---|---|---|
| 1 | 5 | A payment failed with `INSUFFICIENT_FUNDS`, and was then made. | Only success was remembered under a request id, so an earlier try that arrived late ran afresh. | A failure is saved with the id, and is final. |
| 2 | 3 | Asking after an expired request put it to the other end again. | The same. | The same. |
| 3 | 4, 5 | An open stayed pending for ever. | A hub at its `unarmed_cap` declined with `OVERLOADED`. The contract kept that as its failure, and the API turns it into "repeat". | A step that needs approval fails with `NO_CAPACITY`. |
| 4 | 6, 7 | One re-route was put to the other end's owner over thirty times. | The same refusal, on an open contract: each repeat began again. | The same. |
| 5 | 2, 4 | A summary showed a policy and a ledger balance that a restart took back, and height 0 after a start. | It was answered from memory. | It waits for the save. Metrics do not, since they must work without keepers. |
| 6 | 6 | An approval was done, and its repeat failed with `NOT_FOUND`. | Decisions were run again, and the ask had gone. | A decision is remembered like a payment. |
| 7 | 11 | A page held events 499, 501, 502 and 503. Following the cursor skips 500 for good. | A scan of the node's newest writes is no snapshot, and saw the later of two records saved while it ran. | A gap is believed only when a second scan finds it. |

The price of 1 is that a client who wants another go needs a new id. The price of 5 is that a node with no keepers
answers `GetSummary` with `NOT_READY` once it has anything unsaved.

## Runs

Sixty seconds of faults unless stated, on a machine shared with other work, with load averages seen from 75 to 130 on 32 cores. That left room for
only three to nine rounds of faults a run.

| product | seeds | result |
|---|---|---|
| before the fixes | 1 (40 s) | held |
| before the fixes | 2, 3, 4, 5 | findings 1, 2, 3 and 5 |
| with some of them | 6, 7 (20 s), 7 (15 s) | findings 4 and 6 |
| with fixes 1 to 6 | 7 (15 s), 4 | held |
| with fixes 1 to 6 | 11 | finding 7 |
| with all | 5, 11, 14, 15 (50 s), 16 (50 s) | held |

Finding 7 is a race that showed once in all these runs, so seed 11 holding proves little. `JournalTest` forces it.

## Wrong guesses

- Seed 1 first reported five wrong statements. The checker was wrong: it told an account with a zero balance from one
  with no row.
- The first fix for 3 covered only opens. The second left out re-routes, as if none needed approval, but a second end's
  choice of hubs does. The check failed after both.
- Fix 6 would have broken the blotter, which sent every decision under one id. That was found by reading; the check
  does not use the blotter.

## Left as it is

- A far mark that expires unapproved is asked for again by its repeat, because marks have no record of their own.
- A `hand_off` that names a contract, repeated after a re-route, hands off the new lease.
- A request that is refused before its id is recorded, such as one for an unknown contract, is judged afresh each time.

## After the last fixes

Seeds 903, 904 and 907 to 911 held, on machines of 8 cores. Seed 903 had failed once before that: a node could not start
again, because a client had connected to itself on the node's port while it was down. Those machines hand out ephemeral
ports from 16,384, and local networks took theirs from 12,000 to 32,000. They now take them below 16,000.

## After 0.1.0

The API now promises that no repeat acts twice and that `FAILED` is final, so a second model took the check's
exceptions away. Every kind of request is held up and repeated at any age, also after the cash-out, and a repeat must
keep its code. Asks are withdrawn, nodes run twice, and keepers are replaced. That closes the three points under "Left as it is".

| | seed | what a client saw | cause | fix |
|---|---|---|---|---|
| 8 | 2001 | A repeated freeze named another version. | It told what the ledger showed by then. | Its first reply is remembered. |
| 9 | 2002 | A re-route failed with `NOT_READY`, and its repeat went on with it. | The party treats that code as "repeat", and the API did so only for `OVERLOADED`. | Both are pending. |
| 10 | 2004 | `ListContracts` failed for good at three of four traders. | An open that is signed and then withdrawn leaves a version above 0 with no state. The API, the blotter and the positions took that for an open contract. | They ask whether it names a lease. |

Two of the checker's rules were wrong, and were replaced:

- Seed 2001 reported a settlement with no approval. It was asked for after a frozen contract's maturity, at the gain
  that the rules then paid. That case alone is now allowed, by the checker's own model of the payout.
- A contract whose open failed had to be at version 0. It must now have no lease, state or payout, as in finding 10.

Two new scenarios had clean audits: `cheats-in-the-dark` (125 of 125 stale claims answered) and `stop-mid-exit` (199 of
199 deadlines met across two full stops). The first draft of the second stopped because `half_signed` found nothing to
try, so it got a phase of opens through the mute hub.

Runs had 60 to 120 s of faults, on a machine with load averages from 50 to 180.

| product | seeds | result |
|---|---|---|
| before 8 | 2001 | finding 8 |
| before 9 | 2002 | finding 9 |
| before withdrawals were sent | 2003 | held |
| before 10 | 2004 | finding 10 |
| with all three fixes | 2004 (which met the empty version again), 2005, 2006, 2007 | held |
| 62ad513 | 2008 | held |
| 2691dde, run by a model that had written none of the code or the check | 3001, 3002 | held |

Both scenarios were clean again at 2691dde.

## After 0.2.0

A model that had written none of the new code read its changes, and every change to a test or an audit. It found no fault in the product.

**Merged signatures** were read against RFC 8032's formulas and the source of Bouncy Castle 1.83's field. `CraftedSignaturesTest` compares them with affine
arithmetic on `BigInteger`. At 150 rounds, that was 30,160 encodings, 1,800 sums and 316 crafted signatures, with no difference. The plain verifier takes
a neutral R and keys of secret 1 or -1, and so does the merged one. It takes no R with a small-order part and no second encoding, which merging could not carry.
The simulator's cheats now send merged hand-offs, stale and forged, and seeds 41,000,000 to 41,014,999 pass. No cryptographer has read the scheme.

| change to a check | as strict? |
|---|---|
| The simulator excuses a withdrawn ask that came again | **No.** A repeat that came after the withdrawal hid a step signed in between. Only earlier repeats count now, and the mutation `withdrawn-ask-signed` is caught. |
| The drill's audit takes a close that pays past the held term's deadline | The old rule is wrong after a torn renewal. The new one is looser: the drill sees no drafts, so it takes either sum for any late close. |
| `MassExitTest` needs 2 blocks, not 3 | Yes for merged hand-offs. Unmerged ones lost their count of blocks, and keep `WindowBudgetTest`. |
| The simulator's interest audit | Stricter: it takes the most that signed terms pay, where it took the least. |
| Its lists of steps, the two ends' ids, the dates of claims, the cheats' releases and the epochs | Each original was wrong, and the new rule excuses only that case. |

The check ran for 90 s of faults each time, and the drills with `--cores 4`, on eight cores shared with other work.

| product | run | result |
|---|---|---|
| 485fecf | seed 4001 | held |
| 485fecf | `merged-exit-old-disks` | clean; 132 of 132 stale claims answered; 2,344 contracts repaid in 24 s |
| 485fecf | `torn-month-end` | clean; 29 of 29 |
| a6272b1 | seeds 4002, 4003 | held |
| a6272b1 | `month-end-in-the-dark` | clean |
| a6272b1 | `merged-exit-full-stop` | **not clean**: 48 of 1,434 leases missed their deadline, by 11 to 17 blocks. No money or contract was lost. See [the cause](packed-hand-offs.md). |

## After packed hand-offs and pacing

A model that had written none of the code or the tests ran these at f229799, once each, and each alone on a virtual machine of 8 cores.
The first two scenarios are new.

| run | result |
|---|---|
| `one-thread-overload`, with `--cores 4` | **Not clean**: one `STUCK_INSTALL`, at a cheat (below). No other violation, also after the cash-out. 3,066 of 3,066 deadlines met; 470 of 470 stale claims answered. |
| `dispute-flood-in-the-dark` | Clean. 15,969 of 15,969 answered, the slowest in 10 of the window's 15 blocks. |
| `merged-exit-full-stop` | Clean. 1,146 of 1,146 deadlines met; 85 of 85 answered. |
| `claim-flood` | Clean. 64,890 of 64,890 answered, the slowest in 7 blocks. |
| `cheats-in-the-dark` | Clean. 128 of 128 answered. |
| `batched-exit` | Clean, but repaid in 14.35 s, which **misses** the file's 12 s. The exit used 6.3 of the 8 cores, and the driver 0.5. |
| The check, seeds 6001 to 6009, 90 s each | All held. |
| The simulator, seeds 61,000,000 to 61,099,999 | All pass. |

**The violation.** A hub was killed while it added a proxy. Its neighbour held channel version 197, and the hub only 196. The drill then claimed
196 with the neighbour's key, and that stood. The ledger paid the neighbour the proxy's 427,566 cents as free balance, so nobody lost money.
But `ChannelClaims.closed` does not undo an applied version, so that node goes on showing the sum as being recovered. The audit
excuses such a cheat's ledger account, but not its proxies (`PartyCheck.checkStanding`). By reading, an honest party gets there only if
it and its keepers miss a whole window. [The fix](#after-the-write-off) is below.

**The cheats' sweeps.** The old limit on submissions was wrong: in seed 52,046,596 the two cheats made all 20,000. The new one is as strict about
honest parties. In a scratch copy, 5,000 schedules had no submission but a cheat's inside a sweep, and 20,000 others planted after the ninth sweep failed that seed.

**Still unchecked:**

- The check's nodes have one thread, so it never meets signatures checked on spare threads, or several shards. Only large drills do.
- No drill or check sends a forged signature to a running node. The simulator forges to the party, which makes every check itself.
- No drill times the outbox's two blocks, or the pace of statuses and reviews. They show only that deadlines and windows were met.
- No drill or check compares the replicas' states with each other, or reads whether a stale replica or keeper votes. They judge what clients see.
- The drill does not judge a file's `# expect` lines, so a missed one leaves the exit code at 0.

## After the write-off

A node cannot rebuild the version that stood, and it must not answer a claim under its own key. So it now writes such a proxy off once the closed channel
holds and owes nothing (`StaleCloseTest`, which failed first). The audit was wrong to call that money stuck. It now accepts the write-off from a cheat whose channel is empty, and from nobody else.

Another model, which wrote none of it, judged the new audit as strict, and ran these at 8ae5b29, once each:

| run | result |
|---|---|
| `one-thread-overload`, unchanged, three times | All clean. The write-off fired in one. |
| `cheats`, `merged-exit-full-stop` | Clean. |
| The check, seeds 7001 to 7006 | All held. |
| The simulator, seeds 62,000,000 to 62,029,999 | All pass. |

It found that a written-off contract still reported the verdict's share as its payout, and that a pending hand-off could bring a write-off on early.
[Both are mended](write-offs.md).

## After 0.3.0

A model that had written none of the code ran these at b0b0f96, on virtual machines of 8 cores unless stated, and found no fault.
*As one core* means `KEELROW_JAVA_OPTS=-XX:ActiveProcessorCount=1`, which turns on the one-core paths in every process.

| run | result |
|---|---|
| The check, seeds 9001 to 9024, 90 s each | All held. Twelve ran as one core. Two more were pinned to one real core, and got through only one and three rounds of faults. |
| `renewals-in-the-dark` and `opens-through-a-sick-hub`, which are new, also as one core | Clean, with every stale claim answered. |
| Five more new scenarios, not kept: renewals after an outage, two of stale closes, marks through restarts, and a paused hub. All but the last also as one core | Clean. |
| `cheats-in-the-dark`; `one-thread-overload` and `torn-month-end` as one core | Clean. |
| 12 one-core machines at 1,000 updates a second, with ten power cuts. Four hit all machines: one as the book fell due for renewal, and one during a restart | Clean over 622,583 operations, and after the cash-out. |
| The simulator, seeds 65,000,000 to 65,149,999; the keepers' simulator, seeds 0 to 499,999 | All pass. |

**A slow party's turn** was read for safety. It uses the usual `propose`, with a fresh view and a saved version, and its number still rises. So it makes only an ordinary crossing.

**The keepers' simulator** now spares a keeper, and is as strict. Its old form, and one that spares a keeper for 40 entries, each pass 100,000 seeds. Seeds that catch a broken `Writer`:

| error planted | seeds | old | new |
|---|---|---|---|
| One keeper is a quorum | 30,000 | 12,062 | 12,123 |
| A vote of an earlier round counts | 30,000 | 2,900 | 2,939 |
| A keeper that is catching up votes | 30,000 | 1,650 | 1,713 |
| A new view starts no round | 30,000 | 29 | 24 |
| `furthestSent` never rises | 600,000 | 24 | 17 |
| `Sent` is never sent | 30,000 | 0 | 0 |
| A tick does not end the sparing, which `SparingTest` asserts | 30,000 | | 0 |

**Holding opens has a price.** With a hub paused for 3 s in every 5, all opens were confirmed, with a p50 of 2.3 s against 0.3.0's 1.5 s, in one run each.
In `opens-through-a-sick-hub`, most of the first phase's 20,172 opens still expire: 14,337, against 16,246 on the same machine.

**Not shown by these runs:**

- No stale version stood against an honest party, so the payouts shown after one rest on `StaleCloseTest`.
- The power cuts tore the caches' logs within a record. A gap between two log files was not seen, and rests on `RocksCacheTest`.
- The check sends no `age_ms` and the drill always does. Neither sends a stream's mark without it, or repeats one from a later run of a client.
- No run filled a request filter, which takes a million ids. Restarts rebuilt it.
- The audit judges deadlines and money, and not the pace of renewals or opens.

## Promises 8 to 10, rows that never change, and damaged disks

For 0.5.0 a model that had written none of that release's code extended the check. The old one still held on seed 101, but it could not have seen a stale ask signed,
trust past its limit, a price rise, a row whose time moved, or a correction that counted too early. It posted each date once, and no channel of its had enough leases for a fast hand-off.

The judge now has its own model of which values count, fed by the heights in the publisher's results. The ledger lists only each date's last revision,
so those results are the only record that a client has of the earlier ones. That is how it found the one fault below.

A flipped bit may lie unread, and the documents assume one bad disk at a time. Emptying that disk before the next round would have cost a recovery each time, so the group's next bad disk is
the same one. Only bytes that are not zero are flipped, since most of a keeper's log is zeros that nothing reads.

All runs were on a shared machine of 32 cores with a load average of 60 to 150, mostly two at a time. That left room for four to sixteen rounds of faults a run.

| product and check | seeds (seconds) | result |
|---|---|---|
| The old check | 101 (60) | held |
| The new checks and faults | 102, 103 (60) | Held, but the clients withdrew most of the opens that were meant to crowd one channel. |
| With 70 leases opened before the faults | 104 (35), 105, 106 (60), 107 (150) | Held. Seed 104, thinned, is the tests' record. Fast hand-offs were seen only in 106 and 107, so the channel is now closed after arm-by. |
| The same | 108 (150) | **Broken, by the judge's error** (below). |
| With that mended | 109 (100) | held, with 71 fast hand-offs |
| The same | 110 (100) | **Broken, by a fault of the product** (below). |
| With the fix | 110, 111 (100), 112, 113 (60) | Held. In 112 and 113 all three keepers had old or empty disks. |
| The same, with later changes to the exit and the books | 114, 115 (150), 116, 117 (60) | held |

**Seed 110.** A fixing was in block 285, and its result said 346. All keepers were emptied while it was on its way, and the node gave the height at which it noticed the fixing after its restart.
That block decides when the value counts, so a publisher could not tell whether it had been in time. The result now names the block. Timing is real, so the second run of 110 proves little; `MaturityTest` forces the case.

**Seed 108.** An approval was done after its owner had confirmed a later unwind. It was a second approval, under a new id, of an ask that had been approved and signed two seconds before, and changed nothing.
The judge now holds an ask's first approval to that rule. The same record then holds, and the planted error is still caught.

**Not shown by these runs:**

- No node is killed at the moment that all its keepers lose their disks. Its own disk can be a quarter of a second behind what it confirmed, and the documents do not promise that much.
- A flipped bit that nothing read before its disk was next emptied tested nothing, and the runs do not count those.
- Nobody challenges a fast hand-off's pot, and the check judges no time to repayment.

## After the last fixes for 0.5.0

A model that had written none of the release's code ran the check at bf11f74, once for each seed and with 150 s of faults. The runs went two at a time on each of two virtual machines of 8 cores.

| seeds | rounds of faults | result |
|---|---|---|
| 201, 202, 203, 204 | 13, 10, 8, 9 | All 19 promises held in each. |
| 205, 206, 207, 208 | 10, 9, 11, 11 | All 19 promises held in each. |

It also read the last three changes, and ran nothing for them. It found no way for a party to lose money while its keepers answer.

- **The simulator's reply audit (bf11f74)** is looser in one case, where the old rule was wrong. That is a settled version whose lease had closed, or whose pot had paid, at exactly its gain when the claim came.
  Any other stale freeze is judged as before, and the audit of payouts is unchanged. An answer that is missed on such a paid contract no longer fails this audit.
- **The ration on claims on contracts (c8b611c)** delays claims and never answers, and such a claim has no deadline. In a flood the other end's option on an unanswered signature lasts longer,
  and pots are judged later, since they share the ration. A ledger at edition 1 does not ration these claims.
- **A party that a closed channel's proxy pays nothing (3292c36)** no longer sends the payout. Its neighbour sends its own, which has no deadline. There is one exception.
  A neighbour that missed a whole window, with its keepers, may hold a later version than the one that stood, and then cannot prove the proxy. The other party used to send the payout for it
  a window later. If that party gets nothing, nobody does now, and the neighbour's share stays in the closed channel.

The check sends no stale claims and does not fill the ration, so these runs say little about those three changes.

**The wait for the ration in promise 10 (09b1c9f)** came after those runs, and was only read. Its check is looser than the old one, as the promise now is, and is close to as strict as the new wording allows.
A party that has not decided to claim by the old time still fails, and so does a claim that misses a block with ration to spare. While blocks spend their ration, it does not see
whether the claim was really sent, and it sets no limit on the wait.

The party that gets nothing now sends that payout once, as it books its loss.

Seeds 211, 212 and 216 to 219 then ran once each at d2f8060, which has that change and the last fix to withdrawn approvals. All held.

## Issuers, funding, changing replicas and joint versions

A model that had written none of the code recorded JSON clients on real processes, and judged the record with a separate program. There were five hosts,
five replicas and two standbys. The runs overlapped on nine cores or fewer, so they say little about time.

| seed | faults | requests | result |
|---|---|---|---|
| 7301, at ca9e1930 | 12: a lost host with `replan`, replicas removed and admitted, crashes with no quorum, takeovers | 8,455 | The rule that adds up an account's events failed, since it left out issues and redemptions. With those, the same record holds. |
| 7302, at ca9e1930 | An end away for about 14 days of the ledger's clock, and two takeovers | 267 | All held. The 12 idle leases went on, and the 3 frozen contracts thawed. |
| 7304, at f451295c | 13, with keepers 12 ms away. Of 234 sampled versions, 184 were joint. | 10,710 | No money or mark was lost. Two rules of timeliness failed, as below. An earlier start of this seed ended in a bug of the checker's. |

In 7304 a hubs' node hung, while both traders' nodes crashed twice and were down when six of their leases reached their deadlines. Those leases had no verdict 124 blocks
or more later, and were closed or renewed when the hubs woke. A withdrawal that was asked for just before the first crash failed with `EXPIRED`, and not until the hubs were back.
Both rules take for granted that the party's own node runs. The next section says what became of them.

## Before the release of 0.7.0

Another model, which had written none of the code or the checker, listed the manual's promises again. It added partitions between a node's copies, lost sites,
members that join under load and have no address, restores from a backup, and tokens that are revoked beside every fault. A block took 0.3 s and a window 24 blocks.
Each run kept four or five cores busy, so none says much about time. A run *holds* if every rule does, and all the money is accounted for to the cent.

| seed, commit | faults | requests | result |
|---|---|---|---|
| 8400, 5fc99365 | 17: switchovers, also with a crash, and paused copies that wake to queries and transfers | 6,580 | Held. |
| 8401, 5fc99365 | 7, and then the script asked for a keeper that did not exist | 6,791 | **Failed** for that, and on `funding` and `transfers`. |
| 8402, 5fc99365 | 11: partitions of a node and its standby, with flapping links and keepers split in half | 4,625 | Held. |
| 8403, 76177b4e | 10, in which power cuts dropped 8.5 MB that was not synced | 6,122 | **Failed** on `stale`. |
| 8404, babf0465 | A site of three lost, with six keepers and `replan`, and a hubs' node away twice | 10,101 | **Failed** on `issuers`, and the sums that follow from it. |
| 7304 again, babf0465 | 10, with the checker unchanged | 8,574 | **Failed** on `deadline` again. The withdrawals got their outcomes in time. |
| 8401, babf0465 | 12: three joins through crashes, four kinds of restore, and a frozen relay | 9,750 | Held. |
| 8405, e92e7853 | Old states are claimed after a power cut, and only two keepers of each node are back. | | Held. |
| 8406, e92e7853 | The same claims, while one keeper has the saves and none is current | | The money held. **Failed** on `no-crash`. |
| 8410, e92e7853 | 3 sites lost in turn, each followed by a third keeper | 4,243 | Held. |
| 8409, 7799ee47 | 14: takeovers, switchovers and emptied history, with power cuts that dropped 8.6 MB | 10,363 | Held. |
| 8407, 7799ee47 | 7: two of six keepers lost with the node, and a list shortened through a crash | 6,115 | **Failed** on `interest`. |
| 8408, 7799ee47 | 14: partitions and bad disks, with 200 leases to a channel | 9,021 | **Failed** on `interest`. |
| 8406 again, 7799ee47, and 8412, 1c087e15 | Old states, as above and with one keeper lost | | Held. |
| 8411, 1c087e15 | 8: new identities, twins, half of the keepers paused, and keepers that drop a node | 5,716 | Held. |

Each failure was traced to a rule that demanded something else than the manual promises. A second model read the replacements. The same records hold under them, but for
the script's error in the first 8401, and the miscounted kill in 8406.

| rule | what was wrong | the new rule |
|---|---|---|
| `deadline` | It gave an end one window past a lease's deadline, even if the end was down. The hubs may have extended that lease, so a waking end [asks them first](../docs/protocol.md#mandates). | **Looser in that case.** An end that had not run for the two windows before the deadline must first run for two, or four after a long absence. Hubs get no such time. |
| `stale` | A top-up was shown, and a hand-off then made it [dearer](../docs/reference/waits-and-prices.md#what-a-step-can-cost). The rule knew only changes of state. | **Looser in that case.** The report counts what either old rule would refuse. |
| `issuers` | Three orders got a second signature after the first had lapsed. | Two signatures must act if they come within six days, and otherwise must not. |
| `interest` | A first end woke and completed a renewal, which the hubs' extension of the term before then outranked. The sums paid were right, but the rule took each term to follow the last. | Such a term must equal the earlier one, and have the later deadline. |
| `funding` | It held a hub that was back to its neighbour's first deposit, though a second had come meanwhile. | It counts the deposits until the hub saw the channel. |
| `transfers` | No run had had a sponsorship. | That must be one transfer at both ends. |
| `no-crash` | The supervisor saw the checker's own kill before it saw the config gone. | Unchanged. The checker notes that kill. |
| `history` | It demanded a witness of a standby that had never served. | It demands one of each copy that has served. |

Two earlier changes to the rules had been looser than the originals. `channels` let a hub take back any part of a match, and now demands the policy's amount to the cent. Seeds
8402 and 8403 also ran with that policy off, under the original bound. `back-by` had lost its bound on the sum that is shown as withdrawn, and has it again.

Errors were planted in the records to test the checker. The first exact rule for matches missed a cent in one of them, because it also took the channel's balance after the withdrawal as a ground
for it. With that mended, each of the 64 kinds that were tried is caught in a record that has a place for it.

The product and its manual had four small faults, none of which moved money:

- The recipe for recomputing interest had the same gap as the rule `interest`, and is mended.
- The asker of that dearer top-up was told only that the contract had changed, and could see no change. The message now names the cost too.
- A newcomer's node warned of lost keepers eight times a second until it was sponsored. It now warns only of one that had answered.
- Repeats that allowed 30 ms stayed `PENDING` for over four minutes after their requests were done, since each answer waits for the keepers. That is what keeps a fenced copy
  silent, so it stays, and the programmer's guide now says so. It fits the late withdrawal in the first 7304, which now gets a longer wait under the same rule.

### After the last fixes

These ran once each at 22c5cc50, two at a time on nine cores. No rule changed after they began, and **all held**. The two looser rules excused 0 cases.

| seed | faults | requests |
|---|---|---|
| 8420 | 7: joins through crashes, and restores | 8,900 |
| 8421 | 8: lost hosts with `replan`, removed replicas, a takeover and a paused copy, with keepers 12 ms away | 6,337 |
| 8422 | 9: partitions, takeovers and a switchover | 4,238 |
| 8423 | 5: power cuts with old and empty disks, and the funding policy off | 4,573 |
| 8424 | 4 sites lost in turn, with six keepers | 6,475 |
| 8425, 8426 | Old states are claimed after a sudden stop, and while only one keeper has the saves. | |

No run in this section had a lying keeper, a full ledger, a mass exit of full size or damaged files. None checked trading tokens' limits, the Java client, funding marks and caps,
or a change of an issuer's signers. Peers were honest but for old states, so promise 11 was not tried. Members had no address, but no router stood before them, and only seed 8401
demanded that they reach each other while a relay was frozen.
