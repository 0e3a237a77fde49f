package org.keelrow.node.api;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.node.api.common.LedgerCalendar;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Event.Kind;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.store.Archive;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioOperation;
import org.keelrow.rules.PortfolioOrder;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.PortfolioTrade;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/**
 * A hundred days of a desk's random events, which are made up as they are read and so take no heap.
 * Each round opens a forward, changes one, ends one, and trades in a portfolio.
 */
public final class MadeUpHistory implements Archive {
  public static final int DAYS = 100;

  private static final LocalDate FIRST_DAY = LocalDate.of(2030, 1, 1);
  private static final YearMonth FIRST_MONTH = YearMonth.of(2030, 1);
  private static final int BLOCKS_A_DAY = 24;
  private static final int EVENTS_A_ROUND = 6;
  private static final int LIVE_FORWARDS = 60;
  private static final int LIVE_PORTFOLIOS = 4;
  private static final int MONTHS = 12;
  private static final int PUBLISHER = 2;
  private static final long PRICE = 2_000_00;
  private static final PortfolioTerms PORTFOLIO =
      new PortfolioTerms(
          PUBLISHER,
          List.of(new PortfolioTerms.Index("C5", LotUnit.DAY, 200_000)),
          FIRST_MONTH,
          MONTHS,
          cutOffOf(0),
          BLOCKS_A_DAY,
          1_500_000,
          1_000_000_00,
          1,
          2);

  /** Hears of each event that is read. */
  public volatile LongConsumer onRead = _ -> {};

  private final ScriptedHost host;
  private final long seed;
  private final long rounds;
  private long revision;
  private int day;
  private volatile long last;

  /** It has no events until it has run on. The rounds are a multiple of a hundred. */
  public MadeUpHistory(ScriptedHost host, long seed, long rounds) {
    this.host = host;
    this.seed = seed;
    this.rounds = rounds;
    host.archive = this;
  }

  /** Days are counted from 1. */
  public static String dateOf(int day) {
    return FIRST_DAY.plusDays(day - 1).toString();
  }

  /** Runs on until a day has had so many thirds of its blocks. */
  public void runTo(int today, int thirds) {
    while (day < today) {
      begin(++day);
    }
    host.height = (long) BLOCKS_A_DAY * today + BLOCKS_A_DAY * thirds / 3 - 1;
    host.directory().apply(new Block(host.height, false, List.of(), List.of()));
    last = Math.ceilDiv((host.height + 1 - BLOCKS_A_DAY) * rounds, DAYS * BLOCKS_A_DAY);
    last *= EVENTS_A_ROUND;
    host.events = List.of(event(last));
  }

  @Override
  public boolean mayHaveEventsOf(int account) {
    return true;
  }

  @Override
  public boolean readEvents(int account, long after, Predicate<Event> visitor) {
    for (long number = after + 1; number < last; number++) {
      onRead.accept(number);
      if (!visitor.test(event(number))) {
        return false;
      }
    }
    return true;
  }

  private void begin(int day) {
    long height = (long) BLOCKS_A_DAY * day;
    int date = (int) FIRST_DAY.toEpochDay() + day - 1;
    SplittableRandom random = random(-day);
    List<Status> posted = new ArrayList<>();
    for (int month = 0; month < MONTHS; month++) {
      int first = Curves.dateOf(FIRST_MONTH.plusMonths(month));
      posted.add(fixing("C5/F", first, priceFrom(random), height, "day/F"));
    }
    posted.add(fixing(Curves.SEAL, Curves.SEAL_DATE, date, height, Curves.SEAL_UNIT));
    posted.add(fixing("C5", date, priceFrom(random), height, "day"));
    host.directory()
        .times()
        .add(new Status.Time(height, LedgerCalendar.startOf(date).toEpochMilli()));
    host.directory().apply(new Block(height, false, List.of(), posted));
  }

  private Status fixing(String index, int date, long value, long height, String unit) {
    return new Status.Fixing(PUBLISHER, index, date, ++revision, value, height, unit, false);
  }

  private Event event(long number) {
    long round = (number - 1) / EVENTS_A_ROUND;
    SplittableRandom random = random(rounds + number);
    long height = BLOCKS_A_DAY + round * DAYS * BLOCKS_A_DAY / rounds;
    long delay = random.nextInt(8) == 0 ? random.nextLong(Math.min(height, 2 * BLOCKS_A_DAY)) : 0;
    Told told =
        switch ((int) ((number - 1) % EVENTS_A_ROUND)) {
          case 0 -> new Told(Kind.CONTRACT_OPENED, forward(round), null);
          case 1 -> changed(round - random.nextLong(Math.min(round + 1, LIVE_FORWARDS)), random);
          case 2 -> round < LIVE_FORWARDS ? Told.INTEREST : ended(round, height - delay, random);
          case 3 -> new Told(Kind.CONTRACT_UPDATED, portfolio(round), new Former.State(opening()));
          case 4 -> traded(portfolio(round), random);
          default -> endOfPortfolio(round, height, random);
        };
    boolean ends = told.kind == Kind.CONTRACT_ENDED;
    long interest = told.kind == Kind.INTEREST ? 1 : 0;
    return new Event(
        number,
        height,
        told.kind,
        told.subject,
        Event.LEDGER,
        interest,
        interest,
        0,
        "about as many letters as a real row has in its text, its reference and its amounts. "
            .repeat(2),
        ends ? new Booking(told.subject, "T" + round, random.nextInt(1, 3), 7, 0, null) : null,
        random.nextInt(300) == 0,
        null,
        told.former,
        ends ? 0 : delay);
  }

  private record Told(Kind kind, Hash subject, @Nullable Former former) {
    static final Told INTEREST = new Told(Kind.INTEREST, Hash.ZERO, null);
  }

  private Told changed(long forward, SplittableRandom random) {
    Former before = new Former.State(stateOf(termsOf(forward), random));
    return new Told(Kind.CONTRACT_UPDATED, forward(forward), before);
  }

  private Told ended(long round, long closedAt, SplittableRandom random) {
    StripTerms terms = termsOf(round - LIVE_FORWARDS);
    Side side = random.nextBoolean() ? Side.FIRST : Side.SECOND;
    long gain = random.nextLong(-100_00, 100_00);
    return new Told(
        Kind.CONTRACT_ENDED,
        forward(round - LIVE_FORWARDS),
        new Former.Contract(
            terms.rules(), terms.toBlob(), side, stateOf(terms, random), gain, closedAt));
  }

  private static Told traded(Hash portfolio, SplittableRandom random) {
    int first = random.nextInt(MONTHS);
    long lots = random.nextLong(1, 20) * (random.nextBoolean() ? 1 : -1);
    int months = random.nextInt(MONTHS - first) + 1;
    var trade = new PortfolioTrade("", new Lots.Slot(0, first), months, lots, priceFrom(random));
    var operation = new PortfolioOperation(PortfolioOrder.trading(trade), 1, null, null);
    return new Told(Kind.TRADED, portfolio, new Former.Operation(operation.toBlob()));
  }

  private Told endOfPortfolio(long round, long height, SplittableRandom random) {
    long next = round + LIVE_PORTFOLIOS;
    if (next < rounds && portfolio(next).equals(portfolio(round))) {
      return Told.INTEREST;
    }
    String rules = PORTFOLIO.rules().name();
    long gain = random.nextLong(-100_00, 100_00);
    return new Told(
        Kind.CONTRACT_ENDED,
        portfolio(round),
        new Former.Contract(rules, PORTFOLIO.toBlob(), Side.FIRST, opening(), gain, height));
  }

  /** They last for 9, 36, 81 and all of the days. */
  private Hash portfolio(long round) {
    long lane = round % LIVE_PORTFOLIOS + 1;
    return new Hash(lane, round / (9 * lane * lane * rounds / DAYS), 1, 0);
  }

  private static Blob opening() {
    return PORTFOLIO.opening().toBlob();
  }

  private Hash forward(long round) {
    return new Hash(random(round).nextLong(), round, 2, 0);
  }

  /** Its collateral is small, so that many are at their caps together. */
  private StripTerms termsOf(long forward) {
    SplittableRandom random = random(forward);
    int month = random.nextInt(MONTHS);
    var first =
        new ForwardTerms(
            random.nextBoolean() ? Side.FIRST : Side.SECOND,
            random.nextBoolean() ? "C5" : "c5",
            PUBLISHER,
            PricingDates.weekdaysOf(FIRST_MONTH.plusMonths(month)),
            cutOffOf(month),
            10,
            random.nextInt(4) == 0 ? LotUnit.HALF_DAY : LotUnit.DAY,
            priceFrom(random),
            1,
            3_000_00,
            3_000_00,
            new Waits(2, cutOffOf(month) + BLOCKS_A_DAY));
    boolean isQuarter = month % 3 == 0 && random.nextBoolean();
    return new StripTerms(
        first, isQuarter ? List.of(cutOffOf(month + 1), cutOffOf(month + 2)) : List.of());
  }

  private static Blob stateOf(StripTerms terms, SplittableRandom random) {
    var month = new StripState.Month(random.nextLong(1, 11), random.nextLong(-99, 99), PRICE);
    return new StripState(3_000_00, 3_000_00, Collections.nCopies(terms.length(), month)).toBlob();
  }

  private static long cutOffOf(int month) {
    return BLOCKS_A_DAY * (31L * (month + 1) + 2);
  }

  private static long priceFrom(SplittableRandom random) {
    return PRICE + random.nextLong(-500_00, 500_00);
  }

  private SplittableRandom random(long key) {
    return new SplittableRandom((seed << 32) + key);
  }
}
