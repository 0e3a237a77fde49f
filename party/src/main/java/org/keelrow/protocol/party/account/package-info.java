/**
 * A party's own business on the ledger. Start at {@link
 * org.keelrow.protocol.party.account.Account}.
 */
package org.keelrow.protocol.party.account;
