/**
 * Who may do what: tokens, their shares and limits, and the audit trail.
 *
 * <p>Tokens other than the operator's are stored only as hashes, and each change to one is saved at
 * the keepers.
 *
 * <p>The operator's token is replaced when its file is deleted at the copy that serves. The new one
 * revokes all earlier ones, and so does the one that {@code restore} writes. A standby that has one
 * of those writes itself another when it serves, and both then work. A token that a standby made as
 * it started counts as earlier too, if the one that it replaced has been revoked by then.
 */
@NullMarked
package org.keelrow.node.api.access;

import org.jspecify.annotations.NullMarked;
