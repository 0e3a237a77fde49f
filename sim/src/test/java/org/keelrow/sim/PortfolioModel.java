package org.keelrow.sim;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.Waits;

/** A portfolio's fate, written again from docs/reference/portfolio.md and tried block by block. */
final class PortfolioModel {
  /** Net lots, and what they cost less what has been paid out. */
  record Book(Map<Lots.Slot, Long> lots, long cash, Amounts stakes, long since) {
    static Book of(Blob state) {
      PortfolioState its = PortfolioState.of(state);
      return new Book(its.lots().bySlot(), its.cash(), its.stakes(), its.since());
    }
  }

  /** Each height is 0 if that never comes. The value is not held within the stakes. */
  record Fate(long called, long closing, long maturity, boolean closedOut, long value) {}

  private final PortfolioTerms terms;
  private final List<Status.Fixing> posted;
  private final NavigableSet<Long> seals = new TreeSet<>();
  private final long correction;
  private final Map<Lots.Slot, ForwardModel> months = new HashMap<>();
  private final Map<Lots.Slot, Long> maturities = new HashMap<>();

  PortfolioModel(World world, PortfolioTerms terms) {
    this.terms = terms;
    posted = world.chain.fixings.of(terms.publisher());
    posted.stream()
        .filter(one -> one.index().equals("CURVE"))
        .forEach(one -> seals.add(one.height()));
    correction = Math.max(2, terms.day() / 6);
  }

  Fate fate(Book book) {
    long called = 0;
    long closing = 0;
    long old = book.since + 30 * terms.day();
    for (long height = book.since + 1; ; height++) {
      long seal = height - correction;
      if (closing > 0 && seal >= closing && counts(seal) && isRepriced(book, closing, seal)) {
        return new Fate(called, closing, height, true, value(book, seal, height));
      }
      if (called == 0
          && ((height == old && terms.version() == 1)
              || (seal > book.since
                  && counts(seal)
                  && (height >= old || isShort(book, seal, height))))) {
        called = height;
      }
      if (closing == 0
          && called > 0
          && 24 * (height - called) >= 16 * terms.day()
          && seals.contains(height)) {
        closing = height;
      }
      long now = height;
      if (height >= month(new Lots.Slot(0, terms.months() - 1)).terms().longStop()
          || (height >= old && book.lots.keySet().stream().allMatch(slot -> isFinal(slot, now)))) {
        return new Fate(called, closing, height, false, value(book, 0, height));
      }
    }
  }

  /** Whether a seal's curve may close out a portfolio that has been closing since a height. */
  private boolean isRepriced(Book book, long closing, long seal) {
    if (terms.version() == 1 || seal >= closing + 8 * terms.day()) {
      return true;
    }
    long before = seals.lower(closing) instanceof Long earlier ? earlier : 0;
    for (int index = 0; index < terms.indexes().size(); index++) {
      boolean isOpen = false;
      boolean isPosted = false;
      for (int month = 0; month < terms.months(); month++) {
        var slot = new Lots.Slot(index, month);
        isOpen |= book.lots.containsKey(slot) && !isFinal(slot, seal);
        isPosted |= postings(slot, seal).anyMatch(one -> one.height() > before);
      }
      if (isOpen && !isPosted) {
        return false;
      }
    }
    return true;
  }

  /** The latest seal that counts by a height, or 0. */
  long curveBy(long height) {
    return seals.headSet(height - correction, true).descendingSet().stream()
        .filter(this::counts)
        .findFirst()
        .orElse(0L);
  }

  boolean isShort(Book book, long seal, long height) {
    long margin = 0;
    for (int index = 0; index < terms.indexes().size(); index++) {
      long bought = 0;
      long sold = 0;
      for (var held : book.lots.entrySet()) {
        if (held.getKey().index() == index && !isFinal(held.getKey(), height)) {
          long worth = held.getValue() * price(held.getKey(), seal, height).orElseThrow();
          bought += Math.max(0, worth);
          sold += Math.max(0, -worth);
        }
      }
      margin +=
          Math.ceilDiv(Math.max(bought, sold) * terms.indexes().get(index).marginPpm(), 1_000_000);
    }
    long value = value(book, seal, height);
    return book.stakes.first() + value < margin || book.stakes.second() - value < margin;
  }

  boolean isFinal(Lots.Slot slot, long height) {
    return height >= month(slot).terms().cutOff() && height >= maturity(slot);
  }

  OptionalLong price(Lots.Slot slot, long seal, long height) {
    if (!isFinal(slot, height)) {
      return onCurve(slot, seal);
    }
    OptionalLong average = month(slot).price();
    return average.isPresent() ? average : onCurve(slot, curveBy(maturity(slot)));
  }

  long value(Book book, long seal, long height) {
    long value = book.cash;
    for (var held : book.lots.entrySet()) {
      value += held.getValue() * price(held.getKey(), seal, height).orElseThrow();
    }
    return value;
  }

  private boolean counts(long seal) {
    return seals.contains(seal) && seals.subSet(seal + 1, seal + correction).isEmpty();
  }

  private OptionalLong onCurve(Lots.Slot slot, long seal) {
    return postings(slot, seal)
        .max(Comparator.comparingLong(Status.Fixing::revision))
        .map(one -> OptionalLong.of(one.value()))
        .orElse(OptionalLong.empty());
  }

  private Stream<Status.Fixing> postings(Lots.Slot slot, long seal) {
    String name = terms.indexes().get(slot.index()).name() + "/F";
    long date = terms.firstMonth().plusMonths(slot.month()).atDay(1).toEpochDay();
    return posted.stream()
        .filter(one -> one.date() == date && one.height() <= seal && one.index().equals(name));
  }

  private long maturity(Lots.Slot slot) {
    return maturities.computeIfAbsent(slot, _ -> month(slot).maturity());
  }

  private ForwardModel month(Lots.Slot slot) {
    return months.computeIfAbsent(
        slot,
        _ -> {
          long cutOff = terms.firstCutOff();
          for (int n = 1; n <= slot.month(); n++) {
            cutOff += terms.day() * terms.firstMonth().plusMonths(n).lengthOfMonth();
          }
          String index = terms.indexes().get(slot.index()).name();
          return new ForwardModel(
              new ForwardTerms(
                  Side.FIRST,
                  index,
                  terms.publisher(),
                  PricingDates.weekdaysOf(terms.firstMonth().plusMonths(slot.month())),
                  cutOff,
                  1,
                  LotUnit.DAY,
                  0,
                  1,
                  1,
                  1,
                  new Waits(correction, cutOff + 6 * terms.day())),
              posted.stream().filter(one -> one.index().equals(index)).toList());
        });
  }
}
