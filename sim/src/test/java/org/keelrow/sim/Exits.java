package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Proxy;

/**
 * Promise 4, where the weather lets honest parties reach each other: a hub that hands off is repaid
 * by its honest neighbour, and nobody else's cheating closes the channel between them.
 */
final class Exits {
  private final World world;
  private final Clients clients;

  /** The least that each channel has held. */
  private final Map<Integer, Long> leastHeld = new HashMap<>();

  private final Map<Hash, Long> decidedAt = new HashMap<>();

  Exits(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
  }

  void watch() {
    if (world.plan.weather() != Plan.Weather.STORMY) {
      world.chain.watchers.add(block -> block.statuses().forEach(this::check));
      world.chain.watchers.add(_ -> world.archive.leases.forEach(this::checkDeadline));
    }
  }

  private void check(Status status) {
    if (status instanceof Status.Lease lease && lease.verdict() != null) {
      decidedAt.putIfAbsent(lease.address(), world.height());
    }
    if (status instanceof Status.Channel channel) {
      leastHeld.merge(channel.id(), channel.holds(), Math::min);
      if (channel.window() != null && channel.accounts().stream().allMatch(world.plan::isHonest)) {
        Check.LEAVES_ALONE.that(
            isClosedByItsOwner(channel), "a channel was claimed for no reason: %s", channel);
      }
    }
    if (status instanceof Status.Lease lease
        && lease.pot() != null
        && lease.pot().height() == world.height()
        // Only an end's notice makes a pot that has its verdict at once.
        && lease.verdict() == null) {
      LeaseTerms terms = world.archive.terms(lease.address());
      int sender =
          lease.unjudged() != null
              ? lease.unjudged().sender()
              : requireNonNull(lease.window()).sender();
      int position = terms.parties().indexOf(sender);
      if (position > 0 && position <= terms.hubs() && world.plan.isHonest(sender)) {
        int otherHop = lease.pot().hop() == position ? position - 1 : position;
        long due = 3L * world.window() * Clock.BLOCK;
        boolean usable = world.chain.channel(terms.channels().get(otherHop)).isUsable();
        if (usable) {
          world.clock.after(due, () -> checkRepaid(terms, position, otherHop));
        }
      }
    }
  }

  /** By the last deadline that a hub signed, the lease is closed, handed off or decided. */
  private void checkDeadline(Hash lease, LeaseTerms terms) {
    Set<LeaseVersion> versions = world.archive.versionsOfLease(lease);
    Status.Lease status = world.chain.ledger.lease(lease);
    if (versions.stream().noneMatch(version -> deadline(version) == world.height())
        || (status != null && (status.pot() != null || status.verdict() != null))) {
      return;
    }
    for (int position = 1; position <= terms.hubs(); position++) {
      int hub = terms.parties().get(position);
      long last =
          versions.stream()
              .filter(version -> world.archive.hasSigned(hub, lease, version))
              .mapToLong(Exits::deadline)
              .max()
              .orElse(-1);
      boolean bothShort =
          terms.channels().subList(position - 1, position + 1).stream()
              .allMatch(id -> leastHeld.getOrDefault(id, Long.MAX_VALUE) < terms.total());
      Check.LEAVES_ALONE.that(
          last != world.height()
              || !world.plan.isHonest(hub)
              || bothShort
              || world.defences.highest(hub, lease) == LeaseVersion.CLOSED_RANK,
          "%s is still in lease %s at its deadline",
          world.plan.nameOf(hub),
          lease);
    }
  }

  private static long deadline(LeaseVersion version) {
    return version instanceof LeaseVersion.Active term ? term.deadline() : -1;
  }

  private void checkRepaid(LeaseTerms terms, int position, int hop) {
    Status.Channel channel = world.chain.channel(terms.channels().get(hop));
    if (channel.accounts().stream().allMatch(world.plan::isHonest) && channel.isUsable()) {
      LeaseView lease = world.host(terms.parties().get(position)).views().lease(terms.address());
      Proxy proxy = lease == null ? null : hop == position ? lease.right() : lease.left();
      if (proxy != null && proxy.isStub() && awaitsItsVerdict(terms, channel)) {
        world.clock.after(Clock.BLOCK, () -> checkRepaid(terms, position, hop));
        return;
      }
      Check.LEAVES_ALONE.that(
          proxy == null, "a working neighbour did not repay %s", String.valueOf(lease));
    }
  }

  /**
   * Rule 4 keeps the interest in a stub until the verdict, if a neighbour has signed a term that it
   * does not hold. The claim may wait only while blocks spend their whole ration.
   */
  private boolean awaitsItsVerdict(LeaseTerms terms, Status.Channel channel) {
    Status.Lease status = requireNonNull(world.chain.ledger.lease(terms.address()));
    Long decided = decidedAt.get(terms.address());
    return (decided == null
            ? status.window() != null || world.chain.rationSpent
            : world.height() < decided + world.window())
        && channel.accounts().stream().anyMatch(party -> hasSignedAhead(party, terms.address()));
  }

  private boolean hasSignedAhead(int party, Hash lease) {
    return world.archive.versionsOfLease(lease).stream()
        .anyMatch(
            version ->
                version.rank() > world.defences.highest(party, lease)
                    && world.archive.hasSigned(party, lease, version));
  }

  boolean isClosedByItsOwner(Status.Channel channel) {
    return clients.requests.stream()
        .anyMatch(
            request ->
                request.command instanceof Command.CloseChannel close
                    && close.channel() == channel.id());
  }
}
