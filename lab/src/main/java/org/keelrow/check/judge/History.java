package org.keelrow.check.judge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelPage;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.FixingPage;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.LedgerParams;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.api.v1.Lock;
import org.keelrow.api.v1.MoneyPage;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.ProfitPage;
import org.keelrow.api.v1.ProfitQuery;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.StatementChunk;
import org.keelrow.api.v1.Terms;
import org.keelrow.check.record.Entry;

/** A record, sorted for the checks. */
public final class History {
  /** Something that a party was shown, by a call between two times. */
  record Seen<T>(String party, long sent, long answered, T value) {}

  record Quoted(Terms terms, Quote quote) {}

  final List<Entry> entries;
  final List<Order> orders;
  final List<Seen<Contract>> contracts = new ArrayList<>();
  final List<Seen<Channel>> channels = new ArrayList<>();
  final List<Seen<Lease>> leases = new ArrayList<>();
  final List<Seen<PartySummary>> summaries = new ArrayList<>();
  final List<Seen<Lock>> locks = new ArrayList<>();
  final List<Seen<IndexValue>> fixings = new ArrayList<>();
  final List<Seen<LedgerStatus>> ledgers = new ArrayList<>();
  final List<Seen<Quoted>> quotes = new ArrayList<>();
  final List<Seen<ProfitPage.Trade>> profits = new ArrayList<>();
  final List<Seen<StatementChunk>> statements = new ArrayList<>();
  final Fixings posts;

  /** Whether its clients were 0.4.0's, which asked for no profit and read shorter statements. */
  final boolean predatesBooks;

  private final Map<String, List<Order>> doneOn;
  private final Map<String, List<Seen<Contract>>> readsOf;
  private final Map<String, List<Seen<PartyEvent>>> eventsOf;
  private final long tradingAt;
  final long closingAt;

  public History(List<Entry> entries) {
    this.entries = entries;
    List<Seen<PartyEvent>> events = new ArrayList<>();
    Map<Request, Order> byRequest = new LinkedHashMap<>();
    for (Entry entry : entries) {
      if (entry.query() instanceof Request request) {
        byRequest
            .computeIfAbsent(
                request.toBuilder().clearWaitMs().build(), key -> new Order(key, new ArrayList<>()))
            .tries()
            .add(entry);
      }
      switch (entry.answer()) {
        case Contract contract -> add(contracts, entry, List.of(contract));
        case ContractPage page -> add(contracts, entry, page.getContractsList());
        case ChannelPage page -> add(channels, entry, page.getChannelsList());
        case EventPage page -> add(events, entry, page.getEventsList());
        case LeasePage page -> add(leases, entry, page.getLeasesList());
        case PartySummary summary -> add(summaries, entry, List.of(summary));
        case MoneyPage page -> add(locks, entry, page.getLocksList());
        case FixingPage page -> add(fixings, entry, page.getFixingsList());
        case LedgerStatus status -> add(ledgers, entry, List.of(status));
        case ProfitPage page -> add(profits, entry, page.getTradesList());
        case StatementChunk statement -> add(statements, entry, List.of(statement));
        case Quote quote when entry.query() instanceof QuoteQuery query ->
            add(quotes, entry, List.of(new Quoted(query.getTerms(), quote)));
        case null, default -> {}
      }
    }
    orders = List.copyOf(byRequest.values());
    posts = new Fixings(done(Request::hasPostFixings));
    predatesBooks = entries.stream().noneMatch(entry -> entry.query() instanceof ProfitQuery);
    doneOn = done(_ -> true).stream().collect(Collectors.groupingBy(Order::contract));
    readsOf = contracts.stream().collect(Collectors.groupingBy(seen -> seen.value().getId()));
    eventsOf = events.stream().collect(Collectors.groupingBy(seen -> seen.value().getSubject()));
    tradingAt = timeOf(Entry.TRADING);
    closingAt = timeOf(Entry.CLOSING);
  }

  /** For each kind of command, how many requests ended in each way. */
  public Map<String, Map<String, Integer>> outcomes() {
    Map<String, Map<String, Integer>> outcomes = new TreeMap<>();
    for (Order order : orders) {
      Request request = order.request();
      Object kind =
          request.hasUpdate()
              ? request.getUpdate().getOperation().getKindCase()
              : request.getCommandCase();
      Result result = order.result();
      Object how =
          result.getOutcome() == Result.Outcome.FAILED ? result.getCode() : result.getOutcome();
      outcomes
          .computeIfAbsent(kind.toString(), _ -> new TreeMap<>())
          .merge(how.toString(), 1, Integer::sum);
    }
    return outcomes;
  }

  LedgerParams params() {
    return ledgers.isEmpty()
        ? LedgerParams.getDefaultInstance()
        : ledgers.getFirst().value().getParams();
  }

  List<Order> done(Predicate<Request> which) {
    return orders.stream().filter(order -> which.test(order.request()) && order.isDone()).toList();
  }

  List<Order> doneOn(String contract) {
    return doneOn.getOrDefault(contract, List.of());
  }

  List<Seen<Contract>> readsOf(String contract) {
    return readsOf.getOrDefault(contract, List.of());
  }

  List<Seen<PartyEvent>> eventsOf(String contract) {
    return eventsOf.getOrDefault(contract, List.of());
  }

  /** The last reading of each thing before trading began. */
  <T> Collection<Seen<T>> opening(List<Seen<T>> all, Function<Seen<T>, Object> identity) {
    return latest(all.stream().filter(seen -> seen.answered() <= tradingAt), identity);
  }

  /** The last reading of each thing after everyone cashed out. */
  <T> Collection<Seen<T>> closing(List<Seen<T>> all, Function<Seen<T>, Object> identity) {
    return latest(all.stream().filter(seen -> seen.sent() >= closingAt), identity);
  }

  private static <T> Collection<Seen<T>> latest(
      Stream<Seen<T>> readings, Function<Seen<T>, Object> identity) {
    Map<Object, Seen<T>> latest = new LinkedHashMap<>();
    readings.forEach(seen -> latest.put(identity.apply(seen), seen));
    return latest.values();
  }

  private long timeOf(String note) {
    return entries.stream()
        .filter(entry -> entry.call().equals(note))
        .mapToLong(Entry::sent)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static <T> void add(List<Seen<T>> to, Entry entry, List<T> values) {
    Message query = requireNonNull(entry.query());
    var field = query.getDescriptorForType().findFieldByName("party");
    String party = field == null ? "" : query.getField(field).toString();
    values.forEach(value -> to.add(new Seen<>(party, entry.sent(), entry.answered(), value)));
  }
}
