package org.keelrow.rules;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.protocol.rules.MarginRules.Footing;
import org.keelrow.protocol.rules.Refusal;

/**
 * What an honest end of a portfolio signs at a height. The ledger reads none of this.
 *
 * @param margin the state's at that height
 */
record PortfolioDrafts(
    PortfolioTerms terms,
    PortfolioState state,
    PortfolioPrices prices,
    Margin margin,
    long height) {

  /** A margin step is due once an end is off its target by one part in so many. */
  private static final int PARTS = 6;

  /** A seller is called first, since a rise also raises the margin. */
  static long leastCallMovePpm(PortfolioTerms terms) {
    long million = PortfolioTerms.MILLION;
    long rate =
        terms.indexes().stream().mapToLong(PortfolioTerms.Index::marginPpm).min().orElseThrow();
    long lowest = terms.cushionPpm() - Math.ceilDiv(terms.cushionPpm(), PARTS);
    return Math.max(0, lowest - million) * rate / (million + rate);
  }

  PortfolioOperation draft(PortfolioOrder order, Hash lease) {
    Refusal.CONTRACT_ENDED.unless(
        isOpen(), "the portfolio is closing or has matured, and takes no more steps");
    Refusal.WRONG_STATE.unless(
        hasACurve(), "its publisher has no curve that counts and is under 30 days old");
    long curve = margin.curve();
    var plain = new PortfolioOperation(order, curve, null, null);
    PortfolioState next = state.after(terms, plain);
    if (order.trade() != null) {
      order.trade().slots().forEach(slot -> requireTradable(slot, order.trade().price()));
    }
    PortfolioPrices.Worth worth = prices.worth(next, curve, height);
    boolean isShort = worth.shortfalls(state.stakes()).total() > 0;
    if (order.kind() == PortfolioOrder.Kind.WAIVING
        || (order.kind() == PortfolioOrder.Kind.COVERED && !isShort)) {
      return plain;
    }
    long gain = order.kind() == PortfolioOrder.Kind.PAYING ? state.within(worth.value()) : 0;
    long target = prices.target(worth.margin());
    long left = worth.value() - gain;
    Amounts stakes = new Amounts(Math.max(0, target - left), Math.max(0, target + left));
    Limits.checkStakes(stakes.first(), stakes.second());
    return new PortfolioOperation(
        order,
        curve,
        stakes.equals(state.stakes()) ? null : stakes,
        gain == 0 ? null : new LeasePayment(lease, gain));
  }

  List<PortfolioOrder> due(Footing footing) {
    List<PortfolioOrder> due = new ArrayList<>();
    if (!isOpen() || !hasACurve()) {
      return due;
    }
    boolean called = margin.call() != null;
    boolean needsACurve =
        margin.curve() > state.since() && (called || height >= state.since() + 7 * terms.day());
    boolean restores =
        switch (footing) {
          case ON_HUBS -> margin.isShort() || needsACurve || isOffTarget();
          case HANDED_OFF -> margin.isShort() || isFar(margin.target() - lowerCover());
          case WAIVED -> false;
        };
    if (restores) {
      due.add(PortfolioOrder.MARGIN_STEP);
    }
    if (!margin.isShort()) {
      if (needsACurve) {
        // If prices have come back, a call is met most surely with no hub.
        due.add(called ? 0 : due.size(), PortfolioOrder.REFRESH);
      }
      state.lots().bySlot().keySet().stream()
          .filter(slot -> prices.hasMatured(slot, height))
          .findFirst()
          .ifPresent(slot -> due.add(freeing(slot)));
    }
    return due;
  }

  private boolean isOpen() {
    return height < margin.maturity() && !margin.isClosing();
  }

  private boolean hasACurve() {
    return margin.curve() > 0 && height < margin.curve() + terms.life();
  }

  /** A price never lapses, so a month that has one when it is traded has one from then on. */
  private void requireTradable(Lots.Slot slot, long agreed) {
    OptionalLong price = prices.price(slot, margin.curve(), height);
    if (price.isEmpty()) {
      throw Refusal.WRONG_STATE.because(
          "the latest curve that counts has no price for " + terms.nameOf(slot));
    }
    if (prices.hasMatured(slot, height) && agreed != price.getAsLong()) {
      throw Refusal.WRONG_STATE.because(
          "%s has matured, so it trades only at its final price of %s"
              .formatted(
                  terms.nameOf(slot),
                  terms.indexes().get(slot.index()).unit().quote(price.getAsLong())));
    }
  }

  /** With no lots left, all that is above the least stake comes out. */
  private boolean isOffTarget() {
    long target = margin.target();
    long higherCover = state.stakes().total() - lowerCover();
    long off = Math.max(target - lowerCover(), higherCover - target);
    return state.lots().isEmpty() ? off > 0 || margin.value() != 0 : isFar(off);
  }

  /** The lower of the ends' stakes plus their values. */
  private long lowerCover() {
    return Math.min(
        state.stakes().first() + margin.value(), state.stakes().second() - margin.value());
  }

  private boolean isFar(long offTarget) {
    return offTarget >= Math.ceilDiv(margin.target(), PARTS);
  }

  private PortfolioOrder freeing(Lots.Slot slot) {
    long lots = requireNonNull(state.lots().bySlot().get(slot));
    long price = prices.price(slot, margin.curve(), height).orElse(0);
    return PortfolioOrder.trading(new PortfolioTrade("", slot, 1, -lots, price));
  }
}
