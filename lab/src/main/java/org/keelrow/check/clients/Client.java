package org.keelrow.check.clients;

import com.google.protobuf.Message;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelPage;
import org.keelrow.api.v1.ChannelQuery;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.FixingPage;
import org.keelrow.api.v1.FixingQuery;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.LedgerQuery;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.api.v1.Lock;
import org.keelrow.api.v1.MoneyPage;
import org.keelrow.api.v1.MoneyQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.ProfitPage;
import org.keelrow.api.v1.ProfitQuery;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.StatementChunk;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.check.record.Entry;
import org.keelrow.check.record.RecordFile;

/** One party's use of its node. Every call goes into the record. */
public final class Client {
  private static final int READ_LIMIT_MS = 3000;
  private static final int PAGE = 1000;

  private final String name;
  private final KeelrowClient node;
  private final RecordFile record;
  private final AtomicLong requests = new AtomicLong();
  private final Tasks slow = new Tasks();
  private final Map<Request.CommandCase, Set<Request>> ended = new ConcurrentHashMap<>();
  private volatile boolean givenUp;

  public Client(String name, KeelrowClient node, RecordFile record) {
    this.name = name;
    this.node = node;
    this.record = record;
  }

  String name() {
    return name;
  }

  /** From now on a pending request is left so. */
  void giveUp() {
    givenUp = true;
  }

  /** Gives a command its party and a new id. */
  Request request(String label, Request.Builder command) {
    return command.setParty(name).setRequestId(label + "-" + requests.incrementAndGet()).build();
  }

  Result run(Request.Builder command, Random random) {
    return resolve(request("r", command), random);
  }

  /** Repeats a request until it is no longer pending. Some tries wait too briefly to hear. */
  Result resolve(Request request, Random random) {
    if (random.nextInt(4) == 0) {
      sendSlowly(request, random.nextInt(3000));
    }
    while (true) {
      int waitMs = Tasks.pick(random, List.of(1, 20, 500, 2000, 2000));
      Request attempt = request.toBuilder().setWaitMs(waitMs).build();
      Result result =
          call(
                  "Execute",
                  record.now(),
                  attempt,
                  waitMs + 1000,
                  KeelrowGrpc.KeelrowBlockingStub::execute)
              .orElse(Result.newBuilder().setOutcome(Result.Outcome.PENDING).build());
      if (result.getOutcome() != Result.Outcome.PENDING || givenUp) {
        ended.compute(request.getCommandCase(), (_, known) -> with(known, request));
        return result;
      }
      Tasks.sleep(random.nextInt(300));
    }
  }

  private static Set<Request> with(@Nullable Set<Request> known, Request request) {
    Set<Request> all = known == null ? ConcurrentHashMap.newKeySet() : known;
    all.add(request);
    return all;
  }

  /** A first try that is held up on its way, so that it arrives after those that repeat it. */
  private void sendSlowly(Request request, int delayMs) {
    long sent = record.now();
    slow.start(
        () -> {
          Tasks.sleep(delayMs);
          call(
              "Execute",
              sent,
              request.toBuilder().setWaitMs(1000).build(),
              2000,
              KeelrowGrpc.KeelrowBlockingStub::execute);
        });
  }

  void awaitSlowTries() {
    slow.join();
  }

  /** Sends a request again that ended at any time before. Each command is as likely as another. */
  void repeatAny(Random random) {
    List<Set<Request>> kinds = List.copyOf(ended.values());
    if (!kinds.isEmpty()) {
      resolve(Tasks.pick(random, List.copyOf(Tasks.pick(random, kinds))), random);
    }
  }

  Optional<Contract> contract(String id) {
    return read(
        "GetContract",
        ObjectQuery.newBuilder().setParty(name).setId(id).build(),
        KeelrowGrpc.KeelrowBlockingStub::getContract);
  }

  Optional<List<Contract>> contracts(ContractQuery.Builder query) {
    query.setParty(name).setPageSize(PAGE);
    return pages(
        token ->
            read(
                "ListContracts",
                query.setPageToken(token).build(),
                KeelrowGrpc.KeelrowBlockingStub::listContracts),
        ContractPage::getContractsList,
        ContractPage::getNextPageToken);
  }

  Optional<List<Channel>> channels() {
    var query = ChannelQuery.newBuilder().setParty(name).setPageSize(PAGE);
    return pages(
        token ->
            read(
                "ListChannels",
                query.setPageToken(token).build(),
                KeelrowGrpc.KeelrowBlockingStub::listChannels),
        ChannelPage::getChannelsList,
        ChannelPage::getNextPageToken);
  }

  Optional<List<Lease>> leases(LeaseQuery.Builder query) {
    query.setParty(name).setPageSize(PAGE);
    return pages(
        token ->
            read(
                "ListLeases",
                query.setPageToken(token).build(),
                KeelrowGrpc.KeelrowBlockingStub::listLeases),
        LeasePage::getLeasesList,
        LeasePage::getNextPageToken);
  }

  Optional<List<Lock>> locks() {
    var query = MoneyQuery.newBuilder().setParty(name).setPageSize(PAGE);
    return pages(
        token ->
            read(
                "ListMoney",
                query.setPageToken(token).build(),
                KeelrowGrpc.KeelrowBlockingStub::listMoney),
        MoneyPage::getLocksList,
        MoneyPage::getNextPageToken);
  }

  Optional<List<ProfitPage.Trade>> profit() {
    var query = ProfitQuery.newBuilder().setParty(name).setPageSize(PAGE);
    return pages(
        token ->
            read(
                "ListProfit",
                query.setPageToken(token).build(),
                KeelrowGrpc.KeelrowBlockingStub::listProfit),
        ProfitPage::getTradesList,
        ProfitPage::getNextPageToken);
  }

  Optional<Quote> quote(OpenContract open) {
    var query = QuoteQuery.newBuilder().setParty(name).setPeer(open.getPeer());
    query.setTerms(open.getTerms()).setRoute(open.getRoute());
    return read("GetQuote", query.build(), KeelrowGrpc.KeelrowBlockingStub::getQuote);
  }

  Optional<FixingPage> fixings() {
    return read(
        "ListFixings",
        FixingQuery.newBuilder().setPageSize(PAGE).build(),
        KeelrowGrpc.KeelrowBlockingStub::listFixings);
  }

  Optional<LedgerStatus> ledger() {
    return read(
        "GetLedger", LedgerQuery.getDefaultInstance(), KeelrowGrpc.KeelrowBlockingStub::getLedger);
  }

  Optional<PartySummary> summary() {
    return read(
        "GetSummary",
        PartyQuery.newBuilder().setParty(name).build(),
        KeelrowGrpc.KeelrowBlockingStub::getSummary);
  }

  Optional<EventPage> events(long after, int most, int waitMs) {
    var query =
        EventQuery.newBuilder().setParty(name).setAfter(after).setPageSize(most).setWaitMs(waitMs);
    return read("ListEvents", query.build(), KeelrowGrpc.KeelrowBlockingStub::listEvents);
  }

  Optional<StatementChunk> statement(long after) {
    return read(
        "GetStatement",
        StatementQuery.newBuilder().setParty(name).setAfter(after).build(),
        (calls, query) -> {
          StringBuilder csv = new StringBuilder();
          calls.getStatement(query).forEachRemaining(chunk -> csv.append(chunk.getCsv()));
          return StatementChunk.newBuilder().setCsv(csv.toString()).build();
        });
  }

  private static <P, T> Optional<List<T>> pages(
      Function<String, Optional<P>> fetch, Function<P, List<T>> items, Function<P, String> next) {
    List<T> all = new ArrayList<>();
    String token = "";
    do {
      Optional<P> page = fetch.apply(token);
      if (page.isEmpty()) {
        return Optional.empty();
      }
      all.addAll(items.apply(page.get()));
      token = next.apply(page.get());
    } while (!token.isEmpty());
    return Optional.of(all);
  }

  private <Q extends Message, A extends Message> Optional<A> read(
      String call, Q query, BiFunction<KeelrowGrpc.KeelrowBlockingStub, Q, A> method) {
    return call(call, record.now(), query, READ_LIMIT_MS, method);
  }

  private <Q extends Message, A extends Message> Optional<A> call(
      String call,
      long sent,
      Q query,
      int limitMs,
      BiFunction<KeelrowGrpc.KeelrowBlockingStub, Q, A> method) {
    try {
      A answer =
          method.apply(node.calls().withDeadlineAfter(limitMs, TimeUnit.MILLISECONDS), query);
      record.add(new Entry(call, sent, record.now(), query, answer, ""));
      return Optional.of(answer);
    } catch (StatusRuntimeException failure) {
      String text = Errors.codeOf(failure) + ": " + Errors.detailOf(failure);
      record.add(new Entry(call, sent, record.now(), query, null, text));
      return Optional.empty();
    }
  }
}
