package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;

/** The open windows: their bonds, their share of the budget, and their waiting answers. */
final class Disputes {
  /** What a window is opened on. The fields are those of {@link Dispute}. */
  record Claim(Hash key, Dispute.Kind kind, long shown, int answerBytes) {}

  private static final Comparator<Dispute> ENDING_FIRST =
      Comparator.<Dispute>comparingLong(dispute -> dispute.window().end())
          .thenComparing(Dispute::key);

  private final Params params;
  private final Accounts accounts;
  private final WindowBudget budget;
  private final CopyableMap<Hash, Dispute> open = new CopyableMap<>();

  /** May still list a window that has ended early or been replaced. */
  private final Map<Long, List<Hash>> byEnd = new TreeMap<>();

  private final Map<Dispute.Line, NavigableSet<Dispute>> lines = new EnumMap<>(Dispute.Line.class);

  Disputes(Params params, Accounts accounts, WindowBudget budget) {
    this.params = params;
    this.accounts = accounts;
    this.budget = budget;
  }

  @Nullable Dispute find(Hash key) {
    return open.get(key);
  }

  int count() {
    return open.size();
  }

  Supplier<Stream<Dispute>> copy() {
    return open.copy();
  }

  /** A plan to post a bond and open a window, in place of any that is open on the same object. */
  Plan opening(Claim claim, int sender, long height, Consumer<Status.Window> effect) {
    return new Plan(
        bondFor(claim.kind),
        0,
        claim.answerBytes,
        false,
        false,
        end -> {
          Dispute replaced = find(claim.key);
          if (replaced != null) {
            end(claim.key);
          }
          Status.Window window = new Status.Window(sender, height, end);
          accounts.postBond(sender, bondFor(claim.kind));
          restore(
              new Dispute(
                  claim.key,
                  claim.kind,
                  window,
                  claim.shown,
                  claim.answerBytes,
                  false,
                  Dispute.Line.FIRST,
                  replaced == null ? null : replaced.best()));
          effect.accept(window);
        });
  }

  /** Ends a window. The bond goes back unless it is forfeit. */
  void end(Hash key) {
    Dispute dispute = requireNonNull(open.remove(key));
    leaveLine(dispute);
    budget.release(dispute.window().end(), dispute.answerBytes());
    accounts.endBond(dispute.window().sender(), bondFor(dispute.kind()), dispute.forfeit());
  }

  /** Replaces the record of a window that stays open. */
  void update(Dispute dispute) {
    Dispute old = open.put(dispute.key(), dispute);
    if (old != null) {
      leaveLine(old);
    }
    if (dispute.best() != null) {
      line(dispute.line()).add(dispute);
    }
  }

  /** Of the disputes with an answer waiting in a line, the one whose window ends first. */
  @Nullable Dispute next(Dispute.Line line) {
    return line(line).isEmpty() ? null : line(line).first();
  }

  int waiting(Dispute.Line line) {
    return line(line).size();
  }

  /** In order of key, so that a replica that started from an image agrees. Call it once a block. */
  List<Dispute> endingAt(long height) {
    NavigableSet<Dispute> ending = new TreeSet<>(ENDING_FIRST);
    for (Hash key : byEnd.getOrDefault(height, List.of())) {
      if (endsAt(key, height)) {
        ending.add(find(key));
      }
    }
    byEnd.remove(height);
    return List.copyOf(ending);
  }

  /** The windows that end soonest. */
  List<Dispute> endingFirst(int most) {
    return byEnd.entrySet().stream()
        .flatMap(end -> end.getValue().stream().filter(key -> endsAt(key, end.getKey())))
        .distinct()
        .limit(most)
        .map(key -> requireNonNull(open.get(key)))
        .toList();
  }

  void restore(Dispute dispute) {
    update(dispute);
    byEnd.computeIfAbsent(dispute.window().end(), _ -> new ArrayList<>()).add(dispute.key());
    budget.book(dispute.window().end(), dispute.answerBytes());
  }

  /**
   * The claimant of a pot only asks for a verdict, and is often its victim. With a bond for each, a
   * cheat could park more pots than its neighbour can afford to have judged.
   */
  private long bondFor(Dispute.Kind kind) {
    return switch (kind) {
      case POT_CLAIM, CONTRACT_NOTICE, LEASE_NOTICE -> 0;
      default -> params.bond();
    };
  }

  private boolean endsAt(Hash key, long height) {
    Dispute dispute = find(key);
    return dispute != null && dispute.window().end() == height;
  }

  private void leaveLine(Dispute dispute) {
    if (dispute.best() != null) {
      line(dispute.line()).remove(dispute);
    }
  }

  private NavigableSet<Dispute> line(Dispute.Line line) {
    return lines.computeIfAbsent(line, _ -> new TreeSet<>(ENDING_FIRST));
  }
}
