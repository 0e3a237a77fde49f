/**
 * The ledger's rules, queue and lanes, as a pure state machine. Start at {@link
 * org.keelrow.protocol.ledger.Ledger}; docs/reference/ledger-rules.md states the rules.
 */
@NullMarked
package org.keelrow.protocol.ledger;

import org.jspecify.annotations.NullMarked;
