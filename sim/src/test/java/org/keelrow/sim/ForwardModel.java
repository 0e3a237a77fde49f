package org.keelrow.sim;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.ForwardState;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.Waits;

/**
 * A forward's price at maturity, written again from docs/reference/forward.md and tried block by
 * block.
 */
record ForwardModel(ForwardTerms terms, List<Status.Fixing> posted) {
  ForwardModel(World world, ForwardTerms terms) {
    this(
        terms,
        world.chain.fixings.all().stream()
            .filter(fixing -> fixing.publisher() == terms.publisher())
            .toList());
  }

  /** Empty for another kind of contract, and for terms that a cheat has garbled. */
  static Optional<ForwardTerms> termsOf(ContractTerms terms) {
    try {
      return Optional.of(ForwardTerms.of(terms.params()))
          .filter(forward -> forward.rules().equals(terms.rules()));
    } catch (Malformed | Refused _) {
      return Optional.empty();
    }
  }

  long gain(ForwardState state) {
    return state.gainAt(
        terms, price().orElse(terms.waits() == null ? state.mark() : terms.price()));
  }

  OptionalLong price() {
    long maturity = maturity();
    var values =
        terms.dates().all().stream()
            .flatMap(date -> counted(date, maturity).stream())
            .filter(fixing -> !fixing.holiday())
            .mapToLong(Status.Fixing::value)
            .summaryStatistics();
    return values.getCount() == 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.round(values.getAverage() / terms.step()) * terms.step());
  }

  long maturity() {
    long height = terms.cutOff();
    while (height < terms.longStop() && !isReady(height)) {
      height++;
    }
    return height;
  }

  private boolean isReady(long height) {
    return terms.dates().all().stream()
        .allMatch(
            date -> {
              List<Status.Fixing> all = before(date, height);
              return !all.isEmpty() && counted(date, height).equals(Optional.of(all.getLast()));
            });
  }

  private Optional<Status.Fixing> counted(int date, long height) {
    Waits waits = terms.waits();
    List<Status.Fixing> all = before(date, height);
    return all.reversed().stream()
        .filter(fixing -> waits == null || hasStood(fixing, all, waits.correction(), height))
        .findFirst();
  }

  private static boolean hasStood(
      Status.Fixing fixing, List<Status.Fixing> all, long correction, long height) {
    long from = fixing.height() + correction;
    return from <= height
        && all.stream().noneMatch(f -> f.revision() > fixing.revision() && f.height() < from);
  }

  private List<Status.Fixing> before(int date, long height) {
    return posted.stream()
        .filter(fixing -> fixing.date() == date && fixing.height() < height && concerns(fixing))
        .sorted(Comparator.comparingLong(Status.Fixing::revision))
        .toList();
  }

  private boolean concerns(Status.Fixing fixing) {
    if (terms.waits() == null) {
      return fixing.index().equals(terms.index()) && !fixing.holiday();
    }
    return fixing.index().replace(" ", "").equalsIgnoreCase(terms.index().replace(" ", ""))
        && (fixing.holiday() || fixing.unit().toUpperCase(Locale.ROOT).equals(terms.unit().name()));
  }
}
