/**
 * The ledger's rules, queue and lanes, as a pure state machine. Start at {@link
 * org.keelrow.protocol.ledger.Ledger}; docs/reference/ledger-rules.md states the rules.
 *
 * <h2>Finer rules</h2>
 *
 * <p>Anyone can send a copy of a transaction until it expires, but each item is for one state of
 * its object, which never comes back. A claim on a lease or pot whose window is open acts as an
 * answer. A block takes at most 16 transfers from one payer to one payee. The queue keeps the best
 * answer for each open window, which takes at most 210 bytes for a channel, 384 for a contract, and
 * 322 to 687 for a lease.
 *
 * <p>A term with mandates is complete only if its deadline is within the span of each. Such terms
 * rank by deadline and then by number, above all others, which rank by number. So an extension can
 * outrank a later renewal. From edition 4 on, the ledger also keeps the term with the highest
 * number that any claim or answer has given it. If that starts later than the one that stands, and
 * has other rates or interest so far, a hand-off pays by it. Edition 4 overlooks an answer that
 * comes while nothing is shown, if a higher one gets into the block in its place.
 *
 * <p>A fast hand-off's <i>short</i> form leaves out the parties, which the ledger takes from the
 * channels. It is refused unless those make a path. A transaction packs these by the bit, at about
 * 46 bytes each, and a place counts them so.
 *
 * <p>A window that was opened before the hand-off can void the lease, but does not otherwise judge
 * the pot.
 *
 * <p>From edition 4 on, a channel's status names a party that has lost a bond by showing a revoked
 * version of it, so that a node which was off can tell.
 *
 * <p>A sender's hand-offs go by earliest deadline. Every second place in that lane goes to the
 * earliest deadline of any sender, up to four times that sender's share.
 *
 * <p>The ledger packs one sender's waiting hand-offs into full places, and likewise its payouts. So
 * those that were sent one by one waste no place, and share a fee. Other senders' payouts fill up
 * such a place, and each of those senders pays the fee. The queue takes a sender's second release
 * of a lease only if its first is about to expire.
 *
 * <h2>Notices</h2>
 *
 * <p>A {@code ContractNotice} needs an unclaimed contract, and opens a window that no answer ends
 * early. It freezes the contract if the ledger then shows less than the number that it awaits.
 * Otherwise the contract goes on, and later claims show at least that version. A claim takes the
 * place of the notice's window.
 *
 * <p>A notice is an inquiry once that number is shown, and from the start if it awaits 0. To begin
 * as one, it needs no window to be open, and no inquiry to have opened since it fell due. A notice
 * that may freeze takes an inquiry's place, but not that of another such notice.
 *
 * <p>A {@code LeaseNotice} needs a lease that is past its arm-by, with no pot, verdict or open
 * notice. It may also require that the contract is frozen, is settled by a given version or a later
 * one, or is shown to have left the lease. That last takes an inquiry which opened since the notice
 * fell due, and ran to its end. When the notice's window ends, the lease is HANDED_OFF with no
 * further window, provided that the term shown has not run out and the channel holds the lease's
 * total. Otherwise the interest stops, from edition 5 on. Edition 4 lets it run, and takes no
 * notice of that end again that was already due.
 *
 * <p>From edition 5 on, a lease's status keeps the first height at which a notice ended with no
 * pot, or at which a fast hand-off was made that came too late. Any later hand-off pays interest
 * only up to that height. The ledger then takes a notice, even the same one again, only if the
 * channel holds the lease's total and the term shown outlasts the window. So keepers that repeat a
 * notice pay for none that is bound to fail.
 *
 * <h2>Lone withdrawals</h2>
 *
 * <ol>
 *   <li>{@code WithdrawAlone} shows a version, and names all that its sender will then have
 *       withdrawn. It opens a rationed window, which is answered as a claim's is. A channel has one
 *       at a time, and numbers them so that none can be repeated.
 *   <li>The highest version shown stays. A later claim or withdrawal that shows less means that
 *       version.
 *   <li>{@code ProveProxy} names that version and proves a proxy in it, once its lease has a
 *       verdict. Each side's share is added to its <i>proved sum</i>. A proxy counts once under
 *       each version, and a higher version clears the sums.
 *   <li>The window's end pays up to the total, within the sender's free balance and proved sum, and
 *       what the channel holds. Signed withdrawals count towards the same total. A claim on the
 *       channel cancels the withdrawal.
 *   <li>A side whose balance is negative when the channel closes has a <i>debt</i>, which is kept
 *       from its later payouts.
 *   <li>A hand-off that proves its proxy in a closed channel may add what the channel lacks from
 *       its sender's account, up to those debts. The channel then owes the sender that.
 * </ol>
 *
 * <h2>The first editions</h2>
 *
 * <p>Under edition 2 a claim on a channel shortens no wait, there are no stubs or short hand-offs,
 * each place serves one sender, and no node signs a joint version. Edition 1 also differs in these
 * ways:
 *
 * <ul>
 *   <li>It charges only for places, its blocks have no times, and its fixings have no units or
 *       holidays.
 *   <li>It has no fast hand-offs, and takes a complete one from a closed channel only with the
 *       proxy's proof.
 *   <li>It takes 0.4.0's <i>brief</i> hand-off, which leaves out the sender's signature, and whose
 *       window may last 60 blocks.
 * </ul>
 *
 * <p>No edition takes a new hand-off with 0.4.0's <i>merged</i> signatures. Brief and merged ones
 * that a log or queue already holds take effect as before.
 */
@NullMarked
package org.keelrow.protocol.ledger;

import org.jspecify.annotations.NullMarked;
