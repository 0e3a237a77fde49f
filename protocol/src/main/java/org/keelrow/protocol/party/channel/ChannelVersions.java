package org.keelrow.protocol.party.channel;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.core.Versions;
import org.keelrow.protocol.party.lease.LeaseProxies;
import org.keelrow.protocol.party.lease.LeaseRounds;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Agrees on a channel's next version, which carries the changes that many leases want. */
public final class ChannelVersions {
  private ChannelVersions() {}

  /** Lets the held version count if it may, then considers or proposes the next. */
  public static void advance(Context c, ChannelState channel) {
    if (!channel.isUsable()) {
      channel.wishes.clear();
      return;
    }
    if (!channel.isCurrent() && channel.isSaved()) {
      ChannelProxies.apply(c, channel);
    }
    Proposal<ChannelVersion, Change> parked = channel.parked;
    if (parked != null && channel.isCurrent()) {
      channel.parked = null;
      onProposal(c, channel, parked);
    }
  }

  static void onProposal(
      Context c, ChannelState channel, Proposal<ChannelVersion, Change> proposal) {
    if (channel.versions.isOwedATurn() && !c.batches.isFull()) {
      propose(c, channel); // Else a slow party would always have the next one to accept first.
    }
    ChannelVersion version = proposal.version();
    Versions.Reception reception = channel.versions.receive(version);
    if (reception == Versions.Reception.REPEAT_ACCEPTANCE) {
      sendAcceptance(c, channel);
    } else if (reception != Versions.Reception.IGNORE && channel.isUsable()) {
      if (!channel.isCurrent() || reception == Versions.Reception.KEEP) {
        channel.parked = proposal;
      } else if (c.isBy(channel.peer(), proposal.signature(), version.digest(c.network))) {
        consider(c, channel, proposal, reception == Versions.Reception.CONSIDER);
      }
    }
  }

  static void onAccept(Context c, ChannelState channel, ChannelMessage.Accept accept) {
    Proposal<ChannelVersion, Change> mine = channel.versions.awaited(accept.version().number());
    if (mine == null
        || channel.status.closed()
        || !c.isBy(channel.peer(), accept.signature(), mine.version().digest(c.network))) {
      return;
    }
    Iterator<Signature> removals = accept.removals().iterator();
    List<Change> changes = new ArrayList<>();
    for (Change change : mine.changes()) {
      Signature removal = change.removal() != null && removals.hasNext() ? removals.next() : null;
      if (change.removal() != null && !isRemoval(c, channel, change.lease(), removal)) {
        return;
      }
      changes.add(new Change(change.slot(), change.proxy(), change.pays(), removal));
    }
    channel.overtaken = channel.versions.pending();
    channel.versions.complete(mine.version(), mine.signature(), accept.signature());
    hold(c, channel, changes, List.of());
  }

  static void onRefuse(Context c, ChannelState channel, ChannelMessage.Refuse refusal) {
    Proposal<ChannelVersion, Change> mine = channel.versions.awaited(refusal.number());
    if (mine == null) {
      return;
    }
    channel.versions.onRefused();
    mine.changes().forEach(change -> channel.wishes.add(change.lease()));
    for (Objection objection : refusal.objections()) {
      if (objection.index() < mine.changes().size()) {
        Change change = mine.changes().get(objection.index());
        channel.wishes.remove(change.lease());
        LeaseState lease = c.lease(change.lease());
        // Any other objection may only mean that the lease's offer is late; the lease asks again.
        if (lease != null && change.pays() == null && objection.code() == Refusal.NO_CAPACITY) {
          LeaseRounds.declineDraft(c, lease, lease.position + 1, objection.code());
        }
      }
    }
    c.changed(channel);
  }

  /** Proposes what the leases wish for or, to kill a refused version, no change at all. */
  public static void propose(Context c, ChannelState channel) {
    Versions<ChannelVersion, Change> versions = channel.versions;
    if (!channel.isUsable() || !channel.isCurrent() || !versions.mayPropose()) {
      return;
    }
    List<Change> changes = new ArrayList<>();
    ChannelVersion next = channel.applied;
    int slot = -1;
    Iterator<Hash> wishes = channel.wishes.iterator();
    while (wishes.hasNext()
        && changes.size() < Proposal.MAX_CHANGES
        && !versions.mustProposeNothing()) {
      LeaseState lease = c.lease(wishes.next());
      wishes.remove();
      int free = channel.slots.nextFree(slot + 1);
      Change change = lease == null ? null : LeaseProxies.wish(c, lease, channel, free);
      if (lease == null || change == null) {
        continue;
      }
      ChannelVersion with = Movement.of(channel, lease, change).applyTo(next);
      if (!isAffordable(channel, with)) {
        LeaseRounds.declineDraft(c, lease, lease.position, Refusal.NO_CAPACITY);
        continue;
      }
      next = with;
      slot = change.slot() == free ? free : slot;
      changes.add(change);
    }
    if (!changes.isEmpty() || !versions.pending().isEmpty()) {
      send(
          c,
          channel,
          versions.propose(c, seal(channel, next, versions.nextNumber(), changes), changes));
      c.channels.changed(channel);
      c.busyChannels.add(channel);
    }
  }

  static void resend(Context c, ChannelState channel) {
    Proposal<ChannelVersion, Change> overdue = channel.versions.takeOverdue(c);
    if (overdue != null && channel.isUsable()) {
      send(c, channel, overdue);
    }
  }

  private static void consider(
      Context c,
      ChannelState channel,
      Proposal<ChannelVersion, Change> proposal,
      boolean mayAccept) {
    List<Change> changes = proposal.changes();
    List<Objection> objections = new ArrayList<>();
    Set<Hash> leases = new HashSet<>();
    Set<Integer> slots = new HashSet<>();
    ChannelVersion next = channel.applied;
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      try {
        LeaseState lease = c.lease(change.lease());
        if (lease == null) {
          throw Refusal.NOT_FOUND.because("no such lease");
        }
        Refusal.INVALID.unless(leases.add(change.lease()) && slots.add(change.slot()), "repeated");
        LeaseProxies.check(c, lease, channel, change);
        Refusal.BAD_SIGNATURE.unless(
            change.removal() == null || isRemoval(c, channel, change.lease(), change.removal()),
            "not the neighbour's removal");
        ChannelVersion with = Movement.of(channel, lease, change).applyTo(next);
        Refusal.NO_CAPACITY.unless(isAffordable(channel, with), "a balance would be negative");
        next = with;
      } catch (Refused refused) {
        objections.add(new Objection(i, refused.code()));
      }
    }
    ChannelVersion version = proposal.version();
    if (mayAccept
        && objections.isEmpty()
        && version.equals(seal(channel, next, version.number(), changes))) {
      accept(c, channel, proposal);
    } else {
      channel.versions.refuse(version);
      c.changed(channel);
      c.outbox.send(
          channel.peer(), new ChannelMessage.Refuse(channel.id(), version.number(), objections));
    }
  }

  private static void accept(
      Context c, ChannelState channel, Proposal<ChannelVersion, Change> proposal) {
    List<Signature> removals = new ArrayList<>();
    for (Change change : proposal.changes()) {
      if (change.pays() != null) {
        LeaseRounds.abandonIfUnsigned(c, requireNonNull(c.lease(change.lease())), "refunded");
      } else {
        LeaseRounds.onProxySigned(c, requireNonNull(c.lease(change.lease())));
      }
      if (change.removal() != null) {
        removals.add(c.sign(SignedLease.removalDigest(c.network, change.lease())));
      }
    }
    if (channel.versions.isAwaiting()) {
      channel
          .versions
          .pending()
          .getLast()
          .changes()
          .forEach(lost -> channel.wishes.add(lost.lease()));
    }
    ChannelVersion version = proposal.version();
    channel.overtaken = channel.versions.pending();
    channel.versions.complete(version, c.sign(version.digest(c.network)), proposal.signature());
    if (!channel.wishes.isEmpty()) {
      channel.versions.passedOver();
    }
    hold(c, channel, proposal.changes(), removals);
    sendAcceptance(c, channel);
  }

  private static void hold(
      Context c, ChannelState channel, List<Change> changes, List<Signature> given) {
    channel.unapplied = changes;
    c.batches.count(changes.size());
    channel.removalsGiven = given;
    channel.completedIn = c.batches.current();
    c.changed(channel);
    ChannelClaims.answer(c, channel);
  }

  private static ChannelVersion seal(
      ChannelState channel, ChannelVersion totals, long number, List<Change> changes) {
    Hash root = channel.slots.tree.rootWith(ProxySlots.leaves(changes));
    return new ChannelVersion(
        channel.id(), number, channel.applied.number(), totals.net(), totals.locked(), root);
  }

  private static boolean isAffordable(ChannelState channel, ChannelVersion version) {
    return channel.free(version).covers(Amounts.NONE);
  }

  private static boolean isRemoval(
      Context c, ChannelState channel, Hash lease, @Nullable Signature removal) {
    return removal != null
        && c.isBy(channel.peer(), removal, SignedLease.removalDigest(c.network, lease));
  }

  private static void send(
      Context c, ChannelState channel, Proposal<ChannelVersion, Change> proposal) {
    c.outbox.send(channel.peer(), new ChannelMessage.Propose(c.height, proposal));
  }

  private static void sendAcceptance(Context c, ChannelState channel) {
    c.outbox.send(
        channel.peer(),
        new ChannelMessage.Accept(
            channel.versions.held(), channel.versions.ownSignature(), channel.removalsGiven));
  }
}
