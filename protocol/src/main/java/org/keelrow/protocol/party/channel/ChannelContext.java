package org.keelrow.protocol.party.channel;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.core.Table;
import org.keelrow.protocol.party.seam.ChannelPort;

/** All that the channel machine's rules can reach. They are functions of it and a channel. */
final class ChannelContext extends MachineContext {
  /** Each channel that a batch writes takes one place in it. */
  final Table<Integer, ChannelState> channels;

  /** Channels with something to repeat or to check at each block. */
  final Set<ChannelState> busy = new LinkedHashSet<>();

  /** Those below the policy's low mark, which are looked at again once there is money for them. */
  final Set<ChannelState> low = new LinkedHashSet<>();

  /** The height at which each neighbour was last heard from. */
  final Map<Integer, Long> lastHeard = new HashMap<>();

  final ClosedChannels closed = new ClosedChannels();
  final ChannelPort port;

  ChannelContext(MachineContext shared, ChannelPort port) {
    super(shared);
    this.port = port;
    channels = new Table<>(batches, 1, _ -> null, ChannelState::id);
  }

  /** Whether this party opened or funded it. */
  boolean isChosen(Status.Channel status) {
    return status.first() == account || status.deposited().second() > 0;
  }
}
