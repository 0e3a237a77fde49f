package org.keelrow.sim;

import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Proxy;

/**
 * Promise 4, where the weather lets honest parties reach each other: a hub that hands off is repaid
 * by its honest neighbour, and nobody else's cheating closes the channel between them.
 */
final class Exits {
  private final World world;
  private final Clients clients;

  Exits(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
  }

  void watch() {
    if (world.plan.weather() != Plan.Weather.STORMY) {
      world.chain.watchers.add(block -> block.statuses().forEach(this::check));
    }
  }

  private void check(Status status) {
    if (status instanceof Status.Channel channel
        && channel.window() != null
        && world.plan.cheats().isEmpty()) {
      Check.LEAVES_ALONE.that(
          isClosedByItsOwner(channel), "a channel was claimed for no reason: %s", channel);
    }
    if (status instanceof Status.Lease lease
        && lease.pot() != null
        && lease.window() != null
        && lease.window().opened() == world.height()) {
      LeaseTerms terms = world.archive.terms(lease.address());
      int position = terms.parties().indexOf(lease.window().sender());
      if (position > 0 && position <= terms.hubs()) {
        int otherHop = lease.pot().hop() == position ? position - 1 : position;
        long due = (lease.window().end() - world.height() + 2L * world.window()) * Clock.BLOCK;
        boolean usable = world.chain.channel(terms.channels().get(otherHop)).isUsable();
        if (usable) {
          world.clock.after(due, () -> checkRepaid(terms, position, otherHop));
        }
      }
    }
  }

  private void checkRepaid(LeaseTerms terms, int position, int hop) {
    Status.Channel channel = world.chain.channel(terms.channels().get(hop));
    if (channel.accounts().stream().allMatch(world.plan::isHonest) && channel.isUsable()) {
      LeaseView lease = world.host(terms.parties().get(position)).views().lease(terms.address());
      Proxy proxy = lease == null ? null : hop == position ? lease.right() : lease.left();
      Check.LEAVES_ALONE.that(
          proxy == null, "a working neighbour did not repay %s", String.valueOf(lease));
    }
  }

  private boolean isClosedByItsOwner(Status.Channel channel) {
    return clients.requests.stream()
        .anyMatch(
            request ->
                request.command instanceof Command.CloseChannel close
                    && close.channel() == channel.id());
  }
}
