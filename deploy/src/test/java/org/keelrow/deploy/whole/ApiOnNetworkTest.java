package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import com.google.protobuf.TextFormat;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.File;
import java.lang.reflect.InvocationHandler;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelQuery;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.DirectoryQuery;
import org.keelrow.api.v1.Dispute;
import org.keelrow.api.v1.Documents;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.FixingQuery;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.InterestReport;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.LedgerQuery;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.api.v1.Lock;
import org.keelrow.api.v1.MoneyPage;
import org.keelrow.api.v1.MoneyQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyListing;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Position;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.RouteChoice;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.net.Address;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;
import org.keelrow.node.api.ApiServer;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** A desk's and a hub's day, through the client API alone, on a real network. */
@Timeout(180)
class ApiOnNetworkTest {
  private static final String FORWARD =
      """
      terms { forward { buyer: FIRST index: "%s" publisher: "far" month: "2027-03" cut_off: 500000
        lots: 30 price: 1500000 buyer_collateral: 10000000 seller_collateral: 20000000 } }
      """;

  @TempDir static Path folder;
  private static OneJvmNetwork network;
  private static final Map<String, ApiServer> SERVERS = new HashMap<>();

  @BeforeAll
  static void start() throws Exception {
    network = new OneJvmNetwork(folder);
    network.start();
    for (String name : List.of("alice", "hubs", "bob")) {
      SERVERS.put(name, ApiServer.start(network.node(name)));
    }
  }

  @AfterAll
  static void stop() throws Exception {
    SERVERS.values().forEach(ApiServer::close);
    network.close();
  }

  @Test
  void theExamplesRun() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    // Only what a project that depends on the API's artifact would have.
    String classes =
        "../api/target/classes"
            + File.pathSeparator
            + Files.readString(Path.of("../api/target/classpath.txt"));
    for (List<String> example :
        List.of(
            List.of("sh", "../examples/open-and-mark.sh"),
            List.of(
                java, "-XX:TieredStopAtLevel=1", "-cp", classes, "../examples/OpenAndMark.java"))) {
      List<String> command = new ArrayList<>(example);
      command.addAll(List.of(address("alice").toString(), "alice", "bob", "far"));
      ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
      builder.environment().put("KEELROW_TOKEN", network.home("alice").operatorToken());
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
      assertThat(output).containsPattern("[0-9a-f]{64} is marked at 205000");
    }
  }

  @Test
  void aQuoteNamesThePathAndItsCost() throws Exception {
    QuoteQuery query = TextFormat.parse("peer: 'bob' " + FORWARD.formatted("Q"), QuoteQuery.class);
    Quote quote = calls("alice").getQuote(query);
    assertThat(quote.getPathList())
        .extracting(hub -> hub.getHub().getName())
        .containsExactly("near", "far");
    // $300,000 at 8% a year for 9,000 blocks of 100 ms is 68.49 cents for each hub.
    assertThat(quote.getInterestPerTerm()).isEqualTo(2 * 68);
    assertThat(quote.getTerms()).isEqualTo(56);
    assertThat(quote.getInterestForLife()).isBetween(2 * 3780L, 2 * 3805L);
    assertThat(quote.getBuyerRunsOutAt()).isEqualTo(1_500_000 - 333_334);
    assertThat(quote.getSellerRunsOutAt()).isEqualTo(1_500_000 + 666_667);
    QuoteQuery broken = query.toBuilder().setRoute(RouteChoice.newBuilder().addVia("far")).build();
    assertThatThrownBy(() -> calls("alice").getQuote(broken))
        .hasMessageContaining("NO_PATH: alice has no open channel with far");
  }

  @Test
  void positionsFollowMarksAndUnwindsFromBothSides() throws Exception {
    String id = open("POS");
    done("alice", "update { contract: '%s' operation { unwind { lots: 10 price: 1625000 } } }", id);
    Result marked = done("bob", "update { contract: '%s' operation { mark: 1200000 } }", id);
    assertThat(marked.getState().getVersion()).isEqualTo(marked.getNumber());
    assertThat(marked.getState().getForward().getLots()).isEqualTo(20);
    await("the mark", () -> position("alice").getAverageMark() == 1_200_000);

    Position buyer = position("alice");
    Position seller = position("bob");
    assertThat(buyer.getMonth()).isEqualTo("2027-03");
    assertThat(List.of(buyer.getLotsBought(), buyer.getRealised(), buyer.getUnrealised()))
        .containsExactly(20L, 1_250_000L, -6_000_000L);
    assertThat(List.of(seller.getLotsSold(), seller.getRealised(), seller.getUnrealised()))
        .containsExactly(20L, -1_250_000L, 6_000_000L);
    assertThat(buyer.getOwnCollateral())
        .isEqualTo(6_666_667)
        .isEqualTo(seller.getTheirCollateral());
    assertThat(seller.getNearestCapPpm()).isEqualTo(899_999).isEqualTo(buyer.getNearestCapPpm());
    assertThat(List.of(buyer.getNearCap(), buyer.getAtCap())).containsExactly(1, 0);
  }

  @Test
  void anOpenWaitsForApprovalUnderItsId() throws Exception {
    done("bob", "set_policy { trust_anyone: false }");
    Request open = request("alice", "open { peer: 'bob' " + FORWARD.formatted("ASK") + "}");
    Result pending = calls("alice").execute(open.toBuilder().setWaitMs(1).build());
    assertThat(pending.getOutcome()).isEqualTo(Result.Outcome.PENDING);

    ContractQuery waiting = ContractQuery.newBuilder().setNeedsDecision(true).build();
    await("the invitation", () -> calls("bob").listContracts(waiting).getContractsCount() == 1);
    Contract invited = calls("bob").listContracts(waiting).getContracts(0);
    assertThat(invited.getId()).isEqualTo(pending.getId());
    assertThat(invited.getTerms().getForward().getDatesCount()).isEqualTo(23);
    Request approve =
        request(
            "bob",
            "decide { contract: '%s' ask: %d approve: true }"
                .formatted(invited.getId(), invited.getAsks(0).getId()));
    Result approved = calls("bob").execute(approve);
    assertThat(approved.getOutcome()).isEqualTo(Result.Outcome.DONE);
    done("bob", "set_policy { trust_anyone: true }");
    assertThat(client("alice").execute(open, Duration.ofMinutes(1)).getState().getVersion())
        .isEqualTo(1);

    // Enough to push the open out of the contract's recent steps.
    for (int i = 0; i < 8; i++) {
      done("bob", "update { contract: '%s' operation { mark: 1500000 } }", invited.getId());
    }
    assertThat(calls("bob").execute(approve)).isEqualTo(approved);

    Request reused = open.toBuilder().setOpen(open.getOpen().toBuilder().setReference("x")).build();
    assertThat(calls("alice").execute(reused).getCode()).isEqualTo(ErrorCode.REQUEST_REUSED);
  }

  @Test
  void aFailureIsFinalForItsRequestId() throws Exception {
    String id =
        done(
                "alice",
                "open { peer: 'bob' terms { balance { stakes { first: 100 second: 100 } maturity: 500000 } } }")
            .getId();
    Request tooMuch = request("alice", "update { contract: '" + id + "' operation { pay: 150 } }");
    assertThat(calls("alice").execute(tooMuch).getCode()).isEqualTo(ErrorCode.INSUFFICIENT_FUNDS);
    done("bob", "update { contract: '%s' operation { pay: 100 } }", id);
    assertThat(calls("alice").execute(tooMuch).getCode()).isEqualTo(ErrorCode.INSUFFICIENT_FUNDS);
    done("alice", "update { contract: '%s' operation { pay: 150 } }", id);
  }

  @Test
  void anOpenThatAFullHubDeclinesEnds() throws Exception {
    int cap = summary("near").getPolicy().getUnarmedCap();
    done("near", "set_policy { unarmed_cap: 0 }");
    Request open =
        request(
            "alice",
            "open { peer: 'bob' route { via: ['near', 'far'] } " + FORWARD.formatted("FULL") + "}");
    Result result = client("alice").execute(open, Duration.ofMinutes(1));
    done("near", "set_policy { unarmed_cap: %d }", cap);
    assertThat(result.getOutcome()).isEqualTo(Result.Outcome.FAILED);
    assertThat(result.getCode()).isEqualTo(ErrorCode.NO_CAPACITY);
  }

  @Test
  void listsPageAndExportsVerify() throws Exception {
    Set<String> opened = Set.of(open("PAGE"), open("PAGE"), open("PAGE"));
    List<Contract> listed = new ArrayList<>();
    var query = ContractQuery.newBuilder().setIndex("PAGE").setPageSize(2).setWithDocuments(true);
    do {
      ContractPage page = calls("alice").listContracts(query.build());
      listed.addAll(page.getContractsList());
      query.setPageToken(page.getNextPageToken());
    } while (!query.getPageToken().isEmpty());
    assertThat(listed).extracting(Contract::getId).containsExactlyInAnyOrderElementsOf(opened);

    Host node = network.node("alice");
    Contract contract = listed.getFirst();
    var version =
        In.decode(
            contract.getDocuments().getSigned().toByteArray(),
            in -> Cosigned.read(in, ContractVersion::read));
    assertThat(
            version.isValid(
                node.network().id(), node.directory(), OneJvmNetwork.ALICE, OneJvmNetwork.BOB))
        .isTrue();
    Documents lease =
        calls("alice")
            .getLease(
                ObjectQuery.newBuilder()
                    .setId(contract.getState().getLease())
                    .setWithDocuments(true)
                    .build())
            .getDocuments();
    LeaseTerms terms = In.decode(lease.getTerms().toByteArray(), LeaseTerms::read);
    SignedLease term = In.decode(lease.getSigned().toByteArray(), SignedLease::read);
    assertThat(term.isComplete(node.network().id(), node.directory(), terms)).isTrue();
  }

  @Test
  void aWatchResumesFromItsCursor() throws Exception {
    open("WATCH");
    long cursor = summary("alice").getLastEvent() - 1;
    Iterator<EventPage> watch =
        calls("alice").watchEvents(EventQuery.newBuilder().setAfter(cursor).build());
    String id = open("WATCH");
    boolean seen = false;
    while (!seen) {
      for (PartyEvent event : watch.next().getEventsList()) {
        assertThat(event.getNumber()).isEqualTo(++cursor);
        seen |= event.getKind() == PartyEvent.Kind.CONTRACT_OPENED && event.getSubject().equals(id);
      }
    }
  }

  @Test
  void aHubChangesItsOfferAndPostsFixingsWhileItRuns() throws Exception {
    done("far", "publish { offer { least: 5 } }");
    assertThat(summary("far").getOffer().getLeast()).isEqualTo(5);
    assertThat(summary("far").getOffer().getRatePpm()).isEqualTo(80_000);
    done("far", "post_fixings { values { index: 'FIX' date: '2027-03-01' value: 7 } }");
    done("far", "post_fixings { values { index: 'FIX' date: '2027-03-01' value: 8 } }");
    assertThat(
            calls("far")
                .listFixings(FixingQuery.newBuilder().setIndex("FIX").build())
                .getFixingsList())
        .extracting(IndexValue::getValue)
        .containsExactly(8L);
    assertThat(
            calls("far")
                .listParties(DirectoryQuery.newBuilder().setHubsOnly(true).build())
                .getPartiesList())
        .extracting(PartyListing::getName)
        .containsExactly("near", "far");
  }

  @Test
  void everyCentIsAccountedForThroughAHandOff() throws Exception {
    String settled = open("CASH");
    String handedOff = open("CASH");
    done("alice", "deposit { channel: 0 amount: 123456 }");
    done("near", "withdraw { channel: 1 amount: 7890 }");
    done("alice", "transfer { to: 'near' amount: 11 }");
    assertThat(
            done("alice", "settle { contract: '%s' gain: 4321 }", settled).getState().hasForward())
        .isTrue();
    assertThat(calls("near").getCalendar(party("near")).getClearable()).isTrue();
    done("alice", "hand_off { id: '%s' }", handedOff);
    LedgerStatus ledger = calls("alice").getLedger(LedgerQuery.getDefaultInstance());
    assertThat(ledger.getDisputesList())
        .extracting(Dispute::getKind)
        .contains(Dispute.Kind.HAND_OFF);
    assertThat(ledger.getRecentList()).anyMatch(block -> block.getHandOffs() == 1);

    for (String party : List.of("alice", "near", "far", "bob")) {
      await(
          party + " at rest", () -> summary(party).getRecoveringLeases() == 0 && locksAgree(party));
      await(
          party + "'s statement",
          () -> closing(statement(client(party), party)).equals(balances(party)));
    }
    assertThat(calls("alice").listMoney(MoneyQuery.getDefaultInstance()).getLocksList())
        .allMatch(lock -> lock.getBackBy() > 0 && !lock.getWaitingFor().isEmpty())
        .filteredOn(lock -> lock.getKind() == Lock.Kind.POT)
        .singleElement()
        .matches(pot -> pot.getContract().equals(handedOff) && pot.getAmount() == 10_000_000);

    for (Lock lock : calls("alice").listMoney(MoneyQuery.getDefaultInstance()).getLocksList()) {
      if (!lock.getContract().isEmpty() && lock.getWhy().contains("live lease")) {
        var staked =
            calls("alice").getContract(ObjectQuery.newBuilder().setId(lock.getContract()).build());
        assertThat(lock.getBackBy())
            .as("a stake outlives its lease")
            .isGreaterThan(staked.getMaturity());
      }
    }

    InterestReport interest = calls("near").getInterest(party("near"));
    assertThat(interest.getEarned() - interest.getPaid())
        .isEqualTo(
            statement(client("near"), "near").stream()
                .mapToLong(row -> cents(row, "interest"))
                .sum());

    try (ApiServer forgetful = ApiServer.start(withoutEarlyEvents(network.node("alice")))) {
      KeelrowClient client =
          new KeelrowClient(
              URI.create("http://127.0.0.1:" + forgetful.port()),
              network.home("alice").operatorToken());
      assertThat(statement(client, "alice").getFirst().getField("event")).isNotEqualTo("0");
      await(
          "a late statement", () -> closing(statement(client, "alice")).equals(balances("alice")));
    }
  }

  /** The same node on another port, as it is once its first events are no longer kept. */
  private static Host withoutEarlyEvents(Host node) {
    ProcessConfig was = node.config();
    var settings = was.nodeSettings();
    ProcessConfig config =
        new ProcessConfig(
            was.role(),
            was.name(),
            was.listen(),
            was.identity(),
            was.genesis(),
            was.data(),
            null,
            1,
            was.ledger(),
            was.keepers(),
            was.serves(),
            new ProcessConfig.NodeSettings(
                Address.loopback(0), settings.tokens(), settings.keys(), Map.of(), null),
            null);
    byte[] events = Records.prefix(OneJvmNetwork.ALICE, Records.Kind.EVENTS);
    byte[] oldest = Records.key(OneJvmNetwork.ALICE, Records.Kind.EVENTS, 8);
    Store store =
        new Store() {
          @Override
          public byte @Nullable [] get(byte[] key) {
            return node.store().get(key);
          }

          @Override
          public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
            boolean early =
                Arrays.equals(prefix, events) && Arrays.compareUnsigned(from, oldest) < 0;
            node.store().scan(prefix, early ? oldest : from, visitor);
          }
        };
    InvocationHandler handler =
        (_, method, args) ->
            switch (method.getName()) {
              case "config" -> config;
              case "views" -> new Views(OneJvmNetwork.ALICE, node.network(), store);
              default -> method.invoke(node, args);
            };
    return (Host)
        java.lang.reflect.Proxy.newProxyInstance(
            Host.class.getClassLoader(), new Class<?>[] {Host.class}, handler);
  }

  /** Whether the leases' locks add up to the party's running totals. */
  private static boolean locksAgree(String party) {
    MoneyPage money = calls(party).listMoney(MoneyQuery.newBuilder().setParty(party).build());
    PartySummary totals = money.getTotals();
    return money.getLocksList().stream()
            .filter(lock -> lock.getKind() == Lock.Kind.LEASE)
            .mapToLong(Lock::getAmount)
            .sum()
        == totals.getInstalling() + totals.getLent() + totals.getReserved();
  }

  private static Map<String, Long> balances(String party) {
    Map<String, Long> balances =
        new HashMap<>(Map.of("ledger", summary(party).getLedger().getFree()));
    for (Channel channel :
        calls(party)
            .listChannels(ChannelQuery.newBuilder().setParty(party).build())
            .getChannelsList()) {
      balances.put("channel " + channel.getId(), channel.getFree());
    }
    return balances;
  }

  /** Checks each running balance on the way. */
  private static Map<String, Long> closing(List<NamedCsvRecord> statement) {
    Map<String, Long> balances = new HashMap<>();
    for (NamedCsvRecord row : statement) {
      long change =
          cents(row, row.getField("kind").equals("OPENING_BALANCE") ? "balance" : "change");
      assertThat(balances.merge(row.getField("account"), change, Long::sum))
          .isEqualTo(cents(row, "balance"));
    }
    return balances;
  }

  private static List<NamedCsvRecord> statement(KeelrowClient client, String party) {
    StringBuilder csv = new StringBuilder();
    client
        .calls()
        .getStatement(StatementQuery.newBuilder().setParty(party).build())
        .forEachRemaining(chunk -> csv.append(chunk.getCsv()));
    return CsvReader.builder().ofNamedCsvRecord(csv.toString()).stream().toList();
  }

  private static long cents(NamedCsvRecord row, String column) {
    String dollars = row.getField(column);
    return dollars.isEmpty() ? 0 : new BigDecimal(dollars).movePointRight(2).longValueExact();
  }

  private static Position position(String party) {
    return calls(party).getPositions(party(party)).getPositionsList().stream()
        .filter(position -> position.getIndex().equals("POS"))
        .findAny()
        .orElseThrow();
  }

  private static PartySummary summary(String party) {
    return calls(party).getSummary(party(party));
  }

  private static PartyQuery party(String party) {
    return PartyQuery.newBuilder().setParty(party).build();
  }

  private static String open(String index) throws Exception {
    return done("alice", "open { peer: 'bob' %s }", FORWARD.formatted(index)).getId();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static Result done(String party, String command, Object... args) throws Exception {
    Result result =
        client(party).execute(request(party, command.formatted(args)), Duration.ofMinutes(1));
    assertThat(result.getOutcome()).as(result.toString()).isEqualTo(Result.Outcome.DONE);
    return result;
  }

  private static Request request(String party, String command) throws Exception {
    return TextFormat.parse(command, Request.class).toBuilder()
        .setParty(party)
        .setRequestId(UUID.randomUUID().toString())
        .build();
  }

  private static KeelrowGrpc.KeelrowBlockingStub calls(String party) {
    return client(party).calls();
  }

  private static KeelrowClient client(String party) {
    String node = SERVERS.containsKey(party) ? party : "hubs";
    return new KeelrowClient(address(node), network.home(node).operatorToken());
  }

  private static URI address(String node) {
    return URI.create("http://" + network.home(node).config().nodeSettings().api());
  }
}
