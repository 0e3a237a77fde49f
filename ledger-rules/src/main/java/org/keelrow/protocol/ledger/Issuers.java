package org.keelrow.protocol.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Banked;
import org.keelrow.protocol.chain.Issuer;
import org.keelrow.protocol.chain.IssuerBook;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Gathers signatures on issuers' orders, and carries out each order that has enough. */
final class Issuers {
  private static final int MOST_OF_A_SIGNER = 256;

  /** So that the sum of all that has ever been issued cannot overflow. */
  private static final long MOST_EVER_ISSUED = 1L << 56;

  /**
   * A bank reference that has acted, or a redemption's end. It is kept for ever, in the cold store.
   */
  record Used(IssuerBook.CarriedOut by, boolean isAnEnd) implements Table.Value {
    /** No order starts with this byte. */
    private static final int END = 100;

    static Used read(In in) {
      boolean isAnEnd = in.skips(END);
      return new Used(IssuerBook.CarriedOut.read(in), isAnEnd);
    }

    Hash address() {
      IssuerOrder order = by.order();
      return IssuerOrder.addressOf(
          order.issuer(),
          isAnEnd ? IssuerOrder.endOf(order.member(), order.redemption()) : order.text());
    }

    @Override
    public List<Integer> accounts() {
      return List.of();
    }

    @Override
    public boolean isFinished() {
      return true;
    }

    @Override
    public Writable withoutSignatures() {
      return this;
    }

    @Override
    public void write(Out out) {
      if (isAnEnd) {
        out.u8(END);
      }
      out.put(by);
    }
  }

  final Redemptions redemptions;
  final Table<Used> references;
  private final Params params;
  private final Accounts accounts;
  private final long atGenesis;
  private final Map<Integer, IssuerBook.Turnover> turnovers = new ConcurrentSkipListMap<>();

  /** By signer, oldest first. */
  private final Map<Integer, List<IssuerBook.Endorsement>> waiting = new ConcurrentSkipListMap<>();

  Issuers(Params params, Accounts accounts, ColdRecords cold, long atGenesis) {
    this.params = params;
    this.accounts = accounts;
    this.atGenesis = atGenesis;
    redemptions = new Redemptions(params, accounts);
    references = new Table<>(Table.Kind.BANK_REFERENCE, Used::read, cold);
  }

  /**
   * Signers act at the same time, so one whose order has just been carried out is not left to wait
   * for its item to expire. That item does nothing. Nor does one that has lost to another order,
   * but the block says so.
   */
  Plan endorse(int signer, IssuerOrder order, long height) {
    try {
      requireOpen(signer, order);
    } catch (Refused refused) {
      if (refused.code() == Refusal.ALREADY_DONE) {
        return Plan.of(() -> {});
      } else if (showsEnds() && hasLost(order, refused.code())) {
        return Plan.of(() -> showRefusal(signer, refused));
      }
      throw refused;
    }
    return Plan.of(
        () -> {
          if (isCompletedBy(signer, order)) {
            carryOut(order, height);
            dropAll(other -> other.order().excludes(order));
          } else {
            drop(signer, earlier -> earlier.order().excludes(order));
            add(new IssuerBook.Endorsement(signer, order, height + params.issuerPatience()));
          }
        });
  }

  /** Whether its bank reference is used, or its redemption has ended. */
  private boolean hasLost(IssuerOrder order, Refusal code) {
    return code == Refusal.WRONG_STATE
        ? references.find(IssuerOrder.addressOf(order.issuer(), order.text())) != null
        : code == Refusal.NOT_FOUND
            && references.find(
                    IssuerOrder.addressOf(
                        order.issuer(), IssuerOrder.endOf(order.member(), order.redemption())))
                != null;
  }

  private void showRefusal(int signer, Refused why) {
    long number = accounts.get(signer).transfers() + 1;
    accounts.bank(
        signer,
        new Banked(0, 0, 0),
        new Payment(
            Payment.Kind.SIGNATURE_REFUSED,
            signer,
            signer,
            number,
            0,
            why.code().name(),
            why.detail()));
  }

  private boolean showsEnds() {
    return accounts.directory().edition().showsOrdersEnds();
  }

  /** Refuses an order that this account's signature can do nothing for. */
  void requireOpen(int signer, IssuerOrder order) {
    Refusal.DECLINED.unless(
        issuerOf(order).signers().contains(signer),
        "this party is not one of the issuer's signers");
    accounts.requireKnown(order.member());
    if (order.action() != IssuerOrder.Action.RETURN) {
      requireUnused(order);
    }
    if (order.action() == IssuerOrder.Action.ISSUE) {
      long supply =
          atGenesis
              + turnovers.values().stream().mapToLong(one -> one.issued() - one.redeemed()).sum();
      Refusal.INVALID.unless(
          order.amount() <= In.MAX_CENTS - supply
              && turnoverOf(order.issuer()).issued() < MOST_EVER_ISSUED,
          "the ledger cannot hold that much money");
    } else {
      requireRedemption(order);
    }
    Refusal.WRONG_STATE.unless(
        of(signer).stream().filter(own -> !own.order().excludes(order)).count() < MOST_OF_A_SIGNER
            || isCompletedBy(signer, order),
        MOST_OF_A_SIGNER + " orders that this party has signed still wait for other signers");
  }

  private void requireUnused(IssuerOrder order) {
    Used used = references.find(IssuerOrder.addressOf(order.issuer(), order.text()));
    if (used != null) {
      IssuerOrder earlier = used.by.order();
      throw (earlier.agreesWith(order) ? Refusal.ALREADY_DONE : Refusal.WRONG_STATE)
          .because(
              "that bank reference was used in block "
                  + used.by.height()
                  + (earlier.action() == IssuerOrder.Action.ISSUE ? ", to issue " : ", to redeem ")
                  + Amounts.dollars(earlier.amount()));
    }
  }

  private void requireRedemption(IssuerOrder order) {
    boolean returns = order.action() == IssuerOrder.Action.RETURN;
    boolean mayHaveEnded =
        returns && order.redemption() <= accounts.get(order.member()).transfers();
    Refusal ifNone = mayHaveEnded ? Refusal.ALREADY_DONE : Refusal.NOT_FOUND;
    long amount =
        redemptions
            .namedBy(order)
            .orElseThrow(() -> ifNone.because("no such redemption is open with this issuer"))
            .asked()
            .amount();
    Refusal.INVALID.unless(
        returns || order.amount() == amount, "that redemption is of " + Amounts.dollars(amount));
  }

  /** Only those count who are signers now. */
  private boolean isCompletedBy(int signer, IssuerOrder order) {
    Issuer issuer = issuerOf(order);
    long others =
        issuer.signers().stream()
            .filter(other -> other != signer)
            .filter(other -> of(other).stream().anyMatch(one -> one.order().agreesWith(order)))
            .count();
    return others + 1 >= issuer.threshold();
  }

  private void carryOut(IssuerOrder order, long height) {
    IssuerBook.Turnover old = turnoverOf(order.issuer());
    long amount = order.amount();
    switch (order.action()) {
      case ISSUE -> {
        accounts.bank(
            order.member(),
            new Banked(amount, 0, 0),
            new Payment(
                Payment.Kind.ISSUED, order.issuer(), order.member(), 0, amount, order.text(), ""));
        add(new IssuerBook.Turnover(order.issuer(), old.issued() + amount, old.redeemed()));
      }
      case REDEEM -> {
        redemptions.redeem(redemptions.namedBy(order).orElseThrow(), order.text());
        add(new IssuerBook.Turnover(order.issuer(), old.issued(), old.redeemed() + amount));
      }
      case RETURN -> redemptions.giveBack(redemptions.namedBy(order).orElseThrow(), order.text());
    }
    if (order.action() != IssuerOrder.Action.RETURN) {
      add(new Used(new IssuerBook.CarriedOut(order, height), false));
    }
    if (order.action() != IssuerOrder.Action.ISSUE) {
      noteEnd(order, height);
    }
  }

  private void noteEnd(IssuerOrder order, long height) {
    if (showsEnds()) {
      add(new Used(new IssuerBook.CarriedOut(order, height), true));
    }
  }

  void endBlock(long height) {
    if (redemptions.returnOverdue(height, order -> noteEnd(order, height))) {
      dropAll(one -> one.order().redemption() > 0 && redemptions.namedBy(one.order()).isEmpty());
    }
    waiting.forEach(
        (signer, own) -> {
          if (own.getFirst().lapsesAt() <= height) {
            drop(signer, one -> one.lapsesAt() <= height);
          }
        });
  }

  IssuerBook bookFor(int account, String bankReference) {
    List<Issuer> all = accounts.directory().edition().issuers();
    List<Integer> own =
        all.stream()
            .filter(issuer -> issuer.account() == account || issuer.signers().contains(account))
            .map(Issuer::account)
            .toList();
    List<IssuerBook.Redemption> open =
        own.isEmpty()
            ? redemptions.of(account)
            : redemptions.all().stream()
                .filter(one -> one.asked().from() == account || own.contains(one.asked().to()))
                .toList();
    return new IssuerBook(
        all,
        all.stream().map(issuer -> turnoverOf(issuer.account())).toList(),
        shownTo(account, bankReference, open),
        open.size(),
        all.stream()
            .filter(issuer -> own.contains(issuer.account()))
            .flatMap(this::countingFor)
            .toList(),
        all.stream()
            .filter(_ -> !bankReference.isEmpty())
            .map(issuer -> references.find(IssuerOrder.addressOf(issuer.account(), bankReference)))
            .filter(Objects::nonNull)
            .map(Used::by)
            .toList());
  }

  /** All of the account's own, the one that is sought, and the oldest of the others that fit. */
  private static List<IssuerBook.Redemption> shownTo(
      int account, String sought, List<IssuerBook.Redemption> open) {
    Predicate<IssuerBook.Redemption> needed =
        one ->
            one.asked().from() == account
                || (!sought.isEmpty()
                    && sought.equals(IssuerOrder.endOf(one.asked().from(), one.asked().number())));
    long room = IssuerBook.MOST_REDEMPTIONS - open.stream().filter(needed).count();
    List<IssuerBook.Redemption> shown = new ArrayList<>();
    for (IssuerBook.Redemption one : open) {
      if (needed.test(one) || room-- > 0) {
        shown.add(one);
      }
    }
    return shown;
  }

  private Stream<IssuerBook.Endorsement> countingFor(Issuer issuer) {
    return issuer.signers().stream()
        .flatMap(signer -> of(signer).stream())
        .filter(one -> one.order().issuer() == issuer.account());
  }

  List<IssuerBook.Turnover> turnovers() {
    return List.copyOf(turnovers.values());
  }

  List<IssuerBook.Endorsement> endorsements() {
    return waiting.values().stream().flatMap(List::stream).toList();
  }

  void add(IssuerBook.Turnover turnover) {
    turnovers.put(turnover.issuer(), turnover);
  }

  void add(IssuerBook.Endorsement one) {
    waiting.put(one.signer(), Stream.concat(of(one.signer()).stream(), Stream.of(one)).toList());
  }

  void add(Used used) {
    references.put(used.address(), used);
  }

  private void dropAll(Predicate<IssuerBook.Endorsement> gone) {
    waiting.keySet().forEach(signer -> drop(signer, gone));
  }

  private void drop(int signer, Predicate<IssuerBook.Endorsement> gone) {
    List<IssuerBook.Endorsement> rest = of(signer).stream().filter(gone.negate()).toList();
    waiting.compute(signer, (_, _) -> rest.isEmpty() ? null : rest);
  }

  private List<IssuerBook.Endorsement> of(int signer) {
    return waiting.getOrDefault(signer, List.of());
  }

  private Issuer issuerOf(IssuerOrder order) {
    return accounts.directory().edition().issuer(order.issuer());
  }

  private IssuerBook.Turnover turnoverOf(int issuer) {
    return turnovers.getOrDefault(issuer, new IssuerBook.Turnover(issuer, 0, 0));
  }
}
