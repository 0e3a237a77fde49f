package org.keelrow.protocol.party.core;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Profile;

/**
 * Each hub's offer as a party first read it in this flush. The directory takes in new blocks
 * meanwhile, and the rate that goes into a draft must be the one that was checked.
 */
public final class HubOffers {
  private final Directory directory;
  private Map<Integer, Optional<Profile.Offer>> read = Map.of();

  HubOffers(Directory directory) {
    this.directory = directory;
  }

  public Profile.@Nullable Offer of(int hub) {
    read = read.isEmpty() ? new HashMap<>(8) : read;
    return read.computeIfAbsent(hub, _ -> Optional.ofNullable(directory.offer(hub))).orElse(null);
  }

  public void forget() {
    if (!read.isEmpty()) {
      read = Map.of();
    }
  }
}
