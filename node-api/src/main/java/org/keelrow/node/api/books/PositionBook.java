package org.keelrow.node.api.books;

import java.math.BigInteger;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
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
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Leg;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.MissingEvents;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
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
  private final List<ContractView> settled = new ArrayList<>();
  private final Names names;

  PositionBook(Names names) {
    this.names = names;
  }

  public static Positions of(Views views, Names names, EndedToday ended) {
    PositionBook book = new PositionBook(names);
    views.contracts(Hash.ZERO, book::add);
    try {
      ended.addTo(book, book.settled);
    } catch (MissingEvents | Refused _) {
      // A desk needs its open positions even while its history is away.
      return book.show().toBuilder().setClosedUnknown(true).build();
    }
    return book.show();
  }

  Positions show() {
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
    if (terms != null && OPEN.contains(view.phase()) && view.isOpened() && !version.settled()) {
      StripState state = StripState.of(version.state());
      ForwardReport report = new ForwardReport(terms, names.directory().fixings());
      state.holdings(terms).stream()
          .filter(month -> month.lots() > 0 || month.realised() != 0)
          .forEach(month -> add(view, month, report.finalPrice(month, state)));
    } else if (version.settled() && view.phase() != ContractView.Phase.ENDED) {
      settled.add(view);
    }
    return true;
  }

  /**
   * Shares a closed contract's whole gain among its months. Each keeps what was final for it, and
   * the rest goes by the lots that were still open.
   */
  void addClosed(ContractView view) {
    StripTerms terms = TermsMapping.forwardOf(view.terms());
    if (terms == null || !view.isOpened()) {
      return;
    }
    StripState state = StripState.of(view.version().state());
    ForwardReport report = new ForwardReport(terms, names.directory().fixings());
    List<StripState.Holding> months = state.holdings(terms);
    long[] gains = new long[months.size()];
    long[] open = new long[months.size()];
    for (int n = 0; n < gains.length; n++) {
      StripState.Holding month = months.get(n);
      OptionalLong price = report.finalPrice(month, state);
      long buyers = month.realised() + month.openGainAt(price.orElse(month.terms().price()));
      gains[n] = view.side() == terms.first().buyer() ? buyers : -buyers;
      open[n] = price.isPresent() ? 0 : month.lots();
    }
    long rest = ViewMapping.valueOf(view, null) - LongStream.of(gains).sum();
    long lots = LongStream.of(open).sum();
    for (int n = 0; n < gains.length; n++) {
      long share = open[n] == lots ? rest : rest / lots * open[n];
      rest -= share;
      lots -= open[n];
      sumFor(months.get(n).terms()).addClosed(1, gains[n] + share);
    }
  }

  void addClosed(PositionBook other) {
    for (Sum sum : other.sums.values()) {
      sumFor(sum.first)
          .addClosed(sum.position.getContractsClosedToday(), sum.position.getClosedToday());
    }
  }

  private Sum sumFor(ForwardTerms terms) {
    Key key =
        new Key(
            IndexNames.key(terms.index()),
            terms.dates().month(),
            terms.publisher(),
            terms.unit() == LotUnit.HALF_DAY ? LotUnit.DAY : terms.unit());
    return sums.computeIfAbsent(key, _ -> new Sum(terms));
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

    /** The first of its contracts, which gives the index's spelling. */
    private final ForwardTerms first;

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
      long usedPpm = usedPpm(state, state.mark());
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
      long usedPpm = usedPpm(state, price);
      if (usedPpm > position.getPublishedNearestCapPpm()) {
        position
            .setPublishedNearestCapPpm(usedPpm)
            .setPublishedNearestCap(view.address().toString());
      }
    }

    /** The share of the loser's collateral that is used at a price. */
    private static long usedPpm(StripState.Holding state, long price) {
      long agreed = state.terms().price();
      long behindLoss = price < agreed ? state.buyerCollateral() : state.sellerCollateral();
      return price == agreed
          ? 0
          : behindLoss == 0
              ? WHOLE_PPM
              : Math.abs(state.openGainAt(price)) * WHOLE_PPM / behindLoss;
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
      inWholeLots(first, key.unit())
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

    /** Terms that read an index's values as they were posted, and not halved. */
    private static ForwardTerms inWholeLots(ForwardTerms terms, LotUnit whole) {
      return new ForwardTerms(
          terms.buyer(),
          terms.index(),
          terms.publisher(),
          terms.dates(),
          terms.cutOff(),
          terms.lots(),
          whole,
          terms.price(),
          terms.step(),
          terms.buyerCollateral(),
          terms.sellerCollateral(),
          terms.waits());
    }

    private static long average(BigInteger sum, long lots) {
      return lots == 0 ? 0 : sum.divide(BigInteger.valueOf(lots)).longValueExact();
    }
  }
}
