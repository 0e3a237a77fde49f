/**
 * Runs parties: routes what arrives, chooses who works next, and holds every effect until its
 * writes are saved. It has no threads, I/O or clock, so a node and the simulator run the same code.
 *
 * <h2>The order of work</h2>
 *
 * <p>Answers to claims come first, and are made from the saved records before any party sees the
 * block. Commands and mail are due when they arrive. The <i>backlog</i> is the work that blocks
 * bring or make due, and updates that are marked {@code bulk}. It gets all spare time, and a third
 * of the time under any load, or four fifths while repayments are late. Turns are short, so one
 * busy party cannot hold up the others.
 *
 * <p><i>Early</i> mail does not wait for a save, unless saves have stalled. It is an open's ask and
 * grant and its hubs' offers, which are unsigned, and signatures that an earlier write stands for.
 *
 * <h2>Credit and admission</h2>
 *
 * <p>A node begins a <i>round</i>, such as an open or a renewal, once each party on its path has
 * granted room for it, which is called <i>credit</i>. Rounds that protect money go first, and those
 * that end with a close have credit of their own. Credit is never saved, and no money depends on
 * it. A client's open, update, settlement or re-route begins anyway after 20 s in which none for
 * that peer's node has been done.
 *
 * <p>A node says that it is <i>late</i> if its mail about channels and leases has waited for over a
 * second, or if a party has had a mass exit's work since before the last block. Nodes whose rounds
 * through it are slow then begin fewer, down to one at a time. What may still lie unread is not
 * sent again: for 20 s if the peer is silent, or four minutes for marks, and for as long as a late
 * peer is still reading older mail about channels and leases. A repayment waits for up to two
 * windows while its peer is late.
 *
 * <p>A node refuses the excess once its parties' queues for one other node have together grown in
 * five separate seconds and hold ten seconds of work. A party with no more than an equal share of
 * that is not refused. The queue then holds two seconds of work until nothing has been refused for
 * 3 s. A command's wait counts against its ask's lifetime. A protective command waits in order with
 * the rest, and is never refused. While margin steps are too slow for their calls, {@link
 * org.keelrow.protocol.engine.Displacement} refuses marks.
 */
@NullMarked
package org.keelrow.protocol.engine;

import org.jspecify.annotations.NullMarked;
