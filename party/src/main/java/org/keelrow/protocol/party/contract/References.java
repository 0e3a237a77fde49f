package org.keelrow.protocol.party.contract;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.protocol.rules.Refusal;

/**
 * Lets a trade id stand for one contract at a time. A contract holds its reference from when this
 * party offers or approves it until it fails or is settled.
 *
 * <p>Saved contracts with different counterparties may share a reference, so each also holds it
 * against its own counterparty.
 */
final class References {
  private static final int ANY_PEER = -1;

  private final Long2ObjectMap<Hash> holders = new Long2ObjectOpenHashMap<>(0);

  /**
   * Whether standing policy must leave this open alone: its reference is taken, or the owner's
   * blotter has a row under it, which approves the offer only if the two agree.
   */
  static boolean isSpokenFor(ContractContext c, ContractState contract) {
    if (contract.isOpened() || contract.reference.isEmpty()) {
      return false;
    }

    return c.totals.references.holder(c, contract) != null || c.hasBlotterRow(contract.reference);
  }

  /** For an open that this party is about to offer or approve. Refuses a reference in use. */
  static void claim(ContractContext c, ContractState contract) {
    if (contract.isOpened() || contract.reference.isEmpty()) {
      return;
    }
    Hash holder = c.totals.references.holder(c, contract);
    if (holder != null) {
      throw Refusal.WRONG_STATE.because(
          "the reference '%s' is in use by contract %s".formatted(contract.reference, holder));
    }
    c.totals.references.set(contract, true);
  }

  void set(ContractState contract, boolean held) {
    for (long key : keysOf(contract)) {
      if (held) {
        holders.put(key, contract.address);
      } else {
        holders.remove(key, contract.address);
      }
    }
  }

  private @Nullable Hash holder(ContractContext c, ContractState contract) {
    for (long key : keysOf(contract)) {
      Hash address = holders.get(key);
      ContractState other =
          address == null || address.equals(contract.address) ? null : c.contracts.get(address);
      if (other != null && other.shownPhase().holdsReference()) {
        return address;
      }
    }
    return null;
  }

  private static long[] keysOf(ContractState contract) {
    if (contract.reference.isEmpty()) {
      return new long[0];
    }
    String reference = Labels.key(contract.reference);
    return new long[] {keyOf(contract.peer(), reference), keyOf(ANY_PEER, reference)};
  }

  private static long keyOf(int peer, String reference) {
    return Requests.idOf("reference", out -> out.signed(peer).text(reference));
  }
}
