package org.keelrow.protocol.ledger;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Banked;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.rules.Refusal;

/** Accounts: their money, their listings and the fixings that they publish. */
final class Accounts {
  /** Each is an event for the payee, so this bounds what one block can make a party write. */
  private static final int MOST_TRANSFERS_OF_A_PAIR = 16;

  /** By payer and payee, in the block that is being made. */
  private final Map<List<Integer>, Integer> transfersInBlock = new ConcurrentHashMap<>();

  private final Changes changes;
  private final Directory directory;
  private final Map<Integer, Status.Balance> balances = new ConcurrentHashMap<>();
  private final Int2LongOpenHashMap inChannels = new Int2LongOpenHashMap();

  Accounts(Scheme scheme, Changes changes) {
    this.changes = changes;
    directory = new Directory(scheme);
  }

  /** Listings, keys and fixings. It is not told of channels. */
  Directory directory() {
    return directory;
  }

  Status.@Nullable Balance find(int account) {
    return balances.get(account);
  }

  Status.Balance get(int account) {
    Status.Balance balance = find(account);
    if (balance == null) {
      throw Refusal.NOT_FOUND.because("no such account");
    }
    return balance;
  }

  /** It costs no miss of the cache, as {@link #get} does. */
  void requireKnown(int account) {
    Refusal.NOT_FOUND.unless(account < balances.size(), "no such account");
  }

  Collection<Status.Balance> balances() {
    return balances.values();
  }

  List<Status.Listing> listings() {
    return IntStream.range(0, directory.accounts()).mapToObj(this::listing).toList();
  }

  /** An account's claim on a full lane or queue: what it has on deposit, and never zero. */
  long weight(int account) {
    Status.Balance balance = get(account);
    return 1 + balance.free() + balance.bonded() + inChannels.get(account);
  }

  void countInChannels(int account, long change) {
    inChannels.addTo(account, change);
  }

  boolean isTaken(Blob key, String name) {
    return directory.accountWithKey(key) != null || directory.accountNamed(name) != null;
  }

  Plan register(int sender, Item.Register item) {
    String name = item.profile().name();
    Integer owner = directory.accountWithKey(item.key());
    Refusal.ALREADY_DONE.unless(
        owner == null || !owner.equals(directory.accountNamed(name)), "already registered");
    Refusal.INVALID.unless(!isTaken(item.key(), name), "the name or the key is taken");
    return Plan.spending(
        item.funds(),
        () -> {
          credit(sender, -item.funds());
          create(item.key(), item.profile(), item.funds());
        });
  }

  Plan publish(int sender, Item.Publish item, long height) {
    Status.Listing old = listing(sender);
    Refusal.ALREADY_DONE.unless(item.revision() > old.revision(), "not a higher revision");
    Refusal.INVALID.unless(
        item.profile().name().equals(old.profile().name()), "a name never changes");
    boolean rises = item.profile().isDearerThan(old.profile()) && !directory.edition().isFirst();
    long roseAt = rises ? height : old.roseAt();
    var listing = new Status.Listing(sender, old.key(), item.revision(), item.profile(), roseAt);
    return Plan.of(() -> announce(sender, listing));
  }

  Plan transfer(int sender, Item.Transfer item) {
    Refusal.INVALID.unless(get(item.to()).account() != sender, "a transfer to oneself");
    boolean shown = directory.edition().hasPayments() && item.amount() > 0;
    Refusal.INVALID.unless(shown || item.reference().isEmpty(), "it can have no reference");
    List<Integer> pair = List.of(sender, item.to());
    Refusal.NOT_READY.unless(
        transfersInBlock.getOrDefault(pair, 0) < MOST_TRANSFERS_OF_A_PAIR,
        "this block has enough transfers to that payee");
    return Plan.spending(
        item.amount(),
        () -> {
          credit(sender, -item.amount());
          credit(item.to(), item.amount());
          if (shown) {
            transfersInBlock.merge(pair, 1, Integer::sum);
            show(
                new Payment(
                    Payment.Kind.TRANSFER,
                    sender,
                    item.to(),
                    item.sequence() + 1,
                    item.amount(),
                    item.reference(),
                    ""));
          }
        });
  }

  /** Lets an item act only in its turn, and so only once. */
  Plan inSequence(int sender, Item.Sequenced item, Supplier<Plan> rule) {
    long made = get(sender).transfers();
    Refusal.ALREADY_DONE.unless(item.sequence() >= made, "that sequence number has been used");
    Plan plan = rule.get();
    Refusal.NOT_READY.unless(item.sequence() == made, "an earlier item is missing");
    return plan.andThen(() -> add(sender, 0, 0, 0, 0, 1));
  }

  /** Books an issue, or a step of a redemption, to a member's account. */
  void bank(int member, Banked change, Payment payment) {
    Status.Balance old = get(member);
    save(
        new Status.Balance(
            member,
            old.free() + change.net(),
            old.bonded(),
            old.feesPaid(),
            old.bondsLost(),
            old.transfers(),
            old.banked().plus(change)));
    show(payment);
  }

  private void show(Payment payment) {
    changes.note(payment, payment);
  }

  void endBlock() {
    transfersInBlock.clear();
  }

  Plan postFixing(int sender, Item.PostFixing item, long height) {
    Refusal.INVALID.unless(
        item.isBare() || !directory.edition().isFirst(),
        "the ledger takes no unit or holiday until its operator upgrades it");
    Refusal.ALREADY_DONE.unless(
        item.revision() > directory.fixings().revision(sender, item.index(), item.date()),
        "not a higher revision");
    Status.Fixing fixing = item.postedBy(sender, height);
    return Plan.of(() -> announce(fixing, fixing));
  }

  void create(Blob key, Profile profile, long funds) {
    int account = balances.size();
    save(new Status.Balance(account, funds, 0, 0, 0, 0));
    announce(account, new Status.Listing(account, key, 0, profile));
  }

  void credit(int account, long cents) {
    add(account, cents, 0, 0, 0, 0);
  }

  void burnFee(int account, long fee) {
    add(account, -fee, 0, fee, 0, 0);
  }

  void postBond(int account, long bond) {
    add(account, -bond, bond, 0, 0, 0);
  }

  void endBond(int account, long bond, boolean lost) {
    add(account, lost ? 0 : bond, -bond, 0, lost ? bond : 0, 0);
  }

  /** Takes any status but that of a channel, lease or contract, and tells nobody. */
  void restore(Status status) {
    if (status instanceof Status.Balance balance) {
      balances.put(balance.account(), balance);
    } else {
      directory.apply(new Block(0, false, List.of(), List.of(status)));
    }
  }

  private Status.Listing listing(int account) {
    Status.Listing listing = directory.listing(account);
    if (listing == null) {
      throw Refusal.NOT_FOUND.because("no such account");
    }
    return listing;
  }

  private void add(int account, long free, long bonded, long fees, long lost, long transfers) {
    if ((free | bonded | fees | lost | transfers) == 0) {
      return;
    }
    Status.Balance old = get(account);
    save(
        new Status.Balance(
            account,
            old.free() + free,
            old.bonded() + bonded,
            old.feesPaid() + fees,
            old.bondsLost() + lost,
            old.transfers() + transfers,
            old.banked()));
  }

  private void save(Status.Balance balance) {
    announce(balance.account(), balance);
  }

  void announce(Object id, Status status) {
    restore(status);
    changes.note(id, status);
  }
}
