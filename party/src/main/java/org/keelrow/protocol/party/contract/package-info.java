/**
 * The contract machine: what the two ends ask, approve and sign. Start at {@link
 * org.keelrow.protocol.party.contract.ContractMachine}.
 */
package org.keelrow.protocol.party.contract;
