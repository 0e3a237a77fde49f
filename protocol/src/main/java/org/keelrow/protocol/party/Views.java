package org.keelrow.protocol.party;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Store;

/** Reads a party's saved records, on any thread. Lists are in order of address or id. */
public final class Views {
  public Views(int account, Network network, Directory directory, Store store) {}

  public @Nullable ChannelView channel(int id) {
    return null;
  }

  public @Nullable LeaseView lease(Hash address) {
    return null;
  }

  public @Nullable ContractView contract(Hash address) {
    return null;
  }

  /** Visits from the given id on, for as long as the visitor returns true. */
  public void channels(int from, Predicate<ChannelView> visitor) {}

  public void leases(Hash from, Predicate<LeaseView> visitor) {}

  public void contracts(Hash from, Predicate<ContractView> visitor) {}

  /** Visits the events numbered above the cursor. They are kept for 45 lease lengths. */
  public void events(long after, Predicate<Event> visitor) {}
}
