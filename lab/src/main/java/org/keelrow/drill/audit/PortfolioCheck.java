package org.keelrow.drill.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.drill.audit.PortfolioModel.Book;
import org.keelrow.drill.audit.PortfolioModel.Trade;
import org.keelrow.drill.audit.PortfolioModel.Worth;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Amounts;

/**
 * Follows one portfolio through its leases. Nodes take margin steps by themselves, so the record
 * does not say between which trades one came. Each payment and each pair of stakes must be, to the
 * cent, what the model gives after some trade at a curve that counted.
 */
final class PortfolioCheck {
  /**
   * A margin step that fell due when a curve came to count.
   *
   * @param madeIn the block in which its version counted, if it has
   */
  record Step(SealedCurve curve, @Nullable Long madeIn) {}

  /** A lease, with what earlier ones have paid and what it pays itself. */
  private record Stage(LeasePapers lease, long start, long paidBefore, long pays) {
    Amounts stakes() {
      return lease.terms().stakes();
    }
  }

  final List<Finding> found = new ArrayList<>();
  final List<Step> steps = new ArrayList<>();

  /** What the first end gains by a close-out, if the state has come to one. */
  @Nullable Long closedOutAt;

  private final Evidence evidence;
  private final LeaseBook leases;
  private final List<SealedCurve> curves;
  private final Promise promise;
  private final PortfolioModel model;
  private final List<Trade> trades;
  private final List<Stage> stages = new ArrayList<>();

  /** After each confirmed trade, and before the first. */
  private final List<Book> books = new ArrayList<>(List.of(Book.EMPTY));

  /** What each trade that failed would have left. It may have got as far as a lease. */
  private final List<Book> tried = new ArrayList<>();

  PortfolioCheck(Evidence evidence, LeaseBook leases, List<SealedCurve> curves, Promise promise) {
    this.evidence = evidence;
    this.leases = leases;
    this.curves = curves;
    this.promise = promise;
    model = new PortfolioModel(evidence.market().curves(), promise.deal);
    trades = List.copyOf(promise.trades);
    for (Trade trade : trades) {
      Book next = books.getLast().plus(trade);
      (trade.confirmed() ? books : tried).add(next);
    }
  }

  /**
   * @param contract as its first end holds it
   * @param moves the heights at which that end saw it move to another lease
   */
  void check(Contract contract, List<LeasePapers> its, List<Long> moves, Occasion occasion) {
    Portfolio.State state = contract.getState().getPortfolio();
    followPayments(contract, its, occasion);
    checkPayments();
    checkStakes();
    SealedCurve closing = checkEnd(state);
    for (SealedCurve curve : curves) {
      if (curve.counts() < Long.MAX_VALUE
          && (closing == null || curve.seal() < closing.seal())
          && isDue(curve)) {
        steps.add(new Step(curve, madeIn(curve, moves)));
      }
    }
  }

  /** The leases that it has left must have paid what its state says, but for a pot that waits. */
  private void followPayments(Contract contract, List<LeasePapers> its, Occasion occasion) {
    String backing = contract.getState().getLease();
    List<LeasePapers> ordered =
        its.stream().sorted(Comparator.comparingLong(lease -> lease.terms().nonce())).toList();
    long owed = contract.getState().getPortfolio().getPaid();
    LeasePapers owing = null;
    boolean isEarlier = true;
    for (LeasePapers lease : ordered) {
      if (lease.address().toString().equals(backing)) {
        isEarlier = false;
      } else if (gainBy(lease) instanceof Long gain) {
        owed -= gain;
      } else if (isEarlier && lease.term() != null) {
        owing = lease;
      }
    }
    if (owed != 0
        && (owing == null || occasion != Occasion.AFTER_PHASES || leases.ending(owing) == null)) {
      found.add(
          Finding.of(
                  owing == null ? Finding.Kind.WRONG : Finding.Kind.HELD_UP,
                  "payments of " + promise.id,
                  "its leases have paid the first end %d cents less than its state says",
                  owed)
              .costing(owed > 0 ? promise.deal.first() : promise.deal.second(), Math.abs(owed)));
    }
    long paid = 0;
    for (LeasePapers lease : ordered) {
      long pays = lease.equals(owing) ? owed : 0;
      if (!lease.address().toString().equals(backing) && gainBy(lease) instanceof Long gain) {
        pays = gain;
      }
      stages.add(new Stage(lease, leases.start(lease), paid, pays));
      paid += pays;
    }
  }

  /** What a lease has paid the first end over its stake, or null until that is fixed. */
  private @Nullable Long gainBy(LeasePapers lease) {
    Status.Lease status = evidence.ledger().lease(lease.address());
    long stake = lease.terms().stakes().first();
    if (status != null && status.potPaid() instanceof Amounts paid) {
      return paid.first() - stake;
    }
    Ending ending = leases.ending(lease);
    return ending == null || ending.isHandOff() ? null : ending.leftShare() - stake;
  }

  /** Each pays all that was gained, and comes no earlier among curves and trades than the last. */
  private void checkPayments() {
    int curve = 0;
    int book = 0;
    for (int n = 0; n < stages.size(); n++) {
      Stage stage = stages.get(n);
      boolean explained = stage.pays == 0;
      for (int k = curve; k < curves.size() && !explained; k++) {
        for (int j = book; j < books.size() && !explained; j++) {
          if (isAMarginStep(n, curves.get(k), books.get(j))) {
            explained = true;
            curve = k;
            book = j;
          }
        }
      }
      if (!explained) {
        wrong(
            stage.lease.address(),
            "it pays the first end %d cents, which no margin step gives".formatted(stage.pays));
      }
    }
  }

  private boolean isAMarginStep(int payer, SealedCurve curve, Book book) {
    Worth worth = model.worth(book, curve);
    return worth.gain() == stages.get(payer).paidBefore + stages.get(payer).pays
        && stages.stream()
            .skip(payer + 1L)
            .anyMatch(
                next -> counted(curve, next) && next.stakes().equals(worth.restored(worth.gain())));
  }

  private void checkStakes() {
    Set<Amounts> known =
        new HashSet<>(Set.of(new Amounts(promise.deal.firstStake(), promise.deal.secondStake())));
    Set<Long> paid = new HashSet<>();
    for (Stage stage : stages) {
      paid.add(stage.paidBefore);
      if (known.add(stage.stakes())
          && curves.stream()
              .filter(curve -> counted(curve, stage))
              .flatMap(
                  curve ->
                      Stream.concat(books.stream(), tried.stream())
                          .map(book -> model.worth(book, curve)))
              .noneMatch(
                  worth ->
                      stage.stakes().equals(worth.restored(worth.gain()))
                          || paid.stream().map(worth::restored).anyMatch(stage.stakes()::equals))) {
        wrong(stage.lease.address(), "no step of its portfolio gives the stakes " + stage.stakes());
      }
    }
  }

  /** Returns the curve that closes it out, if one does. */
  private @Nullable SealedCurve checkEnd(Portfolio.State state) {
    SealedCurve closing = model.closeOut(state, curves);
    Amounts stakes = PortfolioModel.stakesOf(state);
    if (closing != null) {
      closedOutAt = model.worth(books.getLast(), closing).payout(stakes, state.getPaid());
    }
    if (promise.settledAt instanceof Long gain) {
      long due =
          model
              .worth(books.getLast(), closing != null ? closing : curves.getLast())
              .payout(stakes, state.getPaid());
      if (gain != due) {
        wrong(
            promise.id,
            "its first end showed a value of %d cents, and not %d".formatted(gain, due));
      }
    }
    return closing;
  }

  /** One that was handed off goes back to hubs only for a call. */
  private boolean isDue(SealedCurve curve) {
    Stage backing = null;
    for (Stage stage : stages) {
      backing = stage.lease.term() != null && stage.start < curve.counts() ? stage : backing;
    }
    Book book =
        Book.after(trades.stream().filter(trade -> trade.endedAt() < curve.counts()).toList());
    if (backing == null || book.equals(Book.EMPTY)) {
      return false;
    }
    Worth worth = model.worth(book, curve);
    Ending ending = leases.ending(backing.lease);
    boolean onHubs = ending == null || !ending.isHandOff() || ending.at() > curve.counts();
    return worth.isShort(backing.stakes(), backing.paidBefore)
        || (onHubs && worth.isOffTarget(backing.stakes(), backing.paidBefore));
  }

  /** A trade that brings both ends to their targets makes the step needless, so it counts too. */
  private @Nullable Long madeIn(SealedCurve curve, List<Long> moves) {
    for (Stage stage : stages) {
      if (stage.lease.term() != null
          && stage.start >= curve.counts()
          && books.stream()
              .anyMatch(
                  book ->
                      stage.stakes().equals(model.worth(book, curve).restored(stage.paidBefore)))) {
        return moves.stream().filter(height -> height >= stage.start).findFirst().orElse(null);
      }
    }
    return null;
  }

  private boolean counted(SealedCurve curve, Stage stage) {
    return curve.counts() <= stage.start;
  }

  private void wrong(Object subject, String what) {
    found.add(Finding.of(Finding.Kind.WRONG, subject, "%s", what));
  }
}
