package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;

/** The bounds on what an honest hub locks, judged as each of its signatures leaves. */
final class FundingAudit {
  int matches;
  int refills;

  private final World world;
  private final Clients clients;
  private final Host hub;

  /** By channel, the total of the last deposit that it has sent. */
  private final Map<Integer, Long> sent = new HashMap<>();

  private final Map<Integer, Long> firstDeposits = new HashMap<>();

  FundingAudit(World world, Clients clients, Host hub) {
    this.world = world;
    this.clients = clients;
    this.hub = hub;
    world.wires.gates.add(this::onSent);
    world.chain.watchers.add(
        _ ->
            world
                .chain
                .channels()
                .forEach(
                    channel ->
                        firstDeposits.putIfAbsent(channel.id(), channel.deposited().first())));
    world.chain.readers.add(this::onSubmitted);
    world.chain.readersOfTheLost.add(this::onSubmitted);
  }

  private void onSubmitted(Submission submission) {
    if (submission instanceof Tx tx && tx.sender() == hub.account) {
      tx.items().forEach(this::onItem);
    }
  }

  private boolean onSent(Wires.Letter letter) {
    if (letter.from() == hub.account
        && letter.message() instanceof ChannelMessage.Propose(_, var proposal)) {
      proposal.changes().stream()
          .filter(Change::locks)
          .forEach(change -> checkProxy(change.proxy(), letter.to()));
    }
    return true;
  }

  private void checkProxy(Proxy proxy, int neighbour) {
    Check.HARM_BOUNDED.that(
        proxy.reserve() <= Math.ceilDiv(world.archive.terms(proxy.lease()).total() * 55, 1000),
        "%s locks too much interest in %s",
        hub,
        proxy);
    long lent =
        hub.leases().stream()
            .filter(lease -> lease.verdict() == null && crosses(lease, neighbour))
            .mapToLong(lease -> lease.terms().total())
            .sum();
    Check.HARM_BOUNDED.that(
        hasAnotherPolicy() || lent <= hub.policy.lending().capFor(neighbour),
        "%s lends %d, over its cap",
        hub,
        lent);
  }

  private static boolean crosses(LeaseView lease, int neighbour) {
    int there = lease.terms().parties().indexOf(neighbour);
    return (lease.left() != null && there == lease.position() - 1)
        || (lease.right() != null && there == lease.position() + 1);
  }

  private void onItem(Item item) {
    if (!(item instanceof Item.Deposit(int id, long total))
        || Long.valueOf(total).equals(sent.put(id, total))
        || isTheOwners(id)
        || hasAnotherPolicy()
        || !(hub.views().channel(id) instanceof ChannelView channel)) {
      return;
    }
    long more = total - channel.status().deposited().of(channel.side());
    if (more > 0 && isMatched(channel)) {
      matches++;
      checkShare(more);
    } else if (more > 0 && id >= world.genesis.channels().size() && hub.withdrawnAlone(id) == 0) {
      refills++;
    } else {
      return;
    }
    Check.HARM_BOUNDED.that(
        ownIn(channel) + more <= hub.policy.lending().capFor(channel.peer()),
        "%s deposits %d, over its cap, in %s",
        hub,
        more,
        channel);
  }

  private void checkShare(long more) {
    List<ChannelView> channels = new ArrayList<>();
    hub.views().channels(0, channels::add);
    long tied = channels.stream().filter(this::isMatched).mapToLong(this::ownIn).sum();
    long funds = world.chain.balance(hub.account).free() + tied;
    for (ChannelView channel : channels) {
      Status.Channel now = world.chain.channel(channel.status().id());
      funds += now.deposited().minus(channel.status().deposited()).of(channel.side());
    }
    Check.HARM_BOUNDED.that(
        tied + more <= funds * hub.policy.rebalancing().matchSharePpm() / 1_000_000,
        "%s adds %d to matches of %d, out of %d",
        hub,
        more,
        tied,
        funds);
  }

  private long ownIn(ChannelView channel) {
    long own = channel.free() + channel.withdrawing();
    for (LeaseView lease : hub.leases()) {
      LeaseTerms terms = lease.terms();
      int hop = terms.channels().indexOf(channel.status().id());
      Side side = hop == lease.position() ? Side.FIRST : Side.SECOND;
      Proxy proxy = side == Side.FIRST ? lease.right() : lease.left();
      if (hop >= 0 && proxy != null) {
        own +=
            (lease.verdict() == null ? proxy.locks(terms) : proxy.pays(terms, hop, lease.verdict()))
                .of(side);
      }
    }
    // A cheat may have drawn the channel into pots.
    return Math.clamp(own, 0, Math.max(0, channel.status().holds() - channel.peerFree()));
  }

  private boolean isMatched(ChannelView channel) {
    Status.Channel status = channel.status();
    return !status.closed()
        && status.second() == hub.account
        && !world.plan.isHub(status.first())
        && firstDeposits.getOrDefault(status.id(), 0L) == Newcomers.FIRST_DEPOSIT
        && world.chain.channels().stream()
            .noneMatch(any -> any.joins(status.first(), hub.account) && isTheOwners(any.id()));
  }

  private boolean isTheOwners(int channel) {
    return clients.requests.stream()
        .anyMatch(
            request ->
                switch (request.command) {
                  case Command.Deposit deposit ->
                      request.account == hub.account && deposit.channel() == channel;
                  // Whoever has taken most of its money out can come back with little as no
                  // newcomer.
                  case Command.Withdraw withdraw -> withdraw.channel() == channel;
                  default -> false;
                });
  }

  private boolean hasAnotherPolicy() {
    return clients.requests.stream()
        .anyMatch(
            request ->
                request.account == hub.account
                    && request.command instanceof Command.SetPolicy set
                    && !set.policy().equals(hub.policy));
  }
}
