package org.keelrow.protocol.party.channel;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.Table;
import org.keelrow.protocol.party.seam.ChannelToLease;

/**
 * Decides in which block the books give up what a closed channel has not paid. That follows from
 * the channel's statuses alone, so it is the same block whether or not the node was running.
 */
final class ClosedChannels {
  /** Those with a status that may decide some of their proxies, if they closed stale. */
  private final Set<ChannelState> changed = new LinkedHashSet<>();

  /** Those that may be empty, and have not been squared since their last status. */
  private final Set<ChannelState> emptied = new LinkedHashSet<>();

  void restore(ChannelState channel) {
    if (channel.isEmpty() && hasMoreToBook(channel)) {
      emptied.add(channel);
    }
  }

  void beforeStatus(ChannelContext c, ChannelState channel, Status.Channel next) {
    Status.Channel before = channel.status();
    boolean empty = next.holds() == 0 && next.unjudged() == 0;
    if (!before.closed()
        || empty != channel.isEmpty()
        || next.owed().of(channel.side) < before.owed().of(channel.side)) {
      changed.add(channel);
    }
    channel.heard(c.journal.height());
    emptied.add(channel);
  }

  /** If a channel's last status cannot be dated, the wait for a pot starts again. */
  void beforeSnapshot(ChannelContext c, boolean gap) {
    for (ChannelState channel : c.channels.inMemory()) {
      if ((gap || channel.heardAt() == 0) && hasMoreToBook(channel)) {
        channel.heard(c.height());
      }
    }
  }

  /** The channels and the account must have taken the block that is being booked. */
  void square(ChannelContext c) {
    if (emptied.isEmpty()) {
      return;
    }
    Table.drain(changed).forEach(channel -> tellLeases(c, channel));
    emptied.removeIf(channel -> !channel.isEmpty() || !hasMoreToBook(channel));
    int window = c.margins.window();
    List<ChannelState> spent =
        emptied.stream()
            .filter(channel -> channel.isSpent(c.journal.height(), window))
            .sorted(Comparator.comparingLong(ChannelState::heardAt))
            .toList();
    for (ChannelState channel : spent) {
      emptied.remove(channel);
      c.journal.dating(
          channel.spentAt(window),
          () -> {
            tellLeases(c, channel);
            writeOffTheRest(c, channel);
          });
    }
  }

  /** Gives up what a closed channel owes beyond its proxies, once it can never pay that. */
  static void writeOffTheRest(ChannelContext c, ChannelState channel) {
    long owed = channel.owed();
    if (owed > 0
        && channel.proxies() == 0
        && channel.isSpent(c.journal.height(), c.margins.window())) {
      channel.writeOff(owed);

      c.journal.money(
          Event.Kind.CHANNEL_CLOSED, Hash.ZERO, channel.id(), 0, 0, -owed, Event.UNPAID);
    }
  }

  private static void tellLeases(ChannelContext c, ChannelState channel) {
    if (channel.closedStale() && channel.proxies() > 0) {
      c.port.send(new ChannelToLease.ClosedStale(channel));
    }
  }

  private static boolean hasMoreToBook(ChannelState channel) {
    return channel.owed() > 0 || (channel.closedStale() && channel.proxies() > 0);
  }
}
