package org.keelrow.protocol.ledger;

import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Banked;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Prices;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.RuleBook;

/** All objects on the ledger, and which rule judges each kind of item. */
final class State {
  final Params params;
  final Changes changes = new Changes();
  final Accounts accounts;
  final WindowBudget budget;
  final Disputes disputes;
  final Channels channels;
  final ColdRecords cold;
  final Leases leases;
  final Contracts contracts;
  final Issuers issuers;
  private final Payouts payouts;
  private final NoticeRules notices;
  private final Scheme scheme;
  private final RuleBook rules;

  State(Params params, Scheme scheme, RuleBook rules, ColdStore store, long centsAtGenesis) {
    this.params = params;
    this.scheme = scheme;
    this.rules = rules;
    accounts = new Accounts(scheme, changes);
    budget = new WindowBudget(params);
    disputes = new Disputes(params, accounts, budget);
    channels = new Channels(accounts, disputes, changes);
    cold = new ColdRecords(store);
    leases = new Leases(params, accounts, channels, disputes, changes, cold);
    contracts = new Contracts(params, accounts, disputes, changes, cold);
    issuers = new Issuers(params, accounts, cold, centsAtGenesis);
    notices = new NoticeRules(accounts, leases, contracts);
    payouts = new Payouts(rules, accounts, channels, leases, contracts);
  }

  void start(Genesis genesis) {
    adopt(genesis.edition(), 0);
    long issued = 0;
    for (Genesis.Account account : genesis.accounts()) {
      String name = account.profile().name();
      Malformed.unless(scheme.isSound(account.key()), name + " has an unsound key");
      Malformed.unless(
          !accounts.isTaken(account.key(), name), name + " repeats another's name or key");
      issued = issue(issued, account.balance());
      accounts.create(account.key(), account.profile(), account.balance());
    }
    for (Genesis.Channel channel : genesis.channels()) {
      Malformed.unless(
          channel.first() != channel.second()
              && accounts.find(channel.first()) != null
              && accounts.find(channel.second()) != null,
          "a channel joins two different accounts");
      issued = issue(issue(issued, channel.deposits().first()), channel.deposits().second());
      channels.create(channel.first(), channel.second(), 0, channel.deposits());
    }
    Malformed.unless(
        edition().suits(genesis.accounts().size()), "too many issuers, or one with no account");
    changes.drain();
  }

  Edition edition() {
    return accounts.directory().edition();
  }

  /** Followers hear of it in the block at that height. */
  void adopt(Edition edition, long from) {
    requireSupport(edition);
    if (!edition.isFirst()) {
      accounts.restore(new Status.Rules(edition, from));
    }
  }

  void requireSupport(Edition edition) {
    if (!rules.latest().includes(edition)) {
      throw new UnsupportedEdition(edition, rules.latest());
    }
  }

  /** Notes a new edition, and the block's time if it has one that is off the beat. */
  void beginBlock(long height, long epochMs) {
    Directory directory = accounts.directory();
    if (directory.rules().from() == height) {
      changes.note(height, directory.rules());
    }
    if (!edition().isFirst()
        && epochMs > 0
        && directory.times().isOffBeat(height, epochMs, params.blockMs())) {
      accounts.announce(height, new Status.Time(height, epochMs));
    }
  }

  /** The edition and the blocks' times. */
  List<Status> calendar() {
    List<Status> statuses = new ArrayList<>();
    if (!edition().isFirst()) {
      statuses.add(accounts.directory().rules());
    }
    statuses.addAll(accounts.directory().times().all());
    return statuses;
  }

  /**
   * Judges an item for the block at a height. Its signatures are not looked at here.
   *
   * @throws Refused if the item is not acceptable
   */
  Plan plan(int sender, Item item, long height) {
    Plan plan = effectOf(sender, item, height);
    Repeats.refuse(this, item);
    long price = Prices.of(item, params, accounts.directory(), channels.count());
    return plan.at(Math.max(plan.price(), price));
  }

  private Plan effectOf(int sender, Item item, long height) {
    return switch (item) {
      case Item.Register register -> accounts.register(sender, register);
      case Item.Publish publish -> accounts.publish(sender, publish, height);
      case Item.Transfer transfer ->
          accounts.inSequence(sender, transfer, () -> accounts.transfer(sender, transfer));
      case Item.Redeem redeem ->
          accounts.inSequence(
              sender, redeem, () -> issuers.redemptions.ask(sender, redeem, height));
      case Item.Endorse endorse ->
          accounts.inSequence(
              sender, endorse, () -> issuers.endorse(sender, endorse.order(), height));
      case Item.PostFixing fixing -> accounts.postFixing(sender, fixing, height);
      case Item.OpenChannel open -> channels.open(sender, open);
      case Item.Deposit deposit -> channels.deposit(sender, deposit);
      case Item.Withdraw withdraw ->
          channels.withdraw(sender, withdraw.withdrawal().body(), height);
      case Item.ClaimChannel claim -> channels.claim(sender, claim, height);
      case Item.WithdrawAlone ask -> channels.withdrawAlone(sender, ask, height);
      case Item.ProveProxy proof -> payouts.proveProxy(sender, proof);
      case Item.ClaimLease claim -> leases.claim(sender, claim, height);
      case Item.HandOff handOff -> leases.handOff(sender, handOff, height);
      case Item.FastHandOff handOff -> leases.handOffFast(sender, handOff, height);
      case Item.ShortHandOff handOff -> {
        Refusal.INVALID.unless(
            edition().packsTightly(), "the ledger's edition has no short hand-offs");
        yield leases.handOffFast(sender, handOff.expand(channels::endsOf), height);
      }
      case Item.ClaimPot claim -> leases.claimPot(sender, claim.lease(), claim.version(), height);
      case Item.ClaimContract claim -> contracts.claim(sender, claim, height);
      case Item.ThawContract thaw -> contracts.thaw(sender, thaw.thaw().body(), leases, height);
      case Item.Notice notice -> notices.give(sender, notice, height);
      case Item.PayProxy pay -> payouts.payProxy(sender, pay);
      case Item.ReleasePot release -> payouts.release(sender, release.release().body(), height);
      case Item.CollectPot collect -> payouts.collect(sender, collect.lease(), height);
    };
  }

  Status.@Nullable Channel channel(int id) {
    Channels.Held held = channels.find(id);
    return held == null ? null : held.status();
  }

  void endBlock(long height) {
    endWindows(height);
    issuers.endBlock(height);
    accounts.endBlock();
  }

  private void endWindows(long height) {
    for (Dispute dispute : disputes.endingAt(height)) {
      switch (dispute.kind()) {
        case CHANNEL -> channels.close(Dispute.channelOf(dispute.key()));
        case LONE_WITHDRAWAL -> channels.payWithdrawal(Dispute.channelOf(dispute.key()));
        case CONTRACT, CONTRACT_NOTICE -> contracts.endWindow(dispute.key());
        case LEASE_NOTICE -> leases.endNotice(dispute.key(), (int) dispute.claimed(), height);
        case LEASE_CLAIM, HAND_OFF, BARE_HAND_OFF, POT_CLAIM -> leases.decide(dispute.key());
      }
    }
  }

  Status statusOf(Dispute dispute) {
    return switch (dispute.kind()) {
      case CHANNEL, LONE_WITHDRAWAL -> channels.get(Dispute.channelOf(dispute.key())).status();
      case CONTRACT, CONTRACT_NOTICE -> contracts.get(dispute.key()).status();
      case LEASE_CLAIM, HAND_OFF, BARE_HAND_OFF, POT_CLAIM, LEASE_NOTICE ->
          leases.get(dispute.key()).status();
    };
  }

  List<Status> publicStatuses() {
    List<Status> statuses = new ArrayList<>(calendar());
    statuses.addAll(accounts.listings());
    channels.all().forEach(held -> statuses.add(held.status()));
    statuses.addAll(accounts.directory().fixings().all());
    return statuses;
  }

  List<Status> balances(Collection<Integer> wanted) {
    List<Status> statuses = new ArrayList<>();
    wanted.stream().distinct().map(accounts::find).filter(Objects::nonNull).forEach(statuses::add);
    return statuses;
  }

  /** The leases and contracts of these accounts, or of all, as they are now. */
  Supplier<Stream<Status>> records(@Nullable IntSet wanted) {
    Supplier<Stream<ColdStore.Row>> allLeases = leases.table().copy();
    Supplier<Stream<ColdStore.Row>> allContracts = contracts.table().copy();
    Supplier<Stream<ColdStore.Row>> finished = cold.concerning(wanted);
    return () -> {
      List<ColdStore.Row> ownLeases = allLeases.get().filter(row -> row.concerns(wanted)).toList();
      List<ColdStore.Row> ownContracts =
          allContracts.get().filter(row -> row.concerns(wanted)).toList();
      Set<Hash> onHeap = new ObjectOpenHashSet<>(ownLeases.size() + ownContracts.size());
      ownLeases.forEach(row -> onHeap.add(row.address()));
      ownContracts.forEach(row -> onHeap.add(row.address()));
      return Stream.concat(
          Stream.<Status>concat(
              ownLeases.stream().map(row -> leases.table().decode(row).status()),
              ownContracts.stream().map(row -> contracts.table().decode(row).status())),
          finished
              .get()
              .filter(row -> row.concerns(wanted) && !onHeap.contains(row.address()))
              .map(this::coldStatus));
    };
  }

  private Status coldStatus(ColdStore.Row row) {
    Leases.Held lease = leases.table().decodeCold(row.value());
    return lease == null
        ? Objects.requireNonNull(contracts.table().decodeCold(row.value())).status()
        : lease.status();
  }

  Totals totals() {
    Collection<Status.Balance> balances = accounts.balances();
    return new Totals(
        balances.stream().mapToLong(Status.Balance::free).sum(),
        balances.stream().mapToLong(Status.Balance::bonded).sum(),
        channels.all().stream().mapToLong(held -> held.status().holds()).sum(),
        leases.table().inPots(),
        balances.stream().mapToLong(Status.Balance::feesPaid).sum(),
        balances.stream().mapToLong(Status.Balance::bondsLost).sum(),
        balances.stream().map(Status.Balance::banked).reduce(Banked.NONE, Banked::plus));
  }

  /** With all money bounded, no balance or sum of balances can overflow. */
  private static long issue(long issued, long cents) {
    Malformed.unless(cents >= 0 && cents <= In.MAX_CENTS - issued, "too much money at genesis");
    return issued + cents;
  }
}
