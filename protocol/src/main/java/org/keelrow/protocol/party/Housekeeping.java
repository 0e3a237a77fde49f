package org.keelrow.protocol.party;

import it.unimi.dsi.fastutil.ints.IntIntPair;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.Channels;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.Repayments;
import org.keelrow.protocol.store.Records;

/** Rebuilds what a party keeps in memory from its records. */
final class Housekeeping {

  private Housekeeping() {}

  static void restore(Context c) {
    c.journal.restore(c.setup.store(), c.account);
    scan(
        c,
        Records.Kind.CHANNEL,
        (_, value) -> {
          ChannelState channel = ChannelState.decode(c.account, value);
          c.channels.hold(channel);
          if (!Channels.isChosen(c, channel.status)) {
            c.unchosenChannels.add(channel.id());
          }
          c.busyChannels.add(channel);
          c.stirredChannels.add(channel);
        });
    Set<IntIntPair> unwritten = new HashSet<>();
    scan(
        c,
        Records.Kind.LEASE,
        (key, value) -> {
          LeaseState lease = LeaseState.decode(c.account, Views.address(key), value, c.params);
          Repayments.onLoad(lease, c::unwrittenIn, c.params);
          c.tally.add(lease, 1);
          c.potClaims.queueIfOwn(c, lease.status);
          boolean troubled = false;
          for (int hop : lease.hops()) {
            ChannelState channel = c.channelOf(lease, hop);
            LeaseState.Placed placed = lease.placed(hop);
            troubled |= !channel.isUsable();
            if (placed != null) {
              channel.slots.take(placed.slot(), lease.address);
              channel.slots.tree.load(placed.slot(), placed.proxy().leaf());
              channel.carried += placed.paid() ? 0 : lease.terms.total();
            } else if (lease.unwrittenSlot(hop) != LeaseState.NO_SLOT) {
              unwritten.add(IntIntPair.of(channel.id(), lease.unwrittenSlot(hop)));
            }
          }
          boolean quiet =
              !troubled
                  && !c.policy().lending().draining()
                  && lease.tallied.stage() == LeaseView.Stage.ACTIVE
                  && lease.status == null;
          c.leaseAgenda.add(quiet ? lease.scheduled : 0, lease.address);
          if (!quiet && lease.scheduled > 0) {
            c.leaseAgenda.add(lease.scheduled, lease.address);
          }
        });
    for (ChannelState channel : c.channels.inMemory()) {
      channel.slots.tree.rehash();
      channel.unwritten.dropUnless(slot -> unwritten.contains(IntIntPair.of(channel.id(), slot)));
    }
    scan(c, Records.Kind.CONTRACT, (key, value) -> c.contracts.restore(Views.address(key), value));
  }

  private static void scan(Context c, Records.Kind kind, BiConsumer<byte[], byte[]> visitor) {
    byte[] prefix = Records.prefix(c.account, kind);
    c.setup
        .store()
        .scan(
            prefix,
            prefix,
            (key, value) -> {
              visitor.accept(key, value);
              return true;
            });
  }
}
