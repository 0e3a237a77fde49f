package org.keelrow.deploy.whole;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.deploy.Folders;
import org.keelrow.node.api.ApiServer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.party.core.Margins;

/** A real network for each class of tests, reached through the client API alone. */
@Timeout(180)
abstract class ApiOnNetworkTestBase {
  static final String FORWARD =
      """
      terms { forward { buyer: FIRST index: "%s" publisher: "far" month: "2027-03" cut_off: 500000
        lots: 30 price: 1500000 buyer_collateral: 10000000 seller_collateral: 20000000 } }
      """;

  @TempDir static Path folder;
  static OneJvmNetwork network;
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

  static void restart(String node, boolean losesItsDisk) throws Exception {
    stop(node);
    if (losesItsDisk) {
      Folders.delete(network.home(node).data());
    }
    start(node);
  }

  static void stop(String node) throws Exception {
    requireNonNull(SERVERS.get(node)).close();
    network.stop(node);
  }

  static void start(String node) throws Exception {
    network.start(node);
    SERVERS.put(node, ApiServer.start(network.node(node)));
    OneJvmNetwork.await("the restart", () -> network.node(node).health().isReady());
  }

  static PartySummary summary(String party) {
    return calls(party).getSummary(party(party));
  }

  static PartyQuery party(String party) {
    return PartyQuery.newBuilder().setParty(party).build();
  }

  static String open(String index) throws Exception {
    return done("alice", "open { peer: 'bob' confirm: true %s }", FORWARD.formatted(index)).getId();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static Result done(String party, String command, Object... args) throws Exception {
    Result result =
        client(party).execute(request(party, command.formatted(args)), Duration.ofMinutes(1));
    assertThat(result.getOutcome()).as(result.toString()).isEqualTo(Result.Outcome.DONE);
    return result;
  }

  static Request request(String party, String command) throws Exception {
    return TextFormat.parse(command, Request.class).toBuilder()
        .setParty(party)
        .setRequestId(UUID.randomUUID().toString())
        .build();
  }

  static KeelrowGrpc.KeelrowBlockingStub calls(String party) {
    return client(party).calls();
  }

  static KeelrowClient client(String party) {
    String node = SERVERS.containsKey(party) ? party : "hubs";
    return new KeelrowClient(address(node), network.home(node).operatorToken());
  }

  static List<NamedCsvRecord> statement(String party, StatementQuery.Builder query) {
    return statement(client(party), query.setParty(party).build());
  }

  static List<NamedCsvRecord> statement(KeelrowClient client, StatementQuery query) {
    StringBuilder csv = new StringBuilder();
    client.calls().getStatement(query).forEachRemaining(chunk -> csv.append(chunk.getCsv()));
    return CsvReader.builder().ofNamedCsvRecord(csv.toString()).stream().toList();
  }

  static long cents(NamedCsvRecord row, String column) {
    String dollars = row.getField(column);
    return dollars.isEmpty() ? 0 : new BigDecimal(dollars).movePointRight(2).longValueExact();
  }

  static URI address(String node) {
    return URI.create("http://" + network.home(node).config().nodeSettings().api());
  }

  /** What Alice's unwind counts for a second lease, of the collateral that it leaves. */
  long spareLeaseInterest(String id, long cents) {
    Params params = network.node("alice").network().params();
    Margins margins = new Margins(params);
    long ratePpm =
        calls("alice").getContract(ObjectQuery.newBuilder().setId(id).build()).getAcceptedRatePpm();
    long blocks = Math.max(margins.mandate(), 2 * margins.stakeWait());
    return Interest.cents(cents, ratePpm, blocks, params.blockMs());
  }
}
