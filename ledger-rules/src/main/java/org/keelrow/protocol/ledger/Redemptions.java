package org.keelrow.protocol.ledger;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Banked;
import org.keelrow.protocol.chain.IssuerBook;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.rules.Refusal;

/** The money that members have asked issuers to redeem. */
final class Redemptions {
  private static final int MOST_OF_A_MEMBER = 8;

  private final Params params;
  private final Accounts accounts;
  private final Map<Integer, List<IssuerBook.Redemption>> byMember = new ConcurrentHashMap<>();

  /** All wait equally long, so the oldest is the first to run out. */
  private final SequencedSet<IssuerBook.Redemption> byAge = new LinkedHashSet<>();

  Redemptions(Params params, Accounts accounts) {
    this.params = params;
    this.accounts = accounts;
  }

  Plan ask(int member, Item.Redeem item, long height) {
    int issuer = accounts.directory().edition().issuer(item.issuer()).account();
    Refusal.INVALID.unless(item.amount() > 0, "the amount must be above 0");
    Refusal.WRONG_STATE.unless(
        of(member).size() < MOST_OF_A_MEMBER,
        "a member can have only " + MOST_OF_A_MEMBER + " redemptions open");
    var asked =
        new Payment(
            Payment.Kind.REDEMPTION_ASKED,
            member,
            issuer,
            item.sequence() + 1,
            item.amount(),
            item.reference(),
            "");
    return Plan.spending(
        item.amount(),
        () -> {
          add(new IssuerBook.Redemption(asked, height + params.issuerPatience()));
          accounts.bank(member, new Banked(0, item.amount(), 0), asked);
        });
  }

  /** The open one that an order names. */
  Optional<IssuerBook.Redemption> namedBy(IssuerOrder order) {
    return of(order.member()).stream()
        .filter(
            open ->
                open.asked().number() == order.redemption() && open.asked().to() == order.issuer())
        .findAny();
  }

  void redeem(IssuerBook.Redemption open, String bankReference) {
    end(open, open.asked().amount(), open.asked().endedAs(Payment.Kind.REDEEMED, bankReference));
  }

  void giveBack(IssuerBook.Redemption open, String reason) {
    end(open, 0, open.asked().endedAs(Payment.Kind.REDEMPTION_RETURNED, reason));
  }

  /** Tells of each as the order that would have done the same, and says whether there were any. */
  boolean returnOverdue(long height, Consumer<IssuerOrder> returned) {
    int before = byAge.size();
    while (!byAge.isEmpty() && byAge.getFirst().returnsAt() <= height) {
      Payment asked = byAge.getFirst().asked();
      String reason = "the issuer did not answer in time";
      giveBack(byAge.getFirst(), reason);
      returned.accept(IssuerOrder.giveBack(asked.to(), asked.from(), asked.number(), reason));
    }
    return byAge.size() < before;
  }

  /** Oldest first. */
  List<IssuerBook.Redemption> all() {
    return List.copyOf(byAge);
  }

  void add(IssuerBook.Redemption open) {
    int member = open.asked().from();
    byMember.put(member, Stream.concat(of(member).stream(), Stream.of(open)).toList());
    byAge.add(open);
  }

  List<IssuerBook.Redemption> of(int member) {
    return byMember.getOrDefault(member, List.of());
  }

  private void end(IssuerBook.Redemption open, long redeemed, Payment end) {
    List<IssuerBook.Redemption> rest =
        of(end.from()).stream().filter(other -> !other.equals(open)).toList();
    byMember.compute(end.from(), (_, _) -> rest.isEmpty() ? null : rest);
    byAge.remove(open);
    accounts.bank(end.from(), new Banked(0, -end.amount(), redeemed), end);
  }
}
