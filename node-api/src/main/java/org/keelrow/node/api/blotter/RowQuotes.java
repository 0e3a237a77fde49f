package org.keelrow.node.api.blotter;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.ForwardDoubts;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Notes;
import org.keelrow.node.api.common.PathRoom;
import org.keelrow.node.api.common.QuotedPath;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.KnownMonths;
import org.keelrow.rules.StripTerms;

/**
 * What a new trade would be told of its price and its terms, for the rows of one import or pass. It
 * pings each hub once.
 */
final class RowQuotes {
  private record Loan(int peer, Amounts stakes) {}

  private final Host host;
  private final Names names;
  private final int account;
  private final KnownMonths fixings;
  private final Supplier<Summary> summary;
  private final Map<Integer, CompletableFuture<Boolean>> answers = new HashMap<>();
  private final Map<Loan, Optional<Long>> rates = new HashMap<>();

  RowQuotes(Host host, Names names, int account) {
    this.host = host;
    this.names = names;
    this.account = account;
    fixings = new KnownMonths(host.directory().datedFixings(host.network().params().blockMs()));
    summary = Suppliers.memoize(new Notes(host, account)::summary);
  }

  /** Why the terms look like a slip, or the empty text. */
  String doubt(StripTerms terms) {
    return new ForwardDoubts(terms, fixings).ofOpen();
  }

  /** The price of a purchase's path, or null if it has none. Blocks. */
  @Nullable Long ratePpm(Trade trade) {
    var loan = new Loan(trade.peer(), new Amounts(trade.ownCollateral(), trade.theirCollateral()));
    return rates.computeIfAbsent(loan, this::quote).orElse(null);
  }

  /**
   * A purchase has no price if it had no path at its import, or if a release before 0.9.0 saved it.
   * It takes the present one, provided that no rate is higher than its desk could have seen.
   */
  TradeNote pricedLate(TradeNote row) {
    if (row.consent().ratePpm() != null) {
      return row;
    }
    Long ratePpm = ratePpm(row.trade());
    return host.directory().lastRateRise() <= row.pricedAt() ? row.at(ratePpm) : row;
  }

  private Optional<Long> quote(Loan loan) {
    if (host.directory().neighbours(account).isEmpty()) {
      return Optional.empty();
    }
    List<Integer> hubs =
        QuotedPath.best(
                new PathRoom(host, names, account, loan.stakes),
                loan.peer,
                summary.get(),
                hub -> answers.computeIfAbsent(hub, _ -> host.answers(account, hub)))
            .hubs();
    return hubs.stream()
        .map(host.directory()::offer)
        .filter(Objects::nonNull)
        .map(offer -> offer.ratePpm())
        .reduce(Long::sum);
  }
}
