/**
 * Works out what each party is owed from the record of a drill, and holds that against the nodes
 * and the ledger. It uses the protocol's data types, and none of the arithmetic that it checks.
 *
 * <p>The audit has its own code for interest, the sums of forwards and portfolios, and what a proxy
 * pays. It takes stakes and prices from its record of requests, and rates, fixings, hand-offs and
 * fees from the blocks. Nodes renew and close leases by themselves, so it has to ask each first end
 * when that happened. It checks that those heights are within a window of what the record allows.
 *
 * <p>Nodes delete contracts and leases 45 lease lengths after they end. A drill that lasts over
 * half that long copies them as it goes, and the audit checks a copy in place of each record whose
 * deletion was due.
 *
 * <h2>What it checks</h2>
 *
 * <ul>
 *   <li>Requests: each has an outcome. One sent after a version was confirmed is confirmed in a
 *       higher version.
 *   <li>Contracts: both ends hold the last confirmed version or a later one. A matured contract has
 *       settled by the fixings. None is open that was not confirmed.
 *   <li>Portfolios: both ends hold the lots and cash of the confirmed trades. Each payment and each
 *       lease's stakes are what some of those trades give at a curve that counted, and the leases
 *       have paid what the state says. A close-out or a settlement pays the value at its curve.
 *   <li>Liveness: each contract that nobody ended is live. The audit updates each forward that was
 *       handed off or had a request fail, and about 10,000 others.
 *   <li>Leases: stakes, rates, each hub's interest and the final split are right to the cent. The
 *       interest may stop early only where a block shows an end's window ending with no pot, or a
 *       late pot.
 *   <li>Proxies: each party on an armed lease has its proxies. A removed one has paid what it
 *       should, and a live one no more than was earned.
 *   <li>Channels: each party's free balance is its deposit plus what its proxies moved, and its
 *       neighbour has signed that.
 *   <li>Accounts: each is its first balance, plus what channels and pots paid, less fees. Only a
 *       cheat loses a bond, and only one for each attempt.
 *   <li>Pots and bonds: a signed version upholds every pot that stands. Each account has exactly
 *       the bonds that its open windows and unjudged pots need.
 *   <li>Cash-out: each account equals its first wealth plus the result of each of its leases,
 *       without relying on any node's events.
 *   <li>Conservation: all the money, by the blocks and by the ledger's own totals, is the money at
 *       genesis.
 * </ul>
 *
 * <p>The network keeps running while it is read, so a party that does not add up is read up to four
 * times. Money that is merely late gets five windows and 30 seconds from the last progress.
 *
 * <p>The audit does not wait for every fast hand-off to be judged. It works out each verdict from
 * the first end's documents, and waits only for pots that must go back. A proxy in a closed channel
 * may still be waiting for such a verdict.
 *
 * <h2>What it lets pass</h2>
 *
 * <ul>
 *   <li>A mark that failed with {@code TOO_OLD} after an outage may have taken effect on an earlier
 *       try, so either result is accepted. No other failed request may.
 *   <li>A freeze may leave out a contract's last version, if that was confirmed to a cheat and the
 *       other end's node went down within 5 s of that.
 *   <li>A verdict may lack a lease's last version, if its first end went down as it signed that.
 *       The end must have been down from three windows after the draft, or from the arm-by of a
 *       first term, and from the claim until the last third of its window. This does not pass if a
 *       cheat made the claim, if the first hub is a cheat or was down over 5 s before the end, if a
 *       hub reported the renewal before the claim, if the end reported it and then ran for a third
 *       of a window and 5 s, or if a confirmed version of the contract named a voided lease. The
 *       drill's log gives the number of such leases.
 *   <li>If a cheat's own stale version stood, its account is not checked. Its node may also write
 *       off a proxy that the channel can no longer pay, or that belongs to an open which never
 *       armed.
 *   <li>A margin step that was never made is counted, and is no violation, since an end or its hubs
 *       may have been down. Until pots are judged, a portfolio's last payment may wait in one.
 *   <li>The audit covers only what a drill sends, which is no deposit, withdrawal or change of
 *       rate. It does follow what hubs withdraw alone.
 * </ul>
 *
 * <h2>Its fields of the report</h2>
 *
 * <ul>
 *   <li>{@code ledger}: blocks and transactions since the drill began, the {@code bytes} of those
 *       transactions and answers, the fullest block, and the longest wait for one.
 *   <li>{@code deadlines.due}: leases that passed a deadline with no renewal or close. Those with
 *       no hand-off by then are {@code missed}, and are violations.
 *   <li>{@code totals.interest_cents}: what all hubs have earned, on live leases too.
 *   <li>{@code totals.handoffs}, {@code channels_closed}: hand-offs that stood, and closed
 *       channels, those of the cash-out included.
 *   <li>{@code totals.frozen}, {@code thawed}: contracts that are frozen although no end cheated,
 *       and those that froze and then took an update.
 *   <li>{@code totals.closed_out}: portfolios whose call was not met in time.
 *   <li>{@code phases[].margin_steps}: for the phase's {@code curve_move}, the portfolios in which
 *       a step was {@code due} by the audit's own sums, and those in which it was {@code done} at
 *       that curve. {@code max_ms} runs from the block in which the curve counts to the end of the
 *       block in which the last step did.
 *   <li>{@code totals.lone_withdrawals}, {@code withdrawn_cents}: how often hubs withdrew alone,
 *       and how much. {@code exit.repaid_s} still runs until the proxies are removed.
 *   <li>{@code totals.channels_reopened}: channels opened since the genesis that the other side has
 *       funded too.
 *   <li>{@code totals.bystanders_channels_closed}: closed channels of no hub that a fault or an act
 *       names.
 *   <li>{@code totals.stubs}: leases whose stakes were repaid before their interest was certain.
 *   <li>{@code disputes.claims}: windows opened by claims and complete hand-offs. Those among
 *       spammers are left out.
 *   <li>{@code disputes.stale_claims}: claims and hand-offs that showed an old state. {@code
 *       stale_won} counts those that stood all the same.
 *   <li>{@code disputes.slowest_answer_blocks}: from a claim to the last answer that raised it.
 *   <li>{@code pots}: how many hand-offs were {@code fast}, how many of their pots were {@code
 *       returned}, and how many were still {@code unjudged} at the end. Also how many pots {@code
 *       paid} their ends, and the {@code pay_blocks} from the last cut-off or verdict until the
 *       last did.
 *   <li>{@code installs.refunded}: leases that locked money, never armed, and gave it back. Those
 *       that still hold it are {@code stuck}.
 *   <li>{@code installs.completed_later}: opens that were confirmed although a node on their path
 *       was down while they were under way.
 *   <li>{@code audit.honest_hub_loss}, {@code honest_trader_loss}: cents by which honest parties
 *       fall short, summed over the violations. One error can show in several.
 *   <li>{@code acts}: for each act, how many things it {@code tried} and how many the ledger took
 *       ({@code taken}). For spam that means queued.
 * </ul>
 *
 * <h2>The exit</h2>
 *
 * <p>The report times the exit from the hub of the first {@code dispute_all}, starting at that act.
 * If neighbours leave a silent hub by themselves before any such act, it starts at the fault that
 * silenced the hub.
 *
 * <ul>
 *   <li>{@code contracts}: armed leases that crossed a disputed channel of that hub, and had not
 *       ended before.
 *   <li>{@code unarmed}: unfinished opens through such a channel that still held another hub's
 *       money. They are refunded, which takes a window.
 *   <li>{@code funded_s}, {@code handoff_blocks}: the time until the last pot is drawn, and the
 *       blocks from the first pot to the last. A pot that must go back does not count.
 *   <li>{@code repaid_s}: the time until every pot is drawn and every other hub has its principal
 *       free, from both kinds of lease. It is absent if that had not happened by the audit.
 *   <li>{@code armed_repaid_s}: the same, for {@code contracts} alone.
 *   <li>{@code repaid_after_death_s}: {@code repaid_s}, but counted from the fault that struck the
 *       hub.
 *   <li>{@code survivors_repaid_s}: if several hubs are disputed, the time until the rest are
 *       repaid.
 *   <li>{@code blocks}: for each block, when it came ({@code at_s}), and how many leases were
 *       {@code funded} in it and {@code repaid} before the next.
 *   <li>{@code unrepaid}: leases on which a hub that was not disputed still lacked its principal at
 *       the audit.
 *   <li>{@code unjudged}, {@code verdicts_s}: how many leases had no verdict in the end or, if all
 *       had one, when the last came.
 *   <li>{@code payers}, {@code payees}: for each process, how many repayments it made or received,
 *       and when half, nine tenths and all of them had been seen.
 *   <li>{@code bonds_locked_cents}: the most that all accounts had in bonds at once.
 *   <li>{@code ledger_bytes_to_fund}, {@code ledger_bytes}: all that the blocks carried until the
 *       last pot, and until the end of the audit.
 *   <li>{@code cpu_ms_per_lease}, {@code disk_bytes_per_lease}: what all processes used until
 *       {@code armed_repaid_s}, other traffic included, as Linux counts it.
 *   <li>{@code extra_cpu_ms_per_lease}, {@code extra_disk_bytes_per_lease}: the same, less what
 *       they would have used at the baseline's rate. It is below 0 if the baseline was busier.
 *   <li>{@code update_p99_ms}, {@code update_p99_before_ms}, {@code update_p99_ratio}: the p99 of
 *       updates until {@code armed_repaid_s}, and in the baseline. It covers ends that no fault has
 *       hit, and counts a failure as 30 s.
 * </ul>
 *
 * <p>The <i>baseline</i> is the phase marked {@code baseline}, or else the 15 s before the hub's
 * death.
 *
 * <p>The drill times repayments in two ways, so that no single figure of a node's can make an exit
 * look quicker. Every 50 ms it asks a hub that is still owed for its summary. It also finds each
 * lease's repayment among the hubs' events, and {@code repaid_s} is never before the last one's
 * block. Refunds are timed by polling each hub's events once a second. {@code armed_repaid_s} goes
 * by those polls too, where they give an earlier time than the summaries.
 */
@NullMarked
package org.keelrow.drill.audit;

import org.jspecify.annotations.NullMarked;
