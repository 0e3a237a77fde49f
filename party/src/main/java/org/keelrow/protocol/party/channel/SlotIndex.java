package org.keelrow.protocol.party.channel;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.party.core.Table;
import org.keelrow.protocol.party.seam.StoredProxies;
import org.keelrow.protocol.store.Records;

/**
 * The stored channels of a party that has yet to start, and their Merkle trees, which are kept up
 * from its leases.
 */
public final class SlotIndex implements StoredProxies {
  private final Map<Integer, ProxySlots> byChannel = new HashMap<>();
  private final NavigableMap<byte[], ChannelState> channels =
      new TreeMap<>(Arrays::compareUnsigned);
  private final Set<ProxySlots> changed = new LinkedHashSet<>();

  @Override
  public boolean isTaken(int channel, int slot) {
    return of(channel).isTaken(slot);
  }

  @Override
  public void put(int channel, int slot, Proxy proxy) {
    of(channel).load(slot, proxy);
    changed.add(of(channel));
  }

  @Override
  public void remove(int channel, int slot) {
    of(channel).unload(slot);
    changed.add(of(channel));
  }

  /** A channel's record has this value now, or null if it is deleted. */
  public void putChannel(byte[] key, byte @Nullable [] value) {
    if (value == null) {
      channels.remove(key);
    } else {
      channels.put(key, ChannelRecord.decode(Records.account(key), value));
    }
  }

  /** Gives them up, in the order of their keys. */
  List<ChannelState> takeChannels() {
    List<ChannelState> all = List.copyOf(channels.values());
    channels.clear();
    return all;
  }

  public void rehash() {
    Table.drain(changed).forEach(slots -> slots.tree.rehash());
  }

  /**
   * Gives a channel its tree, and names the leases on which that channel's record has a bearing.
   */
  void giveTo(ChannelState channel, Consumer<Hash> affected) {
    ProxySlots slots = of(channel.id());
    channel.inFlight.slots = slots;
    if (channel.isUsable()) {
      channel.unwritten.slots().filter(slots::isTaken).mapToObj(slots::leaseAt).forEach(affected);
    } else {
      slots.forEach(affected);
    }
  }

  private ProxySlots of(int channel) {
    return byChannel.computeIfAbsent(channel, _ -> new ProxySlots());
  }
}
