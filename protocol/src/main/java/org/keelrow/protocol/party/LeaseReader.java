package org.keelrow.protocol.party;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.UnwrittenRemovals;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.Repayments;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * Completes saved leases with what their channels' records say of them, for one view or listing.
 * The party may be saving meanwhile.
 */
final class LeaseReader {
  private final int account;
  private final Params params;
  private final Store store;
  private final Int2ObjectMap<UnwrittenRemovals> byChannel = new Int2ObjectOpenHashMap<>();

  LeaseReader(int account, Params params, Store store) {
    this.account = account;
    this.params = params;
    this.store = store;
  }

  /** Null if the lease has been deleted since its record was read. */
  @Nullable LeaseState read(Hash address, byte[] record) {
    LeaseState lease = LeaseState.decode(account, address, record, params);
    if (mayHaveBeenRewritten(lease)) {
      lease = LeaseState.load(store, account, address, params);
    }
    if (lease != null) {
      Repayments.onLoad(lease, this::removalsOf, params);
    }
    return lease;
  }

  /**
   * A channel drops a removal after its lease is written, so the lease must be read after the
   * channel. Most channels have never had one, and need no second read.
   */
  private boolean mayHaveBeenRewritten(LeaseState lease) {
    boolean may = false;
    for (int hop : lease.hops()) {
      LeaseState.Placed placed = lease.placed(hop);
      may |=
          placed != null
              && removalsOf(lease.terms.channels().get(hop)).hadAnyAfter(placed.addedIn());
    }
    return may;
  }

  private UnwrittenRemovals removalsOf(int channel) {
    return byChannel.computeIfAbsent(
        channel,
        _ -> {
          byte[] value = store.get(Records.key(account, Records.Kind.CHANNEL, channel));
          return value == null
              ? new UnwrittenRemovals()
              : ChannelState.decode(account, value).unwritten;
        });
  }
}
