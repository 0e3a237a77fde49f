package org.keelrow.check.judge;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Operation;

/**
 * A quarter, written from docs/reference/forward.md: a forward whose lots each belong to a month.
 */
record StripModel(Forward terms, Fixings fixings) {
  private static final int MONTHS = 3;

  /** The months, counted from 0, that have lots. */
  static List<Integer> withLots(ForwardPosition held) {
    return IntStream.range(0, held.getMonthsCount())
        .filter(n -> held.getMonths(n).getPosition().getLots() > 0)
        .boxed()
        .toList();
  }

  ForwardPosition start() {
    ForwardPosition one = month(0).start();
    ForwardPosition.Builder held = one.toBuilder().setLots(MONTHS * one.getLots());
    for (int n = 0; n < MONTHS; n++) {
      held.addMonthsBuilder().setMonth(name(n).toString()).setPosition(one);
    }
    return sharedOut(held);
  }

  /** Empty if the position cannot take the operation. */
  Optional<ForwardPosition> after(ForwardPosition held, Operation operation) {
    if (!operation.hasMark() && !operation.hasUnwind()) {
      return Optional.of(sharedOut(month(0).after(held, operation).toBuilder()));
    }
    ForwardPosition.Builder next = held.toBuilder();
    List<Integer> named =
        withLots(held).stream()
            .filter(n -> List.of("", name(n).toString()).contains(operation.getMonth()))
            .toList();
    for (int n : named) {
      long realised = next.getRealised();
      next = month(n).after(next.build(), operation).toBuilder();
      ForwardPosition.Builder month = next.getMonthsBuilder(n).getPositionBuilder();
      month.setLots(month.getLots() - operation.getUnwind().getLots());
      month.setRealised(month.getRealised() + next.getRealised() - realised);
      if (month.getLots() < 0 || next.getLots() <= 0) {
        return Optional.empty();
      }
      if (operation.hasMark() || month.getLots() == 0) {
        month.setMark(operation.getMark());
      }
    }
    return named.isEmpty() ? Optional.empty() : Optional.of(sharedOut(next));
  }

  /**
   * The position after each month but the last is unwound at its settlement price, in the order of
   * their maturity, as far as they have matured by this height.
   */
  List<ForwardPosition> matured(ForwardPosition held, long height) {
    List<ForwardPosition> positions = new ArrayList<>();
    ForwardPosition now = held;
    while (withLots(now).size() > 1) {
      int n = Collections.min(withLots(now), Comparator.comparingLong(this::maturityOf));
      if (height < maturityOf(n)) {
        break;
      }
      ForwardPosition month = now.getMonths(n).getPosition();
      Operation.Builder unwind = Operation.newBuilder().setMonth(name(n).toString());
      unwind.getUnwindBuilder().setLots(month.getLots()).setPrice(month(n).price(month));
      now = after(now, unwind.build()).orElseThrow();
      positions.add(now);
    }
    return positions;
  }

  /** The height at which every month that has lots has matured. */
  long maturity(ForwardPosition held) {
    return withLots(held).stream().mapToLong(this::maturityOf).max().orElse(Long.MAX_VALUE);
  }

  /** What the buyer gains once every month has matured. */
  long outcome(ForwardPosition held) {
    return IntStream.range(0, held.getMonthsCount())
        .mapToLong(n -> month(n).outcome(held.getMonths(n).getPosition()))
        .sum();
  }

  /** Gives each month its share of what the earlier ones leave, and the whole its average mark. */
  private static ForwardPosition sharedOut(ForwardPosition.Builder held) {
    long lots = held.getLots();
    long buyers = held.getBuyerCollateral();
    long sellers = held.getSellerCollateral();
    long marked = 0;
    for (ForwardPosition.Month.Builder one : held.getMonthsBuilderList()) {
      ForwardPosition.Builder month = one.getPositionBuilder();
      month.setBuyerCollateral(buyers * month.getLots() / Math.max(1, lots));
      month.setSellerCollateral(sellers * month.getLots() / Math.max(1, lots));
      lots -= month.getLots();
      buyers -= month.getBuyerCollateral();
      sellers -= month.getSellerCollateral();
      marked += month.getMark() * month.getLots();
    }
    return held.setMark(marked / held.getLots()).build();
  }

  private long maturityOf(int n) {
    return fixings.maturity(month(n).terms());
  }

  private ForwardModel month(int n) {
    long cutOff = n == 0 ? terms.getCutOff() : terms.getLaterCutOffs(n - 1);
    List<String> weekdays =
        name(n)
            .atDay(1)
            .datesUntil(name(n + 1).atDay(1))
            .filter(day -> day.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) <= 0)
            .map(LocalDate::toString)
            .toList();
    Forward.Builder month = terms.toBuilder().addAllDates(weekdays).setCutOff(cutOff);
    month.setLongStop(cutOff + terms.getLongStop() - terms.getCutOff());
    return new ForwardModel(month.build(), fixings);
  }

  private YearMonth name(int n) {
    String[] parts = terms.getMonth().split("-Q", 2);
    return YearMonth.of(Integer.parseInt(parts[0]), 1)
        .plusMonths(MONTHS * (Long.parseLong(parts[1]) - 1) + n);
  }
}
