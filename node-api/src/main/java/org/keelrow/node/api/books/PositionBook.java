package org.keelrow.node.api.books;

import java.math.BigInteger;
import java.time.YearMonth;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Position;
import org.keelrow.api.v1.Positions;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Leg;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.MissingEvents;
import org.keelrow.rules.ClosedGains;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PortfolioRules;
import org.keelrow.rules.PublishedPrice;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;

/** A desk's open forwards and strips, and those closed today, summed by index and month. */
public final class PositionBook {
  private static final long WHOLE_PPM = 1_000_000;
  private static final long NEAR_CAP_PPM = 800_000;
  private static final Set<ContractView.Phase> OPEN =
      Set.of(ContractView.Phase.LIVE, ContractView.Phase.DISPUTED, ContractView.Phase.FROZEN);

  private record Key(String index, YearMonth month, int publisher, LotUnit unit) {}

  private final Map<Key, Sum> sums = new HashMap<>();

  private final Map<PublishedPrice, OptionalLong> published = new HashMap<>();
  private final Set<Hash> settled = new HashSet<>();
  private final Names names;
  private boolean hasPortfolio;

  PositionBook(Names names) {
    this.names = names;
  }

  /**
   * @param lastEvent as it was before this call
   */
  public static Positions of(long lastEvent, Views views, Names names, EndedToday ended) {
    PositionBook book = new PositionBook(names);
    views.contracts(Hash.ZERO, book::add);
    try {
      ended.addTo(book, book.settled, lastEvent);
    } catch (MissingEvents | Refused _) {
      // A desk needs its open positions even while its history is away.
      return book.show().toBuilder().setClosedUnknown(true).build();
    }
    return book.show();
  }

  Positions show() {
    Refusal.WRONG_STATE.unless(
        !hasPortfolio,
        "this party has a portfolio, which signed marks leave out; use GetBook, or positions with --by");
    Positions.Builder positions = Positions.newBuilder();
    sums.entrySet().stream()
        .sorted(
            Map.Entry.comparingByKey(
                Comparator.comparing(Key::index)
                    .thenComparing(Key::month)
                    .thenComparingInt(Key::publisher)
                    .thenComparing(Key::unit)))
        .forEach(entry -> positions.addPositions(entry.getValue().show(entry.getKey(), names)));
    return positions.build();
  }

  boolean add(ContractView view) {
    StripTerms terms = TermsMapping.forwardOf(view.terms());
    ContractVersion version = view.version();
    hasPortfolio |= isPortfolio(view) && OPEN.contains(view.phase());
    if (terms != null && OPEN.contains(view.phase()) && view.isOpened() && !version.settled()) {
      StripState state = StripState.of(version.state());
      ForwardReport report = new ForwardReport(terms, names.directory().fixings());
      state.holdings(terms).stream()
          .filter(month -> month.lots() > 0 || month.realised() != 0)
          .forEach(month -> add(view, month, report.finalPrice(month, state)));
    } else if (version.settled() && view.phase() != ContractView.Phase.ENDED) {
      settled.add(view.address());
    }
    return true;
  }

  void addClosed(ContractView view) {
    hasPortfolio |= isPortfolio(view);
    StripTerms terms = TermsMapping.forwardOf(view.terms());
    if (terms == null || !view.isOpened()) {
      return;
    }
    Fixings fixings = names.directory().fixings();
    StripState state = StripState.of(view.version().state());
    long gain = ViewMapping.valueOf(view, null);
    long[] gains = ClosedGains.byMonth(terms, state, view.side(), gain, fixings, fixings.height());
    for (int n = 0; n < gains.length; n++) {
      sumFor(terms.month(n)).addClosed(1, gains[n]);
    }
  }

  void addClosed(PositionBook other) {
    hasPortfolio |= other.hasPortfolio;
    for (Sum sum : other.sums.values()) {
      sumFor(sum.first)
          .addClosed(sum.position.getContractsClosedToday(), sum.position.getClosedToday());
    }
  }

  private static boolean isPortfolio(ContractView view) {
    return view.isOpened() && PortfolioRules.isPortfolio(view.terms().rules());
  }

  private Sum sumFor(ForwardTerms terms) {
    Key key =
        new Key(
            IndexNames.key(terms.index()),
            terms.dates().month(),
            terms.publisher(),
            terms.unit() == LotUnit.HALF_DAY ? LotUnit.DAY : terms.unit());
    Sum sum = sums.computeIfAbsent(key, _ -> new Sum(terms));
    sum.first = terms.index().compareTo(sum.first.index()) < 0 ? terms : sum.first;
    return sum;
  }

  private void add(ContractView view, StripState.Holding month, OptionalLong finalPrice) {
    ForwardTerms terms = month.terms();
    OptionalLong price =
        published.computeIfAbsent(
            new PublishedPrice(terms), source -> source.price(names.directory().fixings()));
    sumFor(terms).add(view, terms, month, finalPrice, price.orElse(terms.price()));
  }

  private static final class Sum {
    private final Position.Builder position = Position.newBuilder().setNearestCapPpm(-1);
    private BigInteger bought = BigInteger.ZERO;
    private BigInteger sold = BigInteger.ZERO;
    private BigInteger marked = BigInteger.ZERO;

    /** The contract with the index's least spelling, so that their order does not matter. */
    private ForwardTerms first;

    Sum(ForwardTerms first) {
      this.first = first;
    }

    void add(
        ContractView view,
        ForwardTerms terms,
        StripState.Holding state,
        OptionalLong finalPrice,
        long publishedPrice) {
      // The side that the desk is on, where FIRST stands for the buyer.
      Side desk = view.side() == terms.buyer() ? Side.FIRST : Side.SECOND;
      position.setRealised(position.getRealised() + desk.pick(1, -1) * state.realised());
      if (state.lots() == 0) {
        return;
      }
      Amounts collateral = new Amounts(state.buyerCollateral(), state.sellerCollateral());
      position
          .setOwnCollateral(position.getOwnCollateral() + collateral.of(desk))
          .setTheirCollateral(position.getTheirCollateral() + collateral.of(desk.other()));
      if (finalPrice.isPresent()) {
        // Its lots wait to be unwound or paid, but the market no longer moves them.
        long buyersGain = state.openGainAt(finalPrice.getAsLong());
        position.setRealised(position.getRealised() + desk.pick(1, -1) * buyersGain);
        return;
      }
      long buyersOpenGain = state.openGainAt(state.mark());
      // Half days net against days, so sizes are summed in halves.
      long halves = 2 * state.lots() / terms.unit().parts();
      position
          .setContracts(position.getContracts() + 1)
          .setLotsBought(position.getLotsBought() + desk.pick(halves, 0))
          .setLotsSold(position.getLotsSold() + desk.pick(0, halves))
          .setUnrealised(position.getUnrealised() + desk.pick(1, -1) * buyersOpenGain);
      long priced = terms.price() * state.lots();
      bought = bought.add(BigInteger.valueOf(desk.pick(priced, 0)));
      sold = sold.add(BigInteger.valueOf(desk.pick(0, priced)));
      marked = marked.add(BigInteger.valueOf(state.mark() * state.lots()));

      addPublished(view, state, desk, publishedPrice);
      long usedPpm = state.usedPpmAt(state.mark());
      position.setNearCap(position.getNearCap() + (usedPpm >= NEAR_CAP_PPM ? 1 : 0));
      position.setAtCap(position.getAtCap() + (usedPpm == WHOLE_PPM ? 1 : 0));
      if (usedPpm > position.getNearestCapPpm()) {
        position.setNearestCapPpm(usedPpm).setNearestCap(view.address().toString());
      }
    }

    void addClosed(int contracts, long gain) {
      position
          .setContractsClosedToday(position.getContractsClosedToday() + contracts)
          .setClosedToday(position.getClosedToday() + gain);
    }

    private void addPublished(ContractView view, StripState.Holding state, Side desk, long price) {
      position.setPublishedUnrealised(
          position.getPublishedUnrealised() + desk.pick(1, -1) * state.openGainAt(price));
      Leg leg = PublishedPrice.legOf(state);
      if (leg.isPast(view.side(), Leg.LOW, price)) {
        position.setLowOnOwnCollateral(position.getLowOnOwnCollateral() + 1);
      }
      if (leg.isPast(view.side().other(), Leg.LOW, price)) {
        position.setLowOnTheirCollateral(position.getLowOnTheirCollateral() + 1);
      }
      long usedPpm = state.usedPpmAt(price);
      if (usedPpm > position.getPublishedNearestCapPpm()) {
        position
            .setPublishedNearestCapPpm(usedPpm)
            .setPublishedNearestCap(view.address().toString());
      }
    }

    Position show(Key key, Names names) {
      boolean whole = position.getLotsBought() % 2 == 0 && position.getLotsSold() % 2 == 0;
      LotUnit unit = whole ? key.unit() : LotUnit.HALF_DAY;
      position.setLotsBought(position.getLotsBought() * unit.parts() / 2);
      position.setLotsSold(position.getLotsSold() * unit.parts() / 2);
      long lots = position.getLotsBought() + position.getLotsSold();
      var byDay =
          Position.DayPrices.newBuilder().setAverageMark(average(marked.shiftLeft(1), lots));
      if (position.getLotsBought() > 0) {
        position.setAverageBought(average(bought, position.getLotsBought()));
        byDay.setAverageBought(average(bought.shiftLeft(1), position.getLotsBought()));
      }
      if (position.getLotsSold() > 0) {
        position.setAverageSold(average(sold, position.getLotsSold()));
        byDay.setAverageSold(average(sold.shiftLeft(1), position.getLotsSold()));
      }
      first
          .usual()
          .newestFixing(names.directory().fixings())
          .ifPresent(
              value -> {
                position.setLatestFixing(value / unit.parts());
                byDay.setLatestFixing(value);
              });
      if (!whole) {
        position.setByDay(byDay);
      }
      return position
          .setNearestCapPpm(Math.max(0, position.getNearestCapPpm()))
          .setIndex(first.index())
          .setMonth(key.month().toString())
          .setPublisher(names.ref(key.publisher()))
          .setUnit(Forward.Unit.valueOf(unit.name()))
          .setNetLots(position.getLotsBought() - position.getLotsSold())
          .setAveragePrice(average(bought.add(sold), lots))
          .setAverageMark(average(marked, lots))
          .build();
    }

    private static long average(BigInteger sum, long lots) {
      return lots == 0 ? 0 : sum.divide(BigInteger.valueOf(lots)).longValueExact();
    }
  }
}
