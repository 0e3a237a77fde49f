package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** After the faults: everything must end unprompted, and then all money goes to the accounts. */
final class CashOut {
  private static final Set<ContractView.Phase> AT_REST =
      Set.of(ContractView.Phase.ENDED, ContractView.Phase.FAILED);

  private final World world;
  private final Clients clients;

  CashOut(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
  }

  /** A poor hub may refuse only while leases hold its reserve, or fees have eaten it. */
  private boolean hasRoom(int hub, Clients.Request open) {
    return !world.plan.isPoor(hub)
        || (world.host(hub).leases().stream()
                .allMatch(lease -> lease.terms().contract().equals(open.contract()))
            && world.chain.balance(hub).free() >= (world.plan.parties() + 1) * Plan.RESERVE);
  }

  /** Two honest traders can still open and settle a contract through an honest hub. */
  void tradeAgain() {
    List<Host> traders = world.honest().stream().filter(h -> !world.plan.isHub(h.account)).toList();
    List<Integer> hubs = world.plan.hubAccounts().stream().filter(world.plan::isHonest).toList();
    if (traders.size() < 2 || hubs.isEmpty() || world.plan.tight()) {
      return;
    }
    int first = traders.getFirst().account;
    int second = traders.getLast().account;
    int hub = hubs.getFirst();
    // A command still on its way could undo the policies below, or close a channel unseen.
    List.copyOf(clients.requests).stream()
        .filter(request -> world.plan.isHonest(request.account))
        .filter(
            request ->
                request.command instanceof Command.SetPolicy
                    || request.command instanceof Command.Publish
                    || request.command instanceof Command.CloseChannel)
        .forEach(this::await);
    Profile profile = world.genesis.accounts().get(hub).profile();
    for (int account : List.of(first, second, hub)) {
      await(clients.ask(account, new Command.SetPolicy(world.host(account).policy)));
    }
    await(clients.ask(hub, new Command.Publish(profile)));
    world.run(2);
    Blob params =
        new BalanceTerms(new Amounts(100, 100), world.height() + 2L * world.window()).toBlob();
    Route route = Route.via(List.of(hub));
    Clients.Request open =
        clients.ask(first, new Command.Open(second, BalanceRules.NAME, params, "", route));
    await(open);
    boolean pathIsOpen =
        world.chain.channels().stream()
            .filter(channel -> channel.joins(first, hub) || channel.joins(hub, second))
            .allMatch(Status.Channel::isUsable);
    Check.PROGRESS.that(
        open.isDone() || !pathIsOpen || !hasRoom(hub, open), "no open after the faults: %s", open);
    clients.ask(second, new Command.Update(open.contract(), new BalancePayment(7).toBlob()));
  }

  /** Every contract matures and every lease ends, whether or not the cheats take part. */
  void awaitTheEnd() {
    List<LeaseView> mandated = honestLeases().filter(this::isOnForgedMandates).toList();
    List<Hash> forged = mandated.stream().map(LeaseView::address).toList();
    long last = mandated.stream().mapToLong(CashOut::mandatesEnd).max().orElse(0);
    Predicate<LeaseView> excused = lease -> forged.contains(lease.address());
    awaitTheEnd(excused);
    world.runUntil(
        Math.clamp(last - world.height(), 0, 9L * world.plan.params().lease()),
        () -> honestLeases().filter(excused).noneMatch(it -> it.stage() == LeaseView.Stage.ACTIVE));
    if (unfinished(_ -> false).isPresent()) {
      awaitTheEnd(_ -> false);
    }
  }

  private void awaitTheEnd(Predicate<LeaseView> excused) {
    world.runUntil(patience(), () -> world.height() % 3 == 0 && unfinished(excused).isEmpty());
    Optional<String> stuck = unfinished(excused);
    Check.PROGRESS.that(stuck.isEmpty(), "still waiting: %s", stuck.orElse(""));
  }

  void closeChannels() {
    // An owner's close also keeps a channel that has closed already from being opened again.
    List<Clients.Request> forGood = new ArrayList<>();
    for (Status.Channel channel : world.chain.channels()) {
      channel.accounts().stream()
          .filter(account -> !channel.isUsable() && world.plan.isHonest(account))
          .forEach(
              account ->
                  forGood.add(clients.ask(account, new Command.CloseChannel(channel.id(), ""))));
    }
    forGood.forEach(this::await);
    int before;
    do {
      before = world.chain.channels().size();
      closeTheOpenOnes();
    } while (world.chain.channels().size() > before);
  }

  /** The audit goes by verdicts, and a hub may claim a pot after it has all of its money. */
  void awaitVerdicts() {
    world.runUntil(
        2L * world.window(),
        () ->
            world.chain.fastPots.keySet().stream()
                .map(world.chain.ledger::lease)
                .noneMatch(lease -> lease != null && lease.isBeingJudged()));
  }

  private boolean isKnownToItsOwners(Status.Channel channel) {
    return channel.accounts().stream()
        .filter(account -> channel.isUsable() && world.plan.isHonest(account))
        .allMatch(account -> world.host(account).views().channel(channel.id()) != null);
  }

  private void closeTheOpenOnes() {
    world.runUntil(
        world.window(), () -> world.chain.channels().stream().allMatch(this::isKnownToItsOwners));
    int count = world.chain.channels().size();
    for (Status.Channel channel : world.chain.channels()) {
      channel.accounts().stream()
          .filter(account -> channel.isUsable() && world.plan.isHonest(account))
          .findFirst()
          .ifPresent(
              account -> clients.ask(account, new Command.CloseChannel(channel.id(), "cash-out")));
    }
    awaitPayment(count);
    world.run(2);
    awaitTheEnd();
    // A proxy that was paid meanwhile is still owed if a pending hand-off left its channel short.
    awaitPayment(count);
  }

  private void awaitPayment(int count) {
    world.runUntil(
        patience(), () -> world.chain.channels().stream().limit(count).allMatch(this::isPaid));
    for (Status.Channel channel : world.chain.channels().subList(0, count)) {
      Check check = !channel.closed() ? Check.PROGRESS : Check.CHANNEL_PAYS;
      check.that(isPaid(channel), "a channel has not paid an honest party: %s", channel);
    }
  }

  private boolean isPaid(Status.Channel channel) {
    return channel.accounts().stream()
        .filter(world.plan::isHonest)
        .allMatch(account -> channel.closed() && channel.owed().of(channel.sideOf(account)) == 0);
  }

  private void await(Clients.Request request) {
    Check.PROGRESS.that(world.runUntil(patience(), request::hasEnded), "no outcome: %s", request);
  }

  /**
   * Two cheating ends can mandate a lease past the lease lengths that {@link #patience} allows, for
   * as long as they pay.
   */
  private boolean isOnForgedMandates(LeaseView lease) {
    if (lease.stage() != LeaseView.Stage.ACTIVE
        || world.plan.isHonest(lease.terms().parties().getFirst())
        || world.plan.isHonest(lease.terms().parties().getLast())) {
      return false;
    }
    return mandatesEnd(lease) > world.height() + 2L * world.plan.params().lease();
  }

  /** The last deadline that both ends of an active lease have allowed. */
  static long mandatesEnd(LeaseView lease) {
    return requireNonNull(lease.term()).mandates().stream()
        .mapToLong(Mandate::last)
        .min()
        .orElse(((LeaseVersion.Active) lease.term().version()).deadline());
  }

  private Stream<LeaseView> honestLeases() {
    return world.honest().stream().flatMap(host -> host.leases().stream());
  }

  private long patience() {
    return 2L * world.plan.params().lease() + 16L * world.window();
  }

  private Optional<String> unfinished(Predicate<LeaseView> excused) {
    for (Host host : world.honest()) {
      for (ContractView contract : host.contracts()) {
        if (!isAtRest(host, contract)) {
          return Optional.of(describe(host, contract));
        }
      }
      for (LeaseView lease : host.leases()) {
        if (lease.locked() != 0 && !isWithdrawnForGood(lease) && !excused.test(lease)) {
          return Optional.of(describe(host, lease));
        }
      }
      if (world.chain.balance(host.account).bonded() != 0) {
        return Optional.of(host + " has a bond out");
      }
    }
    return clients.requests.stream()
        .filter(request -> world.plan.isHonest(request.account) && !request.hasEnded())
        .findFirst()
        .map(Object::toString);
  }

  /** A closed channel pays what is left of a proxy, and an honest neighbour removes it. */
  boolean isWithdrawnForGood(LeaseView lease) {
    IntPredicate mayStay =
        hop ->
            !world.chain.channel(lease.terms().channels().get(hop)).closed()
                && lease.terms().parties().subList(hop, hop + 2).stream()
                    .anyMatch(
                        party -> !world.plan.isHonest(party) || world.host(party).isRetired());
    return lease.waitingFor().equals(LeaseView.WITHDRAWN_ALONE)
        && (lease.left() == null || mayStay.test(lease.position() - 1))
        && (lease.right() == null || mayStay.test(lease.position()));
  }

  /** A proxy that owes this end nothing may stay for as long as a silent neighbour likes. */
  private static boolean isAtRest(Host host, ContractView contract) {
    return contract.leases().isEmpty()
        ? AT_REST.contains(contract.phase())
        : contract.leases().stream()
            .map(lease -> requireNonNull(host.views().lease(lease)).verdict())
            .allMatch(
                verdict -> verdict instanceof Verdict.Closed || verdict instanceof Verdict.Voided);
  }

  private static String describe(Host host, Object view) {
    return host + " " + view;
  }
}
