/**
 * Runs parties on real threads, sockets and disks. {@link org.keelrow.node.Node} wires the parts,
 * and {@link org.keelrow.node.Host} is what the client API sees of them.
 *
 * <h2>A start</h2>
 *
 * <p>Every start is the same, whether the disk is current, old or empty. The node stands by while
 * another copy serves. It then has its keepers shut out any older copy, and fetches what its disk
 * lacks, answering disputes meanwhile from what that disk holds. It takes a snapshot from the
 * ledger, each party reads its records, and it accepts commands and mail.
 *
 * <p>A node lets in only identities that the ledger lists for some party, and takes a party's mail
 * only from that party's identity.
 *
 * <h2>A takeover</h2>
 *
 * <p>Both copies of a node boot as standbys, and if both start at once the lower epoch stays one.
 * The times in docs/reference/timings.md decide only when to act. The keepers let one copy save,
 * and no signature leaves unsaved, so a wrong guess costs a takeover and no money. Other nodes keep
 * a connection to each copy, and repeat their recent mail to the one that begins to serve. A
 * standby learns of changes to tokens only when it takes over.
 */
@NullMarked
package org.keelrow.node;

import org.jspecify.annotations.NullMarked;
