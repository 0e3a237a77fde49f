package org.keelrow.protocol.party.account;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.PartyState;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.rules.Refusal;

/** A party's own business on the ledger: deposits, transfers, its listing and its fixings. */
final class LedgerRequests {
  private static final int MOST_UNDER_WAY = 256;

  /** All requests share the party's one record, and only posts of fixings are large. */
  private static final int MOST_BYTES_UNDER_WAY = 4 << 20;

  private LedgerRequests() {}

  static boolean isRunning(AccountContext c, long id) {
    return c.self.ledgerRequests().stream().anyMatch(request -> request.id() == id);
  }

  static void openChannel(AccountContext c, long id, int peer, long deposit) {
    Refusal.NOT_FOUND.unless(c.directory.listing(peer) != null, "no such party");
    Refusal.INVALID.unless(peer != c.account, "a channel needs another party");
    Refusal.WRONG_STATE.unless(
        !c.directory.neighbours(c.account).containsKey(peer)
            && !any(c, item -> item instanceof Item.OpenChannel open && open.peer() == peer),
        "there is a channel with this party already; deposit into it");
    var open = new Item.OpenChannel(peer, id >>> 2, deposit);
    while (outcome(c, open) >= 0) {
      // A request that is forgotten had this id, and its channel has closed.
      open = new Item.OpenChannel(peer, open.nonce() + 1, deposit);
    }
    afford(c, deposit, price(c, List.of(open)), reserveFor(c, open));
    start(c, id, List.of(open));
  }

  static boolean isDepositing(AccountContext c, ChannelFacts channel) {
    return any(
        c, item -> item instanceof Item.Deposit deposit && deposit.channel() == channel.id());
  }

  static void deposit(AccountContext c, ChannelFacts channel, long id, long amount) {
    Refusal.DISPUTED.unless(channel.isUsable(), "the channel is closing or closed");
    Refusal.OVERLOADED.unless(!isDepositing(c, channel), "another deposit is under way");
    afford(c, amount, 0, c.port.feeReserveToFund(channel));
    long total = channel.status().deposited().of(channel.side()) + amount;
    start(c, id, List.of(new Item.Deposit(channel.id(), total)));
  }

  static void transfer(AccountContext c, long id, int to, long amount, String reference) {
    Refusal.NOT_FOUND.unless(c.directory.listing(to) != null, "no such party");
    Refusal.WRONG_STATE.unless(
        reference.isEmpty() || c.directory.edition().hasPayments(),
        "the ledger takes no reference until its operator upgrades it");
    long sequence = nextSequence(c);
    afford(c, amount, 0);
    start(c, id, List.of(new Item.Transfer(sequence, to, amount, reference)));
  }

  static void toIssuer(AccountContext c, long id, Command.ToIssuer command) {
    long sequence = nextSequence(c);
    if (command.objection() instanceof Reply.Failed(Refusal code, String detail, _)) {
      throw code.because(detail);
    }
    switch (command.item()) {
      case Item.Redeem(_, int issuer, long amount, String reference) -> {
        afford(c, amount, 0);
        start(c, id, List.of(new Item.Redeem(sequence, issuer, amount, reference)));
      }
      case Item.Endorse(_, IssuerOrder order) -> {
        afford(c, 0, 0);
        start(c, id, List.of(new Item.Endorse(sequence, order)));
      }
      default -> throw Refusal.INVALID.because("not an item for an issuer");
    }
  }

  /** Only one item has it at a time, so the balance shows whether that one has acted. */
  private static long nextSequence(AccountContext c) {
    Refusal.OVERLOADED.unless(
        !any(c, Item.Sequenced.class::isInstance), "another transfer is under way");
    return c.self.balance().transfers();
  }

  static boolean isUsingASequence(AccountContext c) {
    return any(c, item -> item instanceof Item.Sequenced || item instanceof Item.Register);
  }

  static void sponsor(AccountContext c, long id, Item.Register registration) {
    Refusal.WRONG_STATE.unless(
        c.directory.accountWithKey(registration.key()) == null,
        "that key is registered already; to fund its account, make a transfer");
    String name = registration.profile().name();
    Refusal.WRONG_STATE.unless(c.directory.accountNamed(name) == null, "the name is taken");
    Refusal.OVERLOADED.unless(
        !isUsingASequence(c), "another transfer or registration is under way");
    List<Item> items = Sponsorships.items(c, registration);
    afford(c, registration.funds(), price(c, items) + (items.size() - 1) * c.params.fee());
    start(c, id, items);
  }

  static void publish(AccountContext c, long id, Command.Publish publish) {
    Profile profile = publish.profile();
    Status.Listing listing = requireNonNull(c.directory.listing(c.account));
    Refusal.INVALID.unless(profile.name().equals(listing.profile().name()), "a name never changes");
    Refusal.OVERLOADED.unless(
        !any(c, Item.Publish.class::isInstance), "another change is under way");
    Refusal.OVERLOADED.unless(
        publish.basis() == Command.Publish.ANY || publish.basis() == listing.revision(),
        "another change has just been made");
    Profile.Offer before = listing.profile().offer();
    // Withdrawing an offer or giving a new address protects the party, as its reserve does.
    if (profile.offer() != null && !profile.offer().equals(before)) {
      afford(c, 0, 0);
    }
    start(c, id, List.of(new Item.Publish(listing.revision() + 1, profile)));
    if (profile.offer() != null
        && (before == null || profile.offer().ratePpm() < before.ratePpm())) {
      c.self.lowersItsPrice(c.height());
    } else if (profile.offer() == null && before != null) {
      c.self.withdraws(before);
    }
  }

  static void postFixings(AccountContext c, long id, Command.PostFixings post) {
    Refusal.INVALID.unless(
        !post.values().isEmpty() && post.values().size() <= Command.PostFixings.MAX_VALUES,
        "post 1 to 5,000 values");
    post(c, id, itemsOf(c, post));
  }

  /** Two at once could seal each other's prices. */
  static void postCurve(AccountContext c, long id, Command.PostCurve post) {
    Refusal.OVERLOADED.unless(!any(c, CurvePosts::isSeal), "another curve is under way");
    post(c, id, CurvePosts.items(c.directory, c.params, c.account, post));
  }

  private static void post(AccountContext c, long id, List<Item> items) {
    Refusal.OVERLOADED.unless(
        new Out().list(c.self.ledgerRequests()).list(items).size() <= MOST_BYTES_UNDER_WAY,
        "too many fixings are on their way to the ledger");
    afford(c, 0, price(c, left(c, items)));
    start(c, id, items);
  }

  static long checkFixings(AccountContext c, Command.CheckFixings check) {
    List<Item> left = left(c, itemsOf(c, check.post()));
    long cost = check.costBefore() + (left.isEmpty() ? 0 : price(c, left) + c.params.fee());
    afford(c, 0, Math.max(0, cost - c.params.fee()));
    return cost;
  }

  private static List<Item> itemsOf(AccountContext c, Command.PostFixings post) {
    List<Command.PostFixings.Value> values = FixingPosts.checked(c.directory, c.account, post);
    List<Item.PostFixing> underWay =
        c.self.ledgerRequests().stream()
            .flatMap(request -> request.items().stream())
            .filter(Item.PostFixing.class::isInstance)
            .map(Item.PostFixing.class::cast)
            .toList();
    return List.copyOf(FixingRevisions.of(c.directory.fixings(), c.account, underWay, values));
  }

  /** What the ledger account can spend and still hand off every lease and claim every channel. */
  static long spendable(AccountContext c) {
    long spendable = c.self.balance().free() - c.port.feeReserve() - c.params.fee() - underWay(c);
    return c.self.ledgerRequests().size() < MOST_UNDER_WAY ? spendable : 0;
  }

  /** What the requests under way will take from the ledger account, or add to its reserve. */
  static long underWay(AccountContext c) {
    long cents = 0;
    for (PartyState.LedgerRequest request : c.self.ledgerRequests()) {
      Item last = request.items().getLast();
      cents += c.params.fee() + price(c, request.items()) + cost(c, last) + reserveFor(c, last);
    }
    return cents;
  }

  /** The items under way that will pay money out, and how much. */
  static Map<Item, Long> unpaid(AccountContext c) {
    Map<Item, Long> unpaid = new LinkedHashMap<>();
    for (PartyState.LedgerRequest request : c.self.ledgerRequests()) {
      Item last = request.items().getLast();
      if (cost(c, last) > 0 && !hasLanded(c, last)) {
        unpaid.put(last, cost(c, last));
      }
    }
    return unpaid;
  }

  static boolean hasLanded(AccountContext c, Item item) {
    return outcome(c, item) >= 0;
  }

  /** Fails the request whose signature a block has taken as too late. */
  static void onRefused(AccountContext c, Payment refusal) {
    for (PartyState.LedgerRequest request : c.self.ledgerRequests()) {
      if (request.items().getFirst() instanceof Item.Endorse signed
          && signed.sequence() + 1 == refusal.number()) {
        c.requests.resolve(
            request.id(), new Reply.Failed(Refusal.valueOf(refusal.reference()), refusal.note()));
        c.self.remove(request);
      }
    }
  }

  /**
   * Ends a signature under this number if a block that the party has missed took it. A refused one
   * uses up its number too, and only that block told which it was.
   */
  static void onTakenUnseen(AccountContext c, long sequence) {
    for (PartyState.LedgerRequest request : c.self.ledgerRequests()) {
      if (request.items().getFirst() instanceof Item.Endorse signed
          && signed.sequence() == sequence
          && hasLanded(c, signed)
          && c.directory.edition().showsOrdersEnds()) {
        c.requests.resolve(
            request.id(),
            new Reply.Failed(
                Refusal.TOO_OLD,
                "this node missed the block that took or refused the signature; look at the"
                    + " issuer's orders, or sign again under a new id, since an order acts once"));
        c.self.remove(request);
      }
    }
  }

  static void atBlock(AccountContext c) {
    for (PartyState.LedgerRequest request : c.self.ledgerRequests()) {
      List<Item> left = left(c, request.items());
      if (isOvertaken(c, request.items().getFirst())) {
        c.requests.resolve(
            request.id(),
            new Reply.Failed(Refusal.OVERLOADED, "another change has just been made"));
      } else if (left.isEmpty()) {
        c.requests.succeed(request.id(), Reply.Done.with(numberOf(c, request.items())));
      } else if (c.height() < request.expiry()) {
        if ((c.height() - request.since()) % 3 == 0) {
          submit(c, request, left);
        }
        continue;
      } else if (hasBegun(c, request)) {
        var rest =
            new PartyState.LedgerRequest(
                request.id(), request.items(), request.since(), c.margins.expiry(c.height()));
        c.self.add(rest);
        submit(c, rest, left);
      } else {
        c.requests.resolve(
            request.id(), new Reply.Failed(Refusal.EXPIRED, "the ledger did not take it in time"));
      }
      c.self.remove(request);
    }
  }

  /**
   * Whether a part of it is on the ledger. It can then no longer fail, so it goes on until done.
   */
  private static boolean hasBegun(AccountContext c, PartyState.LedgerRequest request) {
    // A fixing that was there before is no part of what the request has done.
    return request.items().stream()
        .anyMatch(
            item -> outcome(c, item) > (item instanceof Item.PostFixing ? request.since() : -1));
  }

  /**
   * Whether another listing has taken a change's revision. A repeat then works the change out anew.
   */
  private static boolean isOvertaken(AccountContext c, Item item) {
    return item instanceof Item.Publish publish
        && outcome(c, item) >= 0
        && !requireNonNull(c.directory.listing(c.account)).profile().equals(publish.profile());
  }

  private static long numberOf(AccountContext c, List<Item> items) {
    if (items.getFirst() instanceof Item.Redeem redeem) {
      return redeem.sequence() + 1;
    }
    return items.getFirst() instanceof Item.Register registration
        ? outcome(c, registration)
        : items.stream().mapToLong(item -> outcome(c, item)).max().orElseThrow();
  }

  private static void submit(AccountContext c, PartyState.LedgerRequest request, List<Item> left) {
    c.outbox.submitAll(
        Sponsorships.due(c, request.items(), CurvePosts.due(left)), request.expiry());
  }

  private static void start(AccountContext c, long id, List<Item> items) {
    Refusal.OVERLOADED.unless(
        c.self.ledgerRequests().size() < MOST_UNDER_WAY, "too many ledger requests are under way");
    Refusal.INSUFFICIENT_FUNDS.unless(
        c.self.balance().free() >= c.params.fee(), "the account cannot pay the fee");
    // What could not be read back must never be saved.
    items.forEach(item -> In.decode(item.encode(), Item::read));
    PartyState.LedgerRequest request =
        new PartyState.LedgerRequest(id, items, c.height(), c.margins.expiry(c.height()));
    c.self.add(request);
    List<Item> left = left(c, items);
    if (!left.isEmpty()) {
      submit(c, request, left);
    }
  }

  /** Those that the ledger does not show yet. */
  private static List<Item> left(AccountContext c, List<Item> items) {
    return items.stream().filter(item -> outcome(c, item) < 0).toList();
  }

  private static void afford(AccountContext c, long amount, long price) {
    afford(c, amount, price, 0);
  }

  private static void afford(AccountContext c, long amount, long price, long addedReserve) {
    Refusal.INVALID.unless(amount >= 0 && amount <= In.MAX_CENTS, "the amount is out of range");
    Refusal.OVERLOADED.unless(
        c.self.ledgerRequests().size() < MOST_UNDER_WAY, "too many ledger requests are under way");
    long spendable = spendable(c) - addedReserve;
    if (amount + price > spendable) {
      throw Refusal.INSUFFICIENT_FUNDS.because(
          "the ledger account has "
              + Amounts.dollars(Math.max(0, spendable))
              + " beyond its reserve for fees and bonds"
              + (price == 0
                  ? ""
                  : ", and the ledger charges " + Amounts.dollars(price) + " for this"));
    }
  }

  /** What the ledger charges for items, beyond the fee for one place. */
  private static long price(AccountContext c, List<Item> items) {
    double all = items.stream().mapToDouble(item -> c.directory.priceOf(item, c.params)).sum();
    return Math.clamp((long) all - c.params.fee(), 0, In.MAX_CENTS);
  }

  /** A channel that holds the party's money may need a claim. */
  private static long reserveFor(AccountContext c, Item item) {
    return switch (item) {
      case Item.OpenChannel open when open.deposit() > 0 -> c.port.feeReserveToFund(null);
      case Item.Deposit deposit -> c.port.feeReserveToFund(c.port.channel(deposit.channel()));
      default -> 0;
    };
  }

  private static long cost(AccountContext c, Item item) {
    return switch (item) {
      case Item.OpenChannel open -> open.deposit();
      case Item.Deposit deposit -> Math.max(0, deposit.total() - deposited(c, deposit));
      case Item.Transfer transfer -> transfer.amount();
      case Item.Redeem redeem -> redeem.amount();
      case Item.Register registration -> registration.funds();
      default -> 0;
    };
  }

  /** The reply's number once the ledger shows the item, and until then -1. */
  private static long outcome(AccountContext c, Item item) {
    return switch (item) {
      case Item.OpenChannel open ->
          c.port.channels().stream()
              .filter(
                  ch ->
                      ch.side() == Side.FIRST
                          && ch.peer() == open.peer()
                          && ch.status().nonce() == open.nonce())
              .mapToLong(ChannelFacts::id)
              .findAny()
              .orElse(-1);
      case Item.Deposit deposit -> deposited(c, deposit) >= deposit.total() ? c.height() : -1;
      case Item.Sequenced next -> c.self.balance().transfers() > next.sequence() ? c.height() : -1;
      case Item.Register registration ->
          Objects.requireNonNullElse(c.directory.accountWithKey(registration.key()), -1);
      case Item.Publish publish ->
          requireNonNull(c.directory.listing(c.account)).revision() >= publish.revision()
              ? c.height()
              : -1;
      case Item.PostFixing fixing ->
          c.directory
              .fixings()
              .heightOf(c.account, fixing.index(), fixing.date(), fixing.revision());
      default -> throw new IllegalStateException("not a request: " + item);
    };
  }

  private static long deposited(AccountContext c, Item.Deposit deposit) {
    ChannelFacts channel = requireNonNull(c.port.channel(deposit.channel()));
    return channel.status().deposited().of(channel.side());
  }

  private static boolean any(AccountContext c, Predicate<Item> test) {
    return c.self.ledgerRequests().stream()
        .anyMatch(request -> test.test(request.items().getLast()));
  }
}
