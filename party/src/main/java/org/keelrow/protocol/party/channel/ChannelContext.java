package org.keelrow.protocol.party.channel;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.core.Table;
import org.keelrow.protocol.party.seam.ChannelPort;

/** All that the channel machine's rules can reach. They are functions of it and a channel. */
final class ChannelContext extends MachineContext {
  /** Each channel that a batch writes takes one place in it. */
  final Table<Integer, ChannelState> channels;

  /** Channels with something to repeat or to check at each block. */
  final Set<ChannelState> busy = new LinkedHashSet<>();

  final Rebalancer rebalancer = new Rebalancer();
  final Reopening reopening = new Reopening();

  /** The height at which each neighbour was last heard from. */
  final Map<Integer, Long> lastHeard = new HashMap<>();

  final ClosedChannels closed = new ClosedChannels();
  final ChannelPort port;

  /** The policy's marks by neighbour, or null until they are next needed. */
  private @Nullable Map<Integer, Policy.Marks> marks;

  ChannelContext(MachineContext shared, ChannelPort port) {
    super(shared);
    this.port = port;
    channels = new Table<>(batches, 1, _ -> null, ChannelState::id);
  }

  Policy.@Nullable Marks marksOf(int neighbour) {
    if (marks == null) {
      marks =
          policy().rebalancing().neighbours().stream()
              .collect(
                  Collectors.toUnmodifiableMap(
                      Policy.Marks::neighbour, one -> one, (_, last) -> last));
    }
    return marks.get(neighbour);
  }

  void onPolicy() {
    marks = null;
    reopening.onPolicy();
  }

  /** Whether this party opened or funded it. */
  boolean isChosen(Status.Channel status) {
    return status.first() == account || status.deposited().second() > 0;
  }
}
