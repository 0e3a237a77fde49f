package org.keelrow.protocol.party;

import it.unimi.dsi.fastutil.ints.IntIntPair;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.Channels;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.Repayments;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Rebuilds what a party keeps in memory from its records, and deletes history that has grown old.
 */
final class Housekeeping {
  /** So that a sweep fits one batch. */
  private static final int MOST_DELETED = 50_000;

  /** So that a sweep does not hold up the party's other work. */
  private static final int MOST_READ = 10_000;

  private static final int MARKS_PER_RUN = 256;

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

  /**
   * Deletes archived events and request ids that are past their retention. Says if that was all.
   */
  static boolean sweep(Context c) {
    long before = c.height - c.margins.retention();
    if (before <= 0) {
      return true;
    }
    long archived = c.setup.store().archive().through(c.account);
    byte[] events = Records.prefix(c.account, Records.Kind.EVENTS);
    c.setup
        .store()
        .scan(
            events,
            events,
            (key, value) -> {
              Event last = Journal.decode(value).getLast();
              boolean old = last.height() < before && last.number() <= archived;
              if (old) {
                c.looseWrites.add(new Write(key, null));
                c.journal.noteCount();
              }
              return old && c.looseWrites.size() < MOST_DELETED;
            });
    return sweepRequests(c, MOST_READ) && c.looseWrites.size() < MOST_DELETED;
  }

  /**
   * Reads on through the request ids three times as fast as marks are filed, in short runs. Old
   * marks are then a quarter of the young ones at a steady rate, and a party with no marks does
   * nothing.
   */
  static void sweepMarks(Context c) {
    if (c.requests.marksSinceSweep >= MARKS_PER_RUN) {
      sweepRequests(c, 3 * c.requests.marksSinceSweep);
      c.requests.marksSinceSweep = 0;
    }
  }

  /** Ids are in no order of age, so all are read, a part at a time. Says if it reached the last. */
  private static boolean sweepRequests(Context c, int most) {
    byte[] requests = Records.prefix(c.account, Records.Kind.REQUEST);
    byte[] from = c.sweptTo == null ? requests : c.sweptTo;
    int[] read = {0};
    c.sweptTo = null;
    c.setup
        .store()
        .scan(
            requests,
            from,
            (key, value) -> {
              if (read[0]++ == most) {
                c.sweptTo = key;
                return false;
              }
              RequestState request = RequestState.decode(0, value);
              long kept = request.brief ? c.margins.markRetention() : c.margins.retention();
              if (request.height + kept < c.height) {
                c.looseWrites.add(new Write(key, null));
              }
              return true;
            });
    return c.sweptTo == null;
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
