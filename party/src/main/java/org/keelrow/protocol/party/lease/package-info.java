/**
 * The lease machine: arming, renewing, closing and handing off. Start at {@link
 * org.keelrow.protocol.party.lease.LeaseMachine}.
 */
package org.keelrow.protocol.party.lease;
