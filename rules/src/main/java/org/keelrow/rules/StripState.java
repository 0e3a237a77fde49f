package org.keelrow.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * What is left of a strip. It is a forward whose lots each belong to a month, so every lot has the
 * same share of the collateral. With one month it is a single forward's state, in the same bytes.
 */
public record StripState(long buyerCollateral, long sellerCollateral, List<Month> months)
    implements Writable {
  /** A single forward's state starts with its lots, which are never 0. */
  private static final int SEVERAL_MONTHS = 0;

  /**
   * @param realised what the buyer has gained on its lots that are already unwound
   * @param mark 0 once it has no lots
   */
  public record Month(long lots, long realised, long mark) implements Writable {
    private static Month read(In in) {
      long lots = in.upTo(ForwardTerms.MAX_LOTS);
      return new Month(lots, in.signedCents(), lots == 0 ? 0 : in.cents());
    }

    @Override
    public void write(Out out) {
      out.count(lots).signed(realised);
      if (lots > 0) {
        out.count(mark);
      }
    }
  }

  /** A month with its terms and its share of the collateral. */
  public record Holding(
      ForwardTerms terms,
      long lots,
      long buyerCollateral,
      long sellerCollateral,
      long realised,
      long mark) {
    /** What the buyer gains on the whole month, if the lots that are left settle at this price. */
    long buyerGainAt(long price) {
      return realised + openGainAt(price);
    }

    /** What the buyer would gain on those lots with no cap, less what it does gain. */
    public long cutAt(long price) {
      return uncapped(price - terms.price(), lots) - openGainAt(price);
    }

    /** The share of the loser's collateral that is used at a price. */
    public long usedPpmAt(long price) {
      return ForwardState.usedPpm(price - terms.price(), lots, buyerCollateral, sellerCollateral);
    }

    /** What the buyer gains on the lots that are left, if they settle at this price. */
    public long openGainAt(long price) {
      return ForwardState.payoff(price - terms.price(), lots, buyerCollateral, sellerCollateral);
    }
  }

  public StripState {
    months = List.copyOf(months);
    long lots = whole(buyerCollateral, sellerCollateral, months).lots();
    months.forEach(month -> Limits.checkPrice(month.mark, lots));
  }

  public static StripState of(Blob state) {
    if (state.size() > 0 && state.bytes()[0] != SEVERAL_MONTHS) {
      ForwardState one = ForwardState.of(state);
      var month = new Month(one.lots(), one.realised(), one.mark());
      return new StripState(one.buyerCollateral(), one.sellerCollateral(), List.of(month));
    }
    return In.decode(state.bytes(), StripState::read);
  }

  private static StripState read(In in) {
    in.u8();
    var state =
        new StripState(in.cents(), in.cents(), in.list(StripTerms.MOST_MONTHS, Month::read));
    Malformed.unless(state.months.size() > 1, "a strip has more than one month");
    return state;
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  /** All its lots as one forward, at their average mark. */
  public ForwardState whole() {
    return whole(buyerCollateral, sellerCollateral, months);
  }

  private static ForwardState whole(long buyers, long sellers, List<Month> months) {
    long lots = 0;
    long realised = 0;
    long marked = 0;
    for (Month month : months) {
      Limits.checkPrice(month.mark, Math.max(1, month.lots));
      lots += month.lots;
      realised += month.realised;
      marked += month.mark * month.lots;
    }
    Refusal.INVALID.unless(lots > 0, "a strip must have a lot left");
    return new ForwardState(lots, buyers, sellers, realised, marked / lots);
  }

  /**
   * Each month takes the share that unwinding it would, after those before it. So unwinding the
   * first at its settlement price changes no payout by a cent.
   */
  public List<Holding> holdings(StripTerms terms) {
    Malformed.unless(months.size() == terms.length(), "the state is of another strip");
    List<Holding> holdings = new ArrayList<>();
    long lots = whole().lots();
    long buyers = buyerCollateral;
    long sellers = sellerCollateral;
    for (Month month : months) {
      var holding =
          new Holding(
              terms.month(holdings.size()),
              month.lots,
              ForwardState.share(buyers, month.lots, Math.max(1, lots)),
              ForwardState.share(sellers, month.lots, Math.max(1, lots)),
              month.realised,
              month.mark);
      holdings.add(holding);
      lots -= holding.lots;
      buyers -= holding.buyerCollateral;
      sellers -= holding.sellerCollateral;
    }
    return holdings;
  }

  /** What the contract's first end gains in all if each month's lots settle at its own price. */
  public long gainAt(StripTerms terms, ToLongFunction<Holding> price) {
    long buyers = 0;
    for (Holding month : holdings(terms)) {
      buyers += month.realised + (month.lots == 0 ? 0 : month.openGainAt(price.applyAsLong(month)));
    }
    return terms.first().buyer().pick(buyers, -buyers);
  }

  /** The months, counted from 0, that an operation acts on. */
  List<Integer> named(StripTerms terms, StripOperation asked) {
    List<Integer> named =
        IntStream.range(0, months.size())
            .filter(n -> months.get(n).lots > 0)
            .filter(n -> asked.covers(terms.first().dates().month().plusMonths(n)))
            .boxed()
            .toList();
    Refusal.INVALID.unless(!named.isEmpty(), "the strip has no lots in " + asked.month());
    return named;
  }

  /** What the buyer would gain by an unwind with no cap, less what it does gain. Otherwise 0. */
  public long cutFrom(StripTerms terms, StripOperation asked) {
    if (!(asked.operation() instanceof ForwardOperation.Unwind(long lots, long price))) {
      return 0;
    }
    long gained = after(terms, asked).whole().realised() - whole().realised();
    return uncapped(price - terms.first().price(), lots * named(terms, asked).size()) - gained;
  }

  /** An index can have any value, so this stops at the most money that there can be. */
  private static long uncapped(long move, long lots) {
    long most = In.MAX_CENTS / Math.max(1, lots);
    return Math.clamp(move, -most, most) * lots;
  }

  public StripState after(StripTerms terms, StripOperation asked) {
    List<Month> next = new ArrayList<>(months);
    ForwardState whole = whole();
    for (int n : named(terms, asked)) {
      Month month = months.get(n);
      long realised = whole.realised();
      whole = whole.after(terms.first(), asked.operation());
      switch (asked.operation()) {
        case ForwardOperation.Mark(long price) ->
            next.set(n, new Month(month.lots, month.realised, price));
        case ForwardOperation.Unwind unwind -> {
          long left = month.lots - unwind.lots();
          Refusal.INVALID.unless(left >= 0, "a month has fewer lots than that");
          long gained = whole.realised() - realised;
          next.set(n, new Month(left, month.realised + gained, left == 0 ? 0 : month.mark));
        }
        case ForwardOperation.Collateral _ -> {}
      }
    }
    return new StripState(whole.buyerCollateral(), whole.sellerCollateral(), next);
  }

  @Override
  public void write(Out out) {
    if (months.size() == 1) {
      out.put(whole());
    } else {
      out.u8(SEVERAL_MONTHS).count(buyerCollateral).count(sellerCollateral).list(months);
    }
  }
}
