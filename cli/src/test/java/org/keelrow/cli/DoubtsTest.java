package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.Doubts;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Portfolio;
import picocli.CommandLine;

/** Runs every command that makes a deal against a node that doubts them all. */
class DoubtsTest {
  private static final String FORWARD = "a".repeat(64);
  private static final String PORTFOLIO = "b".repeat(64);
  private static final String DOUBT = "it is far from the market";

  private static final List<String> DEALS =
      List.of(
          "contract open buy --with b --index C5TC --month 2030-06 --publisher p --lots 9"
              + " --unit day --price 20000 --collateral 1000 --cut-off 900",
          "contract mark FORWARD 20000",
          "contract unwind FORWARD --lots 1 --price 20000",
          "contract top-up FORWARD --to 2000",
          "contract settle FORWARD --price 20000",
          "contract settle FORWARD --price 20000 --first-gain 7",
          "contract approve FORWARD --ask 1",
          "portfolio open b --publisher p --index C5TC:day --limit 1000 --first-month 2030-06",
          "portfolio trade PORTFOLIO buy 1 C5TC 2030-06 20000 --id T1",
          "portfolio top-up PORTFOLIO",
          "portfolio waive PORTFOLIO",
          "portfolio settle PORTFOLIO",
          "bulk mark PRICES",
          "bulk settle PRICES",
          "bulk approve ASKS");

  /** A re-route has no price, and the node itself refuses a blotter that it doubts. */
  private static final List<String> OTHER_ASKS = List.of("contract reroute", "blotter import");

  private final List<String> calls = new CopyOnWriteArrayList<>();

  @TempDir Path folder;

  @Test
  void noDealIsSentBeforeItsDoubtsAreShown() throws IOException {
    for (String deal : DEALS) {
      assertThat(run(deal)).as(deal).contains(DOUBT, "Nothing was sent");
      assertThat(calls).as(deal).contains("GetDoubts").doesNotContain("Execute");
    }
  }

  @Test
  void aPortfoliosSettlementShowsItsAmountFirst() throws IOException {
    assertThat(run("portfolio settle PORTFOLIO")).contains("+$123.00 for you");
  }

  @Test
  void everyCommandThatAsksTheOtherEndIsAmongThem() {
    List<String> asking =
        all(Keelrow.commandLine())
            .map(CommandLine::getCommandSpec)
            .filter(command -> command.parent() != null && command.parent().parent() != null)
            .filter(command -> command.findOption("--expires-in") != null)
            .map(command -> command.parent().name() + " " + command.name())
            .filter(name -> !OTHER_ASKS.contains(name) && !name.startsWith("token "))
            .toList();
    assertThat(asking)
        .isNotEmpty()
        .allMatch(name -> DEALS.stream().anyMatch(deal -> deal.startsWith(name + " ")));
  }

  private static Stream<CommandLine> all(CommandLine command) {
    return Stream.concat(
        Stream.of(command), command.getSubcommands().values().stream().flatMap(DoubtsTest::all));
  }

  /** Gives what it wrote to standard error. */
  private String run(String deal) throws IOException {
    calls.clear();
    Path token = file("token", "secret");
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-------"));
    List<String> words = new ArrayList<>();
    for (String word : deal.split(" ", -1)) {
      words.add(
          switch (word) {
            case "FORWARD" -> FORWARD;
            case "PORTFOLIO" -> PORTFOLIO;
            case "PRICES" -> "" + file("prices.csv", "contract,price\n" + FORWARD + ",20000\n");
            case "ASKS" -> "" + file("asks.csv", "contract,ask\n" + FORWARD + ",#1\n");
            default -> word;
          });
    }
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", this::answer);
    node.start();
    try {
      String url = "http://127.0.0.1:" + node.getAddress().getPort();
      words.addAll(List.of("--as", "a", "--node", url, "--token-file", token.toString()));
      String[] args = words.toArray(String[]::new);
      StringWriter errors = new StringWriter();
      int exit = Keelrow.commandLine(args).setErr(new PrintWriter(errors)).execute(args);
      assertThat(exit).as("%s: %s", deal, errors).isEqualTo(1);
      return errors.toString();
    } finally {
      node.stop(0);
    }
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  private void answer(HttpExchange call) throws IOException {
    String method = Path.of(call.getRequestURI().getPath()).getFileName().toString();
    calls.add(method);
    byte[] query = call.getRequestBody().readAllBytes();
    Message.Builder answer =
        switch (method) {
          case "GetDoubts" -> Doubts.newBuilder().addDoubts(DOUBT);
          case "GetContract" ->
              ObjectQuery.parseFrom(query).getId().equals(FORWARD) ? forward() : portfolio();
          case "ListContracts" -> ContractPage.newBuilder().addContracts(forward());
          case "DraftPortfolio" -> Portfolio.parseFrom(query).toBuilder();
          case "GetNode" -> status();
          default -> Doubts.newBuilder();
        };
    byte[] bytes = answer.build().toByteArray();
    call.getResponseHeaders()
        .set("Content-Type", call.getRequestHeaders().getFirst("Content-Type"));
    call.sendResponseHeaders(200, bytes.length == 0 ? -1 : bytes.length);
    call.getResponseBody().write(bytes);
    call.close();
  }

  private static NodeStatus.Builder status() {
    NodeStatus.Builder status = NodeStatus.newBuilder().setHeight(1);
    status.getParamsBuilder().setBlockMs(1000);
    return status;
  }

  private static Contract.Builder forward() {
    Contract.Builder contract = live(FORWARD);
    contract
        .getTermsBuilder()
        .getForwardBuilder()
        .setBuyer(End.FIRST)
        .setIndex("C5TC")
        .setMonth("2030-06")
        .setUnit(Forward.Unit.DAY)
        .setLots(9)
        .setPrice(20_000_00);
    contract
        .getStateBuilder()
        .setLease("c".repeat(64))
        .getForwardBuilder()
        .setLots(9)
        .setBuyerCollateral(1_000_00)
        .setSellerCollateral(1_000_00);
    contract.addAsksBuilder().setId(1).setBy(End.SECOND).setNeedsDecision(true);
    return contract;
  }

  private static Contract.Builder portfolio() {
    Contract.Builder contract = live(PORTFOLIO).setValue(123_00);
    contract
        .getTermsBuilder()
        .getPortfolioBuilder()
        .addIndexesBuilder()
        .setName("C5TC")
        .setUnit(Forward.Unit.DAY);
    return contract;
  }

  private static Contract.Builder live(String id) {
    return Contract.newBuilder().setId(id).setEnd(End.FIRST).setPhase(Contract.Phase.LIVE);
  }
}
