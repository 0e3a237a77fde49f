package org.keelrow.ledger.share;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Ledger;

/** The nodes that accounts' listings name. One thread changes it, and any may ask. */
public final class ListedNodes {
  private final Map<Integer, Hash> byAccount = new HashMap<>();
  private final Map<Hash, Integer> accountsAt = new ConcurrentHashMap<>();

  public boolean contains(Fingerprint node) {
    return accountsAt.containsKey(In.decode(node.bytes(), Hash::read));
  }

  public int count() {
    return accountsAt.size();
  }

  public void readFrom(Ledger ledger) {
    for (int account = 0; account < ledger.accounts(); account++) {
      note(requireNonNull(ledger.listing(account)));
    }
  }

  public void onBlock(Block block) {
    for (Status status : block.statuses()) {
      if (status instanceof Status.Listing listing) {
        note(listing);
      }
    }
  }

  private void note(Status.Listing listing) {
    accountsAt.merge(listing.profile().node(), 1, Integer::sum);
    Hash before = byAccount.put(listing.account(), listing.profile().node());
    if (before != null) {
      accountsAt.computeIfPresent(before, (_, count) -> count > 1 ? count - 1 : null);
    }
  }
}
