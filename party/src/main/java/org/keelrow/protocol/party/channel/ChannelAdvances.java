package org.keelrow.protocol.party.channel;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.seam.ChannelToLease;
import org.keelrow.protocol.party.seam.LeaseToChannel;

/**
 * Takes what a hub is owed out of a channel whose neighbour is away, and leaves the channel open.
 * The proxies stay, so the hub's free balance may be negative until the neighbour is back. Once
 * they are removed, the hub deposits the money again.
 */
final class ChannelAdvances {
  private ChannelAdvances() {}

  /** The neighbour is pinged until it answers. It may have been silent since an earlier height. */
  static void onOwed(ChannelContext c, ChannelState channel, long since) {
    Debtor debtor = channel.inFlight.debtor();
    debtor.owedAt = c.height();
    long heard = c.lastHeard.getOrDefault(channel.peer(), 0L);
    debtor.silentSince = Math.min(debtor.silentSince, c.delays.silentSince(since, heard));
    c.busy.add(channel);
  }

  static void onDecided(ChannelContext c, ChannelState channel, LeaseToChannel.ProxyDecided proxy) {
    Debtor debtor = channel.inFlight.debtor();
    debtor.decided.put(proxy.slot(), proxy);
    debtor.pressing |= proxy.pressing() && !channel.advances.isPaid(proxy.slot());
    c.busy.add(channel);
  }

  static void onHeard(ChannelContext c, ChannelState channel) {
    Debtor debtor = channel.inFlight.debtor;
    if (debtor != null && debtor.isPinged()) {
      if (isAway(c, channel) && channel.advances.awaitsRemovals()) {
        c.port.send(new ChannelToLease.LeasesDue(channel));
      }
      debtor.silentSince = Long.MAX_VALUE;
    }
  }

  /** A version with this change counts. */
  static void onChange(ChannelContext c, ChannelState channel, Change change) {
    if (channel.inFlight.debtor != null) {
      channel.inFlight.debtor.decided.remove(change.slot());
    }
    if (change.pays() != null && !channel.advances.isEmpty()) {
      channel.advances.onRemoved(change.slot());
      c.busy.add(channel);
    }
  }

  /**
   * For a withdrawal that the owner has asked for, and that the free balance allows for already.
   */
  static void askForTheOwner(ChannelContext c, ChannelState channel, long total) {
    Debtor debtor = channel.inFlight.debtor();
    if (ownInEveryVersion(c, channel, debtor) >= 0) {
      ask(c, channel, debtor, total);
    }
  }

  /** Says whether the next block must come here too. */
  static boolean atBlock(ChannelContext c, ChannelState channel) {
    Advances advances = channel.advances;
    if (!channel.isUsable() || (channel.inFlight.debtor == null && advances.isEmpty())) {
      return false;
    }
    Debtor debtor = channel.inFlight.debtor();
    if (debtor.isPinged() && c.delays.cannotHear(channel.peer())) {
      debtor.silentSince = c.height();
    }
    Advances.Request request = advances.request();
    if (request != null) {
      follow(c, channel, debtor, request);
    }
    // In the block that frees the channel's one place, or the owner's next withdrawal would take
    // it.
    if (advances.request() == null
        && isAway(c, channel)
        && debtor.pressing
        && c.height() >= debtor.nextTry) {
      begin(c, channel, debtor);
    }
    if (!advances.awaitsRemovals()) {
      putBack(c, channel);
      if (c.height() > debtor.owedAt + 2L * c.margins.window()) {
        channel.inFlight.debtor = null;
        return !advances.isEmpty();
      }
    }
    long gap = isAway(c, channel) ? c.margins.window() : c.margins.pingWait();
    if (debtor.isPinged() && c.height() >= channel.inFlight.pingedAt + gap) {
      SilentHubs.ping(c, channel);
    }
    return debtor.isPinged() || !advances.isEmpty();
  }

  private static boolean isAway(ChannelContext c, ChannelState channel) {
    return c.height() >= channel.awayFrom(c.resumedAt(), c.margins.window());
  }

  private static void begin(ChannelContext c, ChannelState channel, Debtor debtor) {
    Status.Channel status = channel.status();
    if (!channel.mayWithdrawAlone() || channel.withdrawals.own() != null) {
      return;
    }
    Advances advances = channel.advances;
    long withdrawn = status.withdrawn().of(channel.side);
    debtor.decided.forEach(
        (slot, proxy) -> {
          long share = proxy.shares().of(channel.side);
          if (share > 0 && !advances.isPaid(slot) && !advances.isAsked(slot)) {
            advances.add(slot, share, withdrawn);
          }
        });
    debtor.pressing = false;
    long total = Math.min(advances.target(), withdrawn + ownInEveryVersion(c, channel, debtor));
    if (total > withdrawn) {
      ask(c, channel, debtor, total);
    }
  }

  private static void ask(ChannelContext c, ChannelState channel, Debtor debtor, long total) {
    var request =
        new Advances.Request(
            channel.status().lone().count(), total, c.height() + c.margins.window());
    channel.advances.begin(request);
    debtor.proofsRepeat = false;
    debtor.nextTry = 0;
    follow(c, channel, debtor, request);
  }

  private static void follow(
      ChannelContext c, ChannelState channel, Debtor debtor, Advances.Request request) {
    Status.Channel status = channel.status();
    if (status.lone().askedBy(c.account) > 0) {
      prove(c, channel, debtor);
    } else if (status.lone().count() > request.sequence() || c.height() >= request.expiry()) {
      long withdrawn = status.withdrawn().of(channel.side);
      channel.advances.end(withdrawn);
      debtor.nextTry = withdrawn < request.total() ? c.height() + c.margins.window() : 0;
    } else if (c.height() >= debtor.nextTry) {
      c.outbox.submitAll(
          List.of(
              new Item.WithdrawAlone(
                  channel.id(), request.sequence(), request.total(), channel.versions.complete())),
          request.expiry());
      debtor.nextTry = c.height() + c.margins.window() / 3;
    }
  }

  /** Its free balance and its shares of the decided proxies, less any debt of the neighbour's. */
  private static long ownInEveryVersion(ChannelContext c, ChannelState channel, Debtor debtor) {
    long least = own(c, channel, debtor, channel.counted.version(), List.of());
    for (Proposal<ChannelVersion, Change> proposal : channel.proposalsThatCouldStand()) {
      least = Math.min(least, own(c, channel, debtor, proposal.version(), proposal.changes()));
    }
    return least;
  }

  private static long own(
      ChannelContext c,
      ChannelState channel,
      Debtor debtor,
      ChannelVersion version,
      List<Change> changes) {
    Amounts worth =
        decidedAfter(c, channel, debtor, changes).stream()
            .map(LeaseToChannel.ProxyDecided::shares)
            .reduce(channel.free(version), Amounts::plus);
    return worth.of(channel.side) + Math.min(0, worth.of(channel.side.other()));
  }

  /** The decided proxies in a version that has these changes to the one that counts. */
  private static Collection<LeaseToChannel.ProxyDecided> decidedAfter(
      ChannelContext c, ChannelState channel, Debtor debtor, List<Change> changes) {
    Map<Integer, LeaseToChannel.ProxyDecided> left = new TreeMap<>(debtor.decided);
    for (Change change : changes) {
      left.computeIfPresent(
          change.slot(),
          (slot, was) ->
              change.pays() != null
                  ? null
                  : new LeaseToChannel.ProxyDecided(
                      channel.id(),
                      slot,
                      change.proxy(),
                      requireNonNull(c.port.proxiesOf(change.lease()))
                          .shares(channel, change.proxy()),
                      was.pressing()));
    }
    return left.values();
  }

  /**
   * Proves only as many proxies as the free balance falls short by. The neighbour's keepers may
   * have shown a proposal of this hub's whose acceptance never came.
   */
  private static void prove(ChannelContext c, ChannelState channel, Debtor debtor) {
    Status.Channel status = channel.status();
    if (debtor.provedIn != status.shown()) {
      debtor.provedIn = status.shown();
      debtor.proved.clear();
    } else if (debtor.proofsRepeat) {
      if (c.height() < debtor.nextTry) {
        return;
      }
      debtor.proved.clear();
    }
    ChannelVersion shown = channel.counted.version();
    List<Change> changes = List.of();
    for (Proposal<ChannelVersion, Change> proposal : channel.proposalsThatCouldStand()) {
      if (proposal.version().number() == status.shown()) {
        shown = proposal.version();
        changes = proposal.changes();
      }
    }
    long lacks = -channel.free(shown).plus(status.lone().proved()).of(channel.side);
    if (shown.number() != status.shown() || lacks <= 0) {
      return;
    }
    long named = c.directory.edition().itemsActOnce() ? status.shown() : 0;
    MerkleTree tree = channel.inFlight.slots.tree.with(ProxySlots.leaves(changes));
    for (LeaseToChannel.ProxyDecided proxy : decidedAfter(c, channel, debtor, changes)) {
      long share = proxy.shares().of(channel.side);
      // The status does not say which proofs are missing, so a repeat sends them all.
      if (share > 0 && !debtor.proved.get(proxy.slot()) && (lacks > 0 || debtor.proofsRepeat)) {
        c.submit(
            new Item.ProveProxy(
                channel.id(), new Item.Proven(proxy.proxy(), tree.proof(proxy.slot())), named));
        debtor.proved.set(proxy.slot());
        lacks -= share;
      }
    }
    debtor.proofsRepeat = true;
    debtor.nextTry = c.height() + c.margins.window() / 3;
  }

  /**
   * Otherwise the neighbour would come back to a channel in which the hub cannot lend. The sum
   * stays until it is in a block, or the account has nothing to spare and nothing under way. A
   * match comes back only within the share.
   */
  private static void putBack(ChannelContext c, ChannelState channel) {
    long drawn = channel.advances.drawn();
    if (drawn == 0) {
      return;
    }
    if (!putsBack(c, channel)
        || (!Rebalancer.deposit(c, channel, putBackId(channel), drawn)
            && c.self.ledgerRequests().isEmpty())) {
      channel.advances.putBack(drawn);
    }
  }

  /** What it has taken out of all channels, and means to put back. */
  static long depositsWanted(ChannelContext c) {
    return c.channels.inMemory().stream()
        .filter(
            channel -> channel.advances.drawn() > 0 && channel.isUsable() && putsBack(c, channel))
        .mapToLong(channel -> channel.advances.drawn())
        .sum();
  }

  private static boolean putsBack(ChannelContext c, ChannelState channel) {
    return !c.policy().lending().draining() && !Rebalancer.isMatched(c, channel);
  }

  /** The ledger shows a deposit of this party's, whose request has not ended yet. */
  static void onDeposited(ChannelContext c, ChannelState channel, long cents) {
    long id = putBackId(channel);
    if (c.self.ledgerRequests().stream().anyMatch(request -> request.id() == id)) {
      channel.advances.putBack(cents);
    }
  }

  private static long putBackId(ChannelState channel) {
    return Requests.idOf("put back", out -> out.count(channel.id()));
  }
}
