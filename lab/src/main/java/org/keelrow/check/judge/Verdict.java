package org.keelrow.check.judge;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For each promise, how often it was checked and where it was broken. */
public final class Verdict {
  private final Map<Promise, Integer> checks = new EnumMap<>(Promise.class);
  private final Map<Promise, Set<String>> broken = new EnumMap<>(Promise.class);

  private Verdict() {}

  public static Verdict of(History history) {
    Verdict verdict = new Verdict();
    Answers.check(history, verdict);
    Routes.check(history, verdict);
    Reads.check(history, verdict);
    Events events = new Events(history, verdict);
    Consent.check(history, events, verdict);
    Consent.checkWithdrawals(history, verdict);
    Asks.check(history, events, verdict);
    Prices.check(history, verdict);
    Renewals.check(history, events, verdict);
    Statements.check(history, events, verdict);
    Funds.check(history, events, verdict);
    history.posts.check(history, verdict);
    Moves.check(history, events, verdict);
    List<Contracts.Gain> gains = Contracts.check(history, verdict);
    Balances.check(history, events, gains, verdict);
    Books.check(history, gains, verdict);
    for (Promise promise : Promise.values()) {
      if (verdict.checks(promise) == 0) {
        verdict.that(promise, false, "nothing in the record puts this to the test");
      }
    }
    return verdict;
  }

  public boolean holds() {
    return broken.isEmpty();
  }

  public int checks(Promise promise) {
    return checks.getOrDefault(promise, 0);
  }

  public List<String> broken(Promise promise) {
    return List.copyOf(broken.getOrDefault(promise, Set.of()));
  }

  /** The facts are put into words only if the promise is broken. */
  void that(Promise promise, boolean holds, @Nullable Object... facts) {
    checks.merge(promise, 1, Integer::sum);
    if (!holds) {
      String words = Stream.of(facts).map(String::valueOf).collect(Collectors.joining(" "));
      broken
          .computeIfAbsent(promise, _ -> new LinkedHashSet<>())
          .add(words.replaceAll("\\s+", " "));
    }
  }
}
