package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Summary;

/**
 * Checks that honest parties' locks add up to their totals, and that they have their money by the
 * heights that their reports give. Those are promised only while a party runs and the ledger has
 * room, so it begins once the faults are over.
 */
final class ReportAudit {
  private static final long TICKET = -2;

  /** The blocks by which locks may follow the totals, as the API says. */
  private static final int MOST_LAG = 12;

  private record Gap(long free, long locked, long since) {}

  private final World world;
  private final Map<Host, Gap> gaps = new HashMap<>();

  ReportAudit(World world) {
    this.world = world;
  }

  void watch() {
    long from = world.height() + world.window();
    world.honest().forEach(host -> new PromisedHeights(world, host).watchFrom(from));
  }

  /** Asks each party for its totals in every block. Its records may lag, but not for long. */
  void watchTotals() {
    for (Host host : world.honest()) {
      var others = host.onReply;
      host.onReply =
          (ticket, reply) -> {
            if (ticket == TICKET && reply instanceof Summary totals) {
              checkTotals(host, totals);
            } else if (ticket != TICKET) {
              others.accept(ticket, reply);
            }
          };
      world.chain.watchers.add(_ -> host.command(TICKET, "", new Command.Summarise(true)));
    }
  }

  private void checkTotals(Host host, Summary totals) {
    long free = totals.free() - totals.halfSigned();
    long locked =
        totals.halfSigned()
            + totals.installing()
            + totals.lent()
            + totals.recovering()
            + totals.reserved()
            + totals.inPots();
    for (LeaseView lease : host.leases()) {
      locked -= lease.locked() + lease.inPot();
    }
    for (ChannelView channel : channelsOf(host)) {
      free -= channel.free() - channel.halfSigned() + channel.withdrawing();
      locked -= channel.halfSigned();
    }
    Gap now = new Gap(free, locked, world.height());
    Gap gap =
        gaps.merge(
            host, now, (old, _) -> old.free == now.free && old.locked == now.locked ? old : now);
    Check.REPORTS_TRUE.that(
        (free == 0 && locked == 0) || world.height() <= gap.since + MOST_LAG,
        "%s has totals above its locks by %s",
        host,
        gap);
  }

  private static List<ChannelView> channelsOf(Host host) {
    List<ChannelView> channels = new ArrayList<>();
    host.views().channels(0, channels::add);
    return channels;
  }
}
