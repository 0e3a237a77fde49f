/**
 * The contract machine: what the two ends ask, approve and sign. Start at {@link
 * org.keelrow.protocol.party.contract.ContractMachine}.
 *
 * <h2>Joint versions</h2>
 *
 * <p>If its keepers are far away, a node proposes marks in a <i>joint</i> version. It sends that
 * unsigned first, so that both ends save their signatures at the same time, and both hold it a
 * round trip sooner. A joint version revokes only what is below its base, for either end.
 *
 * <h2>Choosing a path</h2>
 *
 * <p>Anyone can publish a low rate, so price decides last. A node prefers paths in this order:
 *
 * <ol>
 *   <li>Each party on the path has itself deposited the stake that it must lock. Taking out
 *       winnings does not undo that. Hubs match no deposit of a stranger's hub, and take a match
 *       back as it comes free if its trader becomes a hub.
 *   <li>The path avoids hubs that have failed for this contract. It also avoids those on which a
 *       lease with this counterparty, or leases with two others, ran out of time in the last hour.
 *       A failure bars no hub outright, because nobody can tell which one was to blame.
 *   <li>The path is cheapest.
 * </ol>
 *
 * <p>A node also pings the hubs that it quotes or chooses, and goes round one that has not answered
 * for 3 s. If there is no way round, it waits for the hub for a window. An open waits for a hub
 * that is only busy, and takes a dearer path, within its price, only on the last of its four tries.
 *
 * <h2>Notices</h2>
 *
 * <p>An end that accepts an open or an approved step leaves a notice too, until its second write
 * shows that version to its keepers. A move that is not signed yet leaves an inquiry, and a notice
 * that hands off its new lease unless the version shown names it.
 *
 * <p>An end signs nothing while a notice that may freeze its contract is open, unless it can answer
 * in the first third of the window. It sends no claim for that, and goes on if the notice lapses.
 *
 * <h2>Waits</h2>
 *
 * <p>docs/reference/waits-and-prices.md has the bounds. A thaw that a node has offered stands for
 * four minutes, and a settlement meanwhile waits until then. After a failed move, the first end
 * counts its 12 minutes from the new lease's arm-by. The other end still gets a minute to close
 * that lease, and four to release its pot.
 *
 * <h2>Published prices</h2>
 *
 * <p>If a forward ends before some of its dates have come, or the publisher has skipped some, it
 * has a second published price, which leaves those dates out. A deal must be within the band of
 * both, and the one that is worse for you is counted and shown. A month that has matured has only
 * the price at which it did, and no band.
 *
 * <h2>Asks</h2>
 *
 * <p>Once a node has shown its owner an ask, it refuses any other with that id on that contract.
 * Trust does not approve an ask again once its owner has withdrawn that approval. A node signs a
 * step only just after it has heard from the other end, and answers that ping only if it can save.
 *
 * <h2>Portfolios</h2>
 *
 * <p>An owner gives an <i>order</i>, and its node completes that into an operation at the latest
 * curve that counts. The other node works the same order out again, and signs nothing else.
 *
 * <p>The first end's node asks for the steps that need no person once they have been due for two
 * blocks, and between curves once nothing has been asked for ten minutes. One that fails is tried
 * again after a pause, which doubles up to ten minutes. If a call is open or the state's curve is a
 * week old and no end is short, it signs the same book at the latest curve, which needs no hub. The
 * other node refuses such an ask if it does not find it due. A waiver is not in the state, so each
 * end notes its curve beside the ids of the trades.
 *
 * <p>{@code Protection} says which steps no limit on room may refuse. A margin step that has failed
 * goes on from the paths that it has tried, and asks its owner once only dearer ones are left.
 */
package org.keelrow.protocol.party.contract;
