package org.keelrow.node.api.blotter;

import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.sheet.Reading;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.BlotterReceipt;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.party.contract.StepCost;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.StripTerms;

/** What a file would change in a blotter. It saves nothing itself. */
final class TradeImport {
  private static final int MOST_SHOWN = 1000;

  private final TradeFile file;
  private final TradeMatching matching;
  private final RowQuotes quotes;
  private final SortedMultiset<Long> rates = TreeMultiset.create();
  private final Function<String, @Nullable TradeNote> saved;
  private final Set<String> running;
  private final Set<String> confirmed;
  private final String token;
  private final long lifetimeMs;
  private final List<TradeNote> touched = new ArrayList<>();
  private final List<String> tradeIds = new ArrayList<>();
  private final Map<TradeNote, TradeNote> narrowed = new HashMap<>();
  private final List<TradeNote> changes = new ArrayList<>();
  private final BlotterReceipt.Builder receipt = BlotterReceipt.newBuilder();
  private final Map<String, Trade> commitments = new HashMap<>();

  /**
   * @param running the ids of rows whose trades have opened, whatever the saved rows say
   * @param token as {@link RowConsent} keeps it
   */
  TradeImport(
      TradeFile file,
      TradeMatching matching,
      RowQuotes quotes,
      Function<String, @Nullable TradeNote> saved,
      Set<String> running,
      String token) {
    this.running = running;
    this.token = token;
    this.file = file;
    this.matching = matching;
    this.quotes = quotes;
    this.saved = saved;
    lifetimeMs = Inputs.cents("lifetime_ms", file.upload().getLifetimeMs());
    Inputs.range(
        "accept_rate_ppm",
        file.upload().getAcceptRatePpm(),
        0,
        (long) LeaseTerms.MAX_HUBS * Interest.MAX_RATE_PPM);
    confirmed =
        file.upload().getConfirmTradesList().stream().map(Labels::key).collect(Collectors.toSet());
    Reading reading = new Reading();
    TradeLines lines = new TradeLines(file, reading, saved);
    for (Row row : lines.rows()) {
      try {
        take(row, lines.entered(row));
      } catch (SheetException problem) {
        receipt.setBad(receipt.getBad() + 1);
        if (receipt.getProblemsCount() < MOST_SHOWN) {
          receipt
              .addProblemsBuilder()
              .setLine(row.line())
              .setDetail(String.valueOf(problem.getMessage()));
        }
      }
    }
    receipt.addAllIgnored(reading.ignored()).addAllProposedWords(reading.proposedWords());
  }

  boolean mayBeSaved() {
    return !file.upload().getDryRun() && (receipt.getBad() == 0 || file.upload().getSkipBadRows());
  }

  List<TradeNote> changes() {
    return changes;
  }

  /** What those of these changes could cost that are new, have new terms or are renewed. */
  LongUnaryOperator riskAtRate(List<TradeNote> some, Params params) {
    return riskOf(
        some.stream().map(note -> commitments.get(note.id())).filter(Objects::nonNull).toList(),
        matching,
        params);
  }

  /**
   * The most that the opens of blotter rows could cost, given the most that the hubs may charge.
   */
  private static LongUnaryOperator riskOf(List<Trade> rows, TradeMatching matching, Params params) {
    record Loan(long cents, long blocks) {}
    long collateral =
        rows.stream().mapToLong(Trade::ownCollateral).reduce(0, LongMath::saturatedAdd);
    List<Loan> loans = new ArrayList<>();
    for (Trade row : rows) {
      // The buyer opens, and so pays the hubs.
      if (row.buying()) {
        StripTerms terms = matching.terms(row);
        long blocks =
            StepCost.lentFor(
                StandardRules.BOOK.named(terms.rules()),
                terms.toBlob(),
                matching.clock().height(),
                params);
        loans.add(new Loan(row.ownCollateral() + row.theirCollateral(), blocks));
      }
    }

    return ratePpm ->
        loans.stream()
            .mapToLong(loan -> StepCost.interestOfNewLoan(loan.cents, ratePpm, loan.blocks, params))
            .reduce(collateral, LongMath::saturatedAdd);
  }

  /** The saved rows whose offers or approvals may no longer hold, each with what it becomes. */
  Map<TradeNote, TradeNote> narrowed() {
    return narrowed;
  }

  /** The rows that the file cancels, amends or renews, as they were if they were known. */
  List<TradeNote> touched() {
    return touched;
  }

  /** Whether one of the changes is a row that is new, has new terms or is renewed. */
  boolean starts(TradeNote change) {
    return commitments.containsKey(change.id());
  }

  StripTerms terms(TradeNote change) {
    return matching.terms(change.trade());
  }

  Iterable<String> tradeIds() {
    return tradeIds;
  }

  BlotterReceipt receipt() {
    receipt.clearRates();
    rates.forEachEntry(
        (ratePpm, rows) -> receipt.addRatesBuilder().setRatePpm(ratePpm).setRows(rows));
    return receipt.setSaved(mayBeSaved()).build();
  }

  private void take(Row row, TradeNote written) {
    TradeNote known = saved.apply(written.id());
    TradeNote entered =
        known == null ? written : TradeFile.keepingLabels(row, written.under(known.id()), known);
    TradeNote agreed = withConsent(row, known, merge(row, known, entered));
    TradeNote next = commits(known, agreed) ? agreed.by(token) : agreed;
    tradeIds.add(next.id());
    if (entered.state() == State.CANCELLED) {
      touched.add(known == null ? next : known);
      // An offer may have been made by hand, whatever the row says.
      narrowed.put(known == null ? next : known, next);
    } else if (known != null && narrows(known, next)) {
      narrowed.put(known, next);
    }
    if (commits(known, next)) {
      commitments.put(next.id(), next.trade());
      if (next.consent().ratePpm() instanceof Long ratePpm) {
        rates.add(ratePpm);
      } else if (next.trade().buying()) {
        receipt.setUnpriced(receipt.getUnpriced() + 1);
      }
      if (known != null) {
        touched.add(known);
      }
    }
    if (next.state() == State.CANCELLED && entered.state() != State.CANCELLED) {
      receipt.setStillCancelled(receipt.getStillCancelled() + 1);
    } else if (next.equals(known)) {
      receipt.setUnchanged(receipt.getUnchanged() + 1);
    } else if (entered.state() == State.CANCELLED) {
      receipt.setCancelled(receipt.getCancelled() + 1);
      changes.add(next);
    } else if (known == null) {
      receipt.setAdded(receipt.getAdded() + 1);
      changes.add(next);
    } else {
      receipt.setAmended(receipt.getAmended() + 1);
      changes.add(next);
    }
    if (file.upload().getDryRun() && receipt.getRowsCount() < MOST_SHOWN) {
      receipt.addRows(next.show(file.names()));
    }
  }

  /** Checks and prices a row that is new, has new terms or is renewed, as a new trade would be. */
  private TradeNote withConsent(Row row, @Nullable TradeNote known, TradeNote next) {
    boolean named = file.upload().hasAcceptRatePpm() && next.trade().buying();
    if (!commits(known, next)) {
      return named && !next.isOpened() && !hasEnded(next)
          ? next.at(file.upload().getAcceptRatePpm())
          : next;
    }
    TradeNote same = known != null && known.trade().equals(next.trade()) ? known : null;
    String doubt = quotes.doubt(terms(next));
    boolean isConfirmed =
        (same != null && same.consent().confirmed())
            || (!doubt.isEmpty() && confirmed.contains(Labels.key(next.id())));
    if (!doubt.isEmpty()
        && !isConfirmed
        && (same == null || next.lastHeight() > same.lastHeight())) {
      throw TradeFile.problem(
          row,
          "%s. If the terms are right, confirm them (--confirm %s)".formatted(doubt, next.id()));
    }
    TradeNote checked = next.consenting(new RowConsent(null, isConfirmed, token));
    if (named) {
      return checked.at(file.upload().getAcceptRatePpm());
    }
    return next.trade().buying() ? checked.at(quotes.ratePpm(next.trade())) : checked;
  }

  /** Whether the import lets a trade open that could not have, or could not have for so long. */
  private static boolean commits(@Nullable TradeNote known, TradeNote next) {
    return next.state() != State.CANCELLED
        && next.state() != State.EXPIRED
        && (known == null
            || known.state() == State.EXPIRED
            || !known.trade().equals(next.trade())
            || known.until() != next.until()
            || known.pricedAt() != next.pricedAt()
            || !known.consent().equals(next.consent()));
  }

  private static boolean narrows(TradeNote known, TradeNote next) {
    return !known.trade().equals(next.trade())
        || next.lastHeight() < known.lastHeight()
        || next.paysLessThan(known);
  }

  /** A new way to write an accent in the index amends a row only if the old one has not worked. */
  private boolean isUnchanged(TradeNote known, Trade entered) {
    if (known.state() == State.CANCELLED || (hasEnded(known) && lifetimeMs == 0)) {
      return known.stops(entered);
    }
    return switch (known.state()) {
      case DIFFERS, RETRYING -> known.trade().differences(entered, matching.nameOf()).isEmpty();
      default -> known.trade().isSameAs(entered);
    };
  }

  /** Whether it is cancelled or has expired, though no pass may have said so yet. */
  private boolean hasEnded(TradeNote known) {
    return known.isClosed() || (!known.isOpened() && matching.hasLapsed(known));
  }

  /** A row that has ended stays so until its terms are new, since any older file may come again. */
  private TradeNote merge(Row row, @Nullable TradeNote known, TradeNote entered) {
    if (entered.state() == State.CANCELLED) {
      return cancel(row, known, entered);
    }
    if (known != null && isUnchanged(known, entered.trade())) {
      // Nor does a daily file prolong a row, unless the import says for how long.
      boolean renews = lifetimeMs > 0 && !known.isOpened() && known.state() != State.CANCELLED;
      boolean stopped = known.state() == State.EXPIRED || TradeMatching.wasRejectedHere(known);
      TradeNote same =
          renews && stopped && !matching.isOver(known.trade())
              ? entered
              : entered.with(known.state(), known.contract(), known.detail());
      TradeNote kept = same.standingAs(known).on(known.trade());
      return renews ? matching.start(kept, lifetimeMs) : kept;
    }
    if (known != null && known.isOpened()) {
      List<String> changed = known.trade().differences(entered.trade(), matching.nameOf());
      throw TradeFile.problem(
          row,
          "%s is already agreed, and this row has %s"
              .formatted(Inputs.quoted(known.id()), String.join("; ", changed)));
    }
    if (matching.isOver(entered.trade())) {
      throw TradeFile.problem(row, "the month " + entered.trade().period().first() + " is over");
    }
    if (known == null) {
      return matching.start(entered.with(State.ENTERED, Hash.ZERO, ""), lifetimeMs);
    }
    if (known.ended().stream().anyMatch(entered.trade()::isSameAs)) {
      throw TradeFile.problem(
          row,
          Inputs.quoted(known.id())
              + " may have had these terms before it was cancelled or expired, and has others now;"
              + " to enter them again, give them a new trade id");
    }
    TradeNote next = entered.with(State.ENTERED, known.contract(), "");
    return matching.amend(known, next.amending(known, hasEnded(known)), lifetimeMs);
  }

  /** The row keeps the terms that stood, and also stops those that the file names for its side. */
  private TradeNote cancel(Row row, @Nullable TradeNote known, TradeNote entered) {
    if (running.contains(entered.id()) || (known != null && known.isOpened())) {
      throw TradeFile.problem(
          row,
          Inputs.quoted(entered.id())
              + " is cancelled here but already agreed; settle its contract");
    }
    if (known == null) {
      return entered.cancelled();
    }
    TradeNote next = known.relabelled(entered).cancelled().stopping(entered.stopped());
    return known.state() == State.CANCELLED && next.equals(known.cancelled()) ? known : next;
  }
}
