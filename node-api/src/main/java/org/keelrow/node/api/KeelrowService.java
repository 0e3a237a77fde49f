package org.keelrow.node.api;

import com.google.protobuf.MessageLite;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AskQuery;
import org.keelrow.api.v1.AuditPage;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.BlotterPage;
import org.keelrow.api.v1.BlotterQuery;
import org.keelrow.api.v1.BlotterReceipt;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterRowId;
import org.keelrow.api.v1.BlotterTotals;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.Calendar;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelPage;
import org.keelrow.api.v1.ChannelQuery;
import org.keelrow.api.v1.Choices;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.CurveList;
import org.keelrow.api.v1.CurveQuery;
import org.keelrow.api.v1.CutOff;
import org.keelrow.api.v1.CutOffQuery;
import org.keelrow.api.v1.DirectoryPage;
import org.keelrow.api.v1.DirectoryQuery;
import org.keelrow.api.v1.DoubtQuery;
import org.keelrow.api.v1.Doubts;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.FixingPage;
import org.keelrow.api.v1.FixingQuery;
import org.keelrow.api.v1.InterestReport;
import org.keelrow.api.v1.IssuerQuery;
import org.keelrow.api.v1.IssuerReport;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.LedgerQuery;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.api.v1.MoneyPage;
import org.keelrow.api.v1.MoneyQuery;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.PartyVitals;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.api.v1.Positions;
import org.keelrow.api.v1.ProfitPage;
import org.keelrow.api.v1.ProfitQuery;
import org.keelrow.api.v1.ProposalList;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RequestBatch;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.ResultBatch;
import org.keelrow.api.v1.StatementChunk;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.api.v1.TokenId;
import org.keelrow.api.v1.TokenList;
import org.keelrow.api.v1.TokenQuery;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.TokenCalls;
import org.keelrow.node.api.blotter.Blotters;
import org.keelrow.node.api.books.CurveReport;
import org.keelrow.node.api.books.DeadlineCalendar;
import org.keelrow.node.api.books.EndedToday;
import org.keelrow.node.api.books.InterestBook;
import org.keelrow.node.api.books.LedgerReport;
import org.keelrow.node.api.books.Listings;
import org.keelrow.node.api.books.MoneyReport;
import org.keelrow.node.api.books.PositionBook;
import org.keelrow.node.api.books.ProfitBook;
import org.keelrow.node.api.books.RequestDoubts;
import org.keelrow.node.api.books.Statement;
import org.keelrow.node.api.books.StepResults;
import org.keelrow.node.api.books.ViewMapping;
import org.keelrow.node.api.commands.Commands;
import org.keelrow.node.api.commands.KeptChoices;
import org.keelrow.node.api.commands.Quotes;
import org.keelrow.node.api.commands.Try;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.ContractNames;
import org.keelrow.node.api.common.CutOffs;
import org.keelrow.node.api.common.IssuerMapping;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.PortfolioMapping;
import org.keelrow.node.api.results.DeskBook;
import org.keelrow.node.api.results.ReportRoom;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Summary;

/** Every call of the schema: who may make it, and where its work is done. */
final class KeelrowService extends KeelrowGrpc.KeelrowImplBase {
  private final Host host;
  private final TokenCalls tokens;
  private final Access access;
  private final Names names;
  private final Commands commands;
  private final Blotters blotters;
  private final ViewMapping mapping;
  private final Listings listings;
  private final EventFeed events;
  private final LedgerReport ledger;
  private final NodeReport node;
  private final ReportRoom room;
  private final Map<Integer, EndedToday> closed = new ConcurrentHashMap<>();
  private final Map<Integer, DeskBook> desks = new ConcurrentHashMap<>();
  private final Map<Integer, InterestBook> interest = new ConcurrentHashMap<>();

  KeelrowService(
      Access access, Commands commands, Blotters blotters, TokenCalls tokens, ReportRoom room) {
    this.room = room;
    this.host = access.host();
    this.tokens = tokens;
    this.access = access;
    this.names = access.names();
    this.commands = commands;
    this.blotters = blotters;
    this.mapping = new ViewMapping(host, names);
    this.listings = new Listings(host, names, mapping);
    this.events = new EventFeed(host, names);
    this.ledger = new LedgerReport(host, names, mapping);
    this.node = new NodeReport(host);
  }

  @Override
  public void execute(Request request, StreamObserver<Result> out) {
    ServiceRequestContext context = untimed();
    ApiCall call = ApiCall.current();
    if (ContractNames.hasReference(request)) {
      // Finding the contract is a query's work, which must not hold up the event loop.
      call.start(
          () ->
              run(
                  call.inTurn(() -> commands.acceptByReference(call.caller(), request)),
                  call,
                  context,
                  out),
          refused -> finish(out, commands.refusal(request, refused)));
      return;
    }
    Commands.Accepted accepted;
    try {
      accepted = commands.accept(call.caller(), request);
    } catch (RuntimeException refused) {
      finish(out, commands.refusal(request, refused));
      return;
    }
    run(accepted, call, context, out);
  }

  private void run(
      Commands.Accepted accepted,
      ApiCall call,
      ServiceRequestContext context,
      StreamObserver<Result> out) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Try attempt = commands.submit(accepted, call.share(), reply::complete);
    var _ = reply.whenComplete((_, _) -> attempt.leave());
    // A call that is dropped must not stay behind its timer.
    var _ = context.whenRequestCancelled().thenRun(() -> reply.cancel(false));
    reply
        .completeOnTimeout(Commands.waitElapsed(), accepted.waitMs(), TimeUnit.MILLISECONDS)
        .thenAcceptAsync(
            answer -> finish(out, commands.result(accepted, answer)), context.eventLoop());
  }

  @Override
  public StreamObserver<RequestBatch> executeStream(StreamObserver<ResultBatch> out) {
    ServiceRequestContext context = untimed();
    context.setMaxRequestLength(0);
    return new CommandStreamCall(
        commands,
        ApiCall.current(),
        Gate.bodyHeld(),
        context.eventLoop().withoutContext(),
        (ServerCallStreamObserver<ResultBatch>) out);
  }

  @Override
  public void keepChoices(Choices choices, StreamObserver<Choices> out) {
    respond(
        out,
        call -> {
          int account = trader(call.caller(), choices.getParty());
          Choices kept =
              new KeptChoices(host, commands.tries(), account, call.caller()).keep(choices);
          return commands.others().know(call.caller(), kept.getParty(), kept.getRequestId())
              ? kept.toBuilder().setKnown(true).build()
              : kept;
        });
  }

  @Override
  public void getSummary(PartyQuery query, StreamObserver<PartySummary> out) {
    respond(
        out,
        call -> {
          int account = access.party(call.caller(), query.getParty(), Role.READ_ONLY);
          return mapping.show(account, summary(account));
        });
  }

  @Override
  public void getVitals(PartyQuery query, StreamObserver<PartyVitals> out) {
    read(out, query.getParty(), false, new VitalsReport(host, commands)::of);
  }

  @Override
  public void getChannel(ObjectQuery query, StreamObserver<Channel> out) {
    read(out, query.getParty(), query.getWithDocuments(), id -> listings.channel(id, query));
  }

  @Override
  public void getLease(ObjectQuery query, StreamObserver<Lease> out) {
    read(out, query.getParty(), query.getWithDocuments(), id -> listings.lease(id, query));
  }

  @Override
  public void getContract(ObjectQuery query, StreamObserver<Contract> out) {
    read(out, query.getParty(), query.getWithDocuments(), id -> listings.contract(id, query));
  }

  @Override
  public void getAskOutcome(AskQuery query, StreamObserver<Result> out) {
    read(out, query.getParty(), false, id -> StepResults.ofAsk(host.views(id), query));
  }

  @Override
  public void listChannels(ChannelQuery query, StreamObserver<ChannelPage> out) {
    read(out, query.getParty(), query.getWithDocuments(), id -> listings.channels(id, query));
  }

  @Override
  public void listLeases(LeaseQuery query, StreamObserver<LeasePage> out) {
    read(out, query.getParty(), query.getWithDocuments(), id -> listings.leases(id, query));
  }

  @Override
  public void listContracts(ContractQuery query, StreamObserver<ContractPage> out) {
    read(out, query.getParty(), query.getWithDocuments(), id -> listings.contracts(id, query));
  }

  @Override
  public void listEvents(EventQuery query, StreamObserver<EventPage> out) {
    untimed();
    respond(
        out,
        call ->
            events.page(
                access.party(call.caller(), query.getParty(), Role.READ_ONLY), query, call));
  }

  @Override
  public void watchEvents(EventQuery query, StreamObserver<EventPage> out) {
    stream(out, query.getParty(), (id, outlet) -> events.watch(id, query, outlet));
  }

  @Override
  public void getQuote(QuoteQuery query, StreamObserver<Quote> out) {
    Quotes quotes = new Quotes(host, names, commands.quoted(), ApiCall.current().caller());
    read(out, query.getParty(), false, id -> quotes.quote(id, summary(id), query));
  }

  @Override
  public void getDoubts(DoubtQuery query, StreamObserver<Doubts> out) {
    read(
        out,
        query.getParty(),
        false,
        id -> new RequestDoubts(host, names, commands.tries(), id).of(query));
  }

  @Override
  public void getCutOff(CutOffQuery query, StreamObserver<CutOff> out) {
    readPublic(out, _ -> CutOffs.of(query, host.health().fresh(), BlockClock.of(host)));
  }

  @Override
  public void draftPortfolio(Portfolio terms, StreamObserver<Portfolio> out) {
    readPublic(out, _ -> PortfolioMapping.draft(terms, host, names));
  }

  @Override
  public void getPositions(PartyQuery query, StreamObserver<Positions> out) {
    read(
        out,
        query.getParty(),
        false,
        id ->
            PositionBook.of(
                host.lastEvent(id),
                host.views(id),
                names,
                closed.computeIfAbsent(id, _ -> new EndedToday(host, id, names))));
  }

  @Override
  public void getBook(BookQuery query, StreamObserver<Book> out) {
    untimed();
    read(
        out,
        query.getParty(),
        false,
        id ->
            desks
                .computeIfAbsent(id, _ -> new DeskBook(host, id, names, room))
                .report(query, books -> blotters.books(id, books)));
  }

  @Override
  public void getCalendar(PartyQuery query, StreamObserver<Calendar> out) {
    Params params = host.network().params();
    read(out, query.getParty(), false, id -> DeadlineCalendar.of(summary(id), params));
  }

  @Override
  public void getInterest(PartyQuery query, StreamObserver<InterestReport> out) {
    read(
        out,
        query.getParty(),
        false,
        id -> interest.computeIfAbsent(id, _ -> new InterestBook(host, id)).report(names));
  }

  @Override
  public void listMoney(MoneyQuery query, StreamObserver<MoneyPage> out) {
    read(
        out,
        query.getParty(),
        false,
        id -> {
          MoneyReport report = new MoneyReport(host, names, id);
          return query.getPageToken().isEmpty()
              ? report.withTotals(mapping.show(id, summary(id))).page(query)
              : report.page(query);
        });
  }

  @Override
  public void getStatement(StatementQuery query, StreamObserver<StatementChunk> out) {
    stream(
        out,
        query.getParty(),
        (id, outlet) -> {
          outlet.call().holdForAStream();
          new Statement(host, names, id)
              .write(
                  query,
                  () -> summary(id),
                  csv -> outlet.send(StatementChunk.newBuilder().setCsv(csv).build()));
        });
  }

  @Override
  public void listProfit(ProfitQuery query, StreamObserver<ProfitPage> out) {
    untimed();
    read(
        out,
        query.getParty(),
        false,
        id ->
            new ProfitBook(names, BlockClock.of(host), query)
                .page(host.views(id), summary(id).lastEvent()));
  }

  @Override
  public void getIssuers(IssuerQuery query, StreamObserver<IssuerReport> out) {
    read(
        out,
        query.getParty(),
        false,
        id -> {
          String reference = IssuerMapping.sought(query, names);
          return IssuerMapping.show(host.ledger().issuerBook(id, reference).join(), names);
        });
  }

  @Override
  public void importBlotter(BlotterUpload upload, StreamObserver<BlotterReceipt> out) {
    // Each of its saves has a limit, and cutting off the answer would not stop it.
    untimed();
    Function<Caller, BlotterReceipt> work =
        caller -> blotters.upload(caller, trader(caller, upload.getParty()), upload);
    if (upload.getDryRun()) {
      answer(out, work);
    } else {
      change(out, work);
    }
  }

  @Override
  public void cancelBlotterRow(BlotterRowId row, StreamObserver<BlotterRow> out) {
    change(
        out, caller -> blotters.cancel(caller, trader(caller, row.getParty()), row.getTradeId()));
  }

  @Override
  public void listBlotter(BlotterQuery query, StreamObserver<BlotterPage> out) {
    read(out, query.getParty(), false, id -> blotters.page(id, query));
  }

  @Override
  public void getBlotterTotals(PartyQuery query, StreamObserver<BlotterTotals> out) {
    read(out, query.getParty(), false, blotters::totals);
  }

  @Override
  public void listParties(DirectoryQuery query, StreamObserver<DirectoryPage> out) {
    readPublic(
        out,
        caller -> {
          if (!query.getHostedOnly()) {
            access.requireFresh();
          }
          return ledger.parties(query, access.covered(caller));
        });
  }

  @Override
  public void listFixings(FixingQuery query, StreamObserver<FixingPage> out) {
    readPublic(out, _ -> ledger.fixings(query));
  }

  @Override
  public void getCurves(CurveQuery query, StreamObserver<CurveList> out) {
    readPublic(out, _ -> new CurveReport(names, host.network().params().lease()).of(query));
  }

  @Override
  public void getLedger(LedgerQuery query, StreamObserver<LedgerStatus> out) {
    readPublic(out, _ -> ledger.status());
  }

  @Override
  public void getNode(NodeQuery query, StreamObserver<NodeStatus> out) {
    respond(out, call -> node.status(call.caller()));
  }

  @Override
  public void switchOver(NodeQuery query, StreamObserver<NodeStatus> out) {
    respond(
        out,
        call -> {
          access.requireOperator(call.caller());
          return node.switchOver(call.caller());
        });
  }

  @Override
  public void createToken(AccessToken wanted, StreamObserver<AccessToken> out) {
    change(out, caller -> tokens.create(caller, wanted));
  }

  @Override
  public void listTokens(TokenQuery query, StreamObserver<TokenList> out) {
    answer(out, caller -> tokens.list(caller, query));
  }

  @Override
  public void updateToken(AccessToken change, StreamObserver<AccessToken> out) {
    change(out, caller -> tokens.update(caller, change));
  }

  @Override
  public void revokeToken(TokenId token, StreamObserver<AccessToken> out) {
    change(out, caller -> blotters.afterRevocation(tokens.revoke(caller, token.getId())));
  }

  @Override
  public void listProposals(PartyQuery query, StreamObserver<ProposalList> out) {
    answer(
        out,
        caller -> {
          int account = access.party(caller, query.getParty(), Role.ADMIN);
          return commands
              .countersigning()
              .list(
                  account,
                  id -> listings.contract(account, ObjectQuery.newBuilder().setId(id).build()));
        });
  }

  @Override
  public void listAudit(AuditQuery query, StreamObserver<AuditPage> out) {
    answer(out, caller -> tokens.trail(caller, query));
  }

  private int trader(Caller caller, String party) {
    return access.party(caller, party, Role.TRADING);
  }

  private Summary summary(int account) {
    return commands.summary(account).join();
  }

  private <T extends MessageLite> void read(
      StreamObserver<T> out, String party, boolean withDocuments, Function<Integer, T> work) {
    Role least = withDocuments ? Role.ADMIN : Role.READ_ONLY;
    answer(out, caller -> work.apply(access.party(caller, party, least)));
  }

  private <T extends MessageLite> void readPublic(StreamObserver<T> out, Function<Caller, T> work) {
    answer(
        out,
        caller -> {
          access.requireServing();
          return work.apply(caller);
        });
  }

  private <T extends MessageLite> void stream(
      StreamObserver<T> out, String party, BiConsumer<Integer, Outlet<T>> work) {
    untimed();
    ApiCall call = ApiCall.current();
    Outlet<T> outlet = new Outlet<>(call, out);
    call.start(
        () -> {
          work.accept(access.party(call.caller(), party, Role.READ_ONLY), outlet);
          out.onCompleted();
        },
        error -> fail(out, error));
  }

  private static <T extends MessageLite> void answer(
      StreamObserver<T> out, Function<Caller, T> work) {
    respond(out, call -> call.answerInTurn(() -> work.apply(call.caller())));
  }

  /** A change that has been made is answered, even if its token has ended since. */
  private static <T extends MessageLite> void change(
      StreamObserver<T> out, Function<Caller, T> work) {
    start(out, call -> call.answerInTurn(() -> work.apply(call.caller())));
  }

  /** For work that takes its own turn, or that only waits and has a small answer. */
  private static <T> void respond(StreamObserver<T> out, Function<ApiCall, T> work) {
    start(
        out,
        call -> {
          T answer = work.apply(call);
          call.caller().requireValid();
          return answer;
        });
  }

  private static <T> void start(StreamObserver<T> out, Function<ApiCall, T> work) {
    ApiCall call = ApiCall.current();
    // With a handler, answering a call that the client has dropped is no error.
    ((ServerCallStreamObserver<T>) out).setOnCancelHandler(() -> {});
    call.start(() -> finish(out, work.apply(call)), error -> fail(out, error));
  }

  private static <T> void finish(StreamObserver<T> out, T answer) {
    out.onNext(answer);
    out.onCompleted();
  }

  private static void fail(StreamObserver<?> out, ApiError error) {
    out.onError(error.toStatus().asRuntimeException());
  }

  /** For a call that has a time limit of its own, or none. */
  private static ServiceRequestContext untimed() {
    ServiceRequestContext context = ServiceRequestContext.current();
    context.clearRequestTimeout();
    return context;
  }
}
