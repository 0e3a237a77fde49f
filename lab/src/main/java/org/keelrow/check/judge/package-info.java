/**
 * Judges a record by the documents' promises, with none of the product's logic.
 *
 * <h2>What the judge lets pass</h2>
 *
 * <ul>
 *   <li>A process may stop by itself only to mend a flipped bit, or because a newer copy has fenced
 *       it.
 *   <li>A freeze may leave out a version that was never confirmed, if that has only steps that were
 *       asked for.
 *   <li>An ask may be stale with no change of its contract only if its cost can have risen for the
 *       end that approves.
 *   <li>After a fault that can have lost a lease's close, hubs may extend the lease until the
 *       network has been whole for two windows.
 *   <li>Interest need only agree between payer and hubs, and be below the highest rate.
 * </ul>
 */
@NullMarked
package org.keelrow.check.judge;

import org.jspecify.annotations.NullMarked;
