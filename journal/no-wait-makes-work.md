# No wait makes work

**Problem.** A node that had not finished an exit after 20 s reread its waiting leases, wrote them, pinged their channels and proposed from both sides. Its neighbours repeated their proposals,
because an ask for credit passed the queue of repayments and was answered at once. One slow machine received 22,281 messages and needed 2,249. On 115 real machines one hub had done 62% after 110 s.

**Method.** [A patch](alternatives/slow-machine.patch) adds counters, and reproduces one such machine on eight cores: five hubs on a quarter of a core, with 15,379 leases and 2,249 channels.
Apply it, run `keelrow train`, and then `lab/slow-machine scenarios/slow-payer.toml OUT`, with `--keeper-apart` or without. The other seven cores are full during the exit, so the slow node's peers are late too.
The simulator's `SlowExit` charges a party for each message, read and write, and shows that time on its engine's clock.

## The rule

Nothing is repeated, reread or rewritten because of a delay that this node or a working peer is already serving. `Delays` decides that, for repayments, other proposals and leases' rounds.
No message or record is new, so 0.9.0 reads all of it.

| part | why |
|---|---|
| A node says that it is late while any of its parties has had an exit's work since before the last block. | An ask to one trader speaks for its node. |
| A repayment waits while a step of its channel is queued here, while the neighbour is late, or while a neighbour that answers may be in this node's unread mail. | Old mail alone holds nothing, since [any member can keep it old](bugs/sly-3.md). |
| In the thick of an exit nobody is asked for seven blocks, and otherwise for three. | Asks to the slow node fell from 475 to 226. |
| Silence holds it for a third of a window, and an unanswered ask counts as an unanswered ping. | A slow node may take blocks to answer, and an absent one must gain nothing. |
| Nothing holds it for over two windows, or a third of the patience on a short clock. | A cheat can say for ever that it is late. |
| The agenda's visits from before a pot skip a lease that is shelved or repaid. | The agenda cancels nothing, and each visit was a read. |

**Costs.**

- A lost proposal goes again four to eight blocks after it was sent, and not three. If its hub is late, that is up to seven blocks after the hub has caught up.
- A lease's `HANDED_OFF` event could wait for two windows with its repayment, and not for a third of one. [That was undone](bugs/late-excuse.md).
- A node that says it is late slows opens through it, and now says so during exits.
- A neighbour that is absent from the start is collected from after 97 blocks, as before. One that says it is late and then dies is collected from 95 to 99 blocks after its death.
  Before, such a neighbour was taken for absent while it still answered asks. One that said so for ever gained up to two windows, until the same fix.
- **The cliff has moved, and is not gone.** After a window the pots' claims begin to write every lease, and after two the old repeats begin.

## Fewer versions

With the repeats gone, over half of the slow node's channels still took a second version. A proposer sent a channel's first pots after a block that brought it none, or after two blocks.
The slow hub then worked through proposals that were already out of date.

The proposer can know better. `ComingPots` reads up to eight of the channel's other leases, and looks for the party that is being left. If one crosses it, the pots wait, for at most five blocks and only while the ledger has
hand-offs queued. If none does, they go at once. `ExitBench` gave these for each of 40,000 leases.

| a channel goes when | versions | of those, after the last block | removals after the last block | reads |
|---|---|---|---|---|
| A block brings it none, two have passed, or it has 8, as before | 0.30 | 0.070 | 0.38 | 7.45 |
| No more are to come, or it has 8 | 0.26 | 0.033 | 0.31 | 7.76 |
| The same with 12 | 0.23 | 0.034 | 0.38 | 7.80 |
| **The same with 16** | **0.22** | **0.034** | **0.44** | **7.82** |
| The same with 32 | 0.21 | 0.037 | 0.65 | 7.85 |

A version costs about as much as four to eight removals, so 16 leaves no more work for the end than before.

**We took the longer wait out again.** It repaid some leases up to three blocks later than 0.9.0 did, and no gain may come from a weaker promise. Pots now wait two blocks at most, and still go at once if no more are to come.
The figures on this page are with five.

## Each change's gain

Times are to the slow node's last removal, and each figure is one run. Messages are those that it received, and it needs 2,249 of them.
The host's speed varied by a third between runs with equal counts, and the simulator shared the cores during parts of some runs. So the counts say more than the times.

| with the keeper apart | seconds | messages | versions | of the messages, asks |
|---|---|---|---|---|
| 0.9.0, in the trial that found the cliff | 29.5 | | | |
| That trial's three patches | 24.0 | 4,057 | 3,541 | 475 |
| The rule alone | 24.2 | 3,898 | 3,666 | 226 |
| And [a trial that waits for all of a channel's proxies](alternatives/count-the-proxies.patch), or 32 | 17.8 | 2,519 | 2,408 | 107 |
| That with an early start on other pots, and 8, 32 or no limit | 20.8; 18.6; 18.6 | 2,885; 2,542; 2,411 | 2,781; 2,433; 2,340 | 101; 103; 65 |
| **The rule and `ComingPots`** | **17.0, 21.7** | 2,641; 2,692 | 2,637; 2,550 | 0; 137 |
| The same, once a slow node gathers its mail | 17.5 | 2,585 | 2,560 | 20 |

| with the keeper on its core | seconds | messages | versions | of the messages, asks |
|---|---|---|---|---|
| 0.9.0, in the trial that found the cliff | 76.3, over 100 | 22,281 | | 4,455 |
| The rule and `ComingPots` | 33.4 | 3,612 | 3,066 | 525 |
| The same, once a slow node gathers its mail | 34.7 | 3,714 | 3,182 | 488 |
| That with [its own hand-offs first](alternatives/hand-offs-first.patch) | 36.8 | 3,747 | 3,128 | 589 |

The runs of 24.0 and 21.7 s were audited, and were clean. The others stopped before their audits. **The worst run missed 20 s, and with the keeper beside it every run did.**
The node is bound by CPU throughout. In the run of 21.7 s its parties had 1.7 CPU seconds, its compilers 1.4, its sockets 0.9, its API 0.5 and its packets 0.3.

Counting proxies lost because it works only where nearly all of a channel's leases cross the dead hub. Sending hand-offs first gained nothing: with the keeper beside it the node needed over 11 s for them either way.
The last two patches apply on top of the one with the counters, and that for counting proxies only at 473bf1a2.

In the simulator, a hub with 1,600 leases and 41 channels ran at full speed and at a tenth of it. `SlowExitTest` holds the third row to 1.5 times the first. These rows are from before the change for versions.

| | blocks | messages | reads | writes |
|---|---|---|---|---|
| Full speed, before or after | 4 | 198 | 10,474 | 1,019 |
| A tenth, before | 35 | 1,328 | 60,154 | 4,243 |
| A tenth, after | 11 | 274 | 11,269 | 1,122 |
| A twelfth, after | 14 | 424 | 12,064 | 1,176 |

**Messages still grow with the time taken,** as the last row shows. Each waiting node asks every sixth block, and in the simulator each trader is a node.

[The repeat after a crossing](bugs/crossing-1.md) cost these exits nothing. The counters showed no crossing and no repeated proposal in any run above with the rule.

## The same cliff elsewhere

The simulator ran 800 of each through one hub, all begun at once. Each cell is blocks and messages.

| | full speed | a tenth, before | a tenth, after |
|---|---|---|---|
| Closes | 1; 13,772 | 51; 35,909 | 32; 27,693 |
| Closes, at a twentieth | | 165; 52,810 | 73; 31,481 |
| Renewals | 2; 5,606 | 71; 20,914 | 56; 17,071 |
| Opens | 2; 10,782 | not run | 136; 63,202, and only 33 opened |

- **Closes had it.** Both sides of each hop sent the closed lease again and proposed its removal, on a timer. That now waits while the neighbour is known to be late, or this node has old mail.
- **Renewals had a part of it.** A node's spare repeats went even to a hub that had said it was late. The first end now holds them for up to two windows.
- **Rounds still repeat.** A late hub got twice the offers and signatures in closes, and nearly three times in renewals. After 20 s a round waits only for a peer that is 20 s behind, and the slow hub's own old mail does not hold its repeats.
  A longer wait would let one lost message expire an open or a close, so we left that.
- **Opens were not changed.** The crowd was more than the hub could arm in a window, which [is known](late-peers.md#what-is-left). Over half of the messages were the pings that watch a path's hubs, which go in every block for a window.
- **Margin steps were only read.** An ask is sent again after 3, 6, 12 and 30 blocks whatever its peer says. A proposal that is no mark goes every second block once it is 20 s overdue, which is the same cliff.
- **A slow sender still adds versions.** At a tenth of its speed they rose from 95 to 335, since its hand-offs trickle into blocks that are not full. Waiting for those would delay every repayment behind a lease that never gets a pot.

## What failed, and wrong guesses

- We first looked for a claimed channel on a lease's path, and not for the party that is being left, and also required the lease to be armed. Versions rose from 0.30 to 0.46. We did not find which of the two tests was wrong.
- We expected an early start on the pots for which a hub proposes nothing to help. It did not: 18.6 s with it, and 17.8 without.
- We expected a slow hub to need a protocol for replacing a queued proposal. Not sending that proposal did the same with no new message.
- Closes first followed the rule for repayments, asks included, and took 28 and 66 blocks. With 5% of messages delayed, those asks made healthy hubs seem late, and `KnownFailuresTest` opened 1,838 of 2,000 in place of 1,997.
- The simulator's older charge for work makes a turn last many blocks, so a slow hub seemed dead and the rule seemed not to work.
- The trial let any lease rest once it was shelved. One that was woken, and then read by something else before its visit, would have been shelved again and never visited. We found that by reading. A lease now rests only if it has been advanced since.
- Our first trial of sending hand-offs first skipped the hand-offs themselves, and had done under half after 90 s.
