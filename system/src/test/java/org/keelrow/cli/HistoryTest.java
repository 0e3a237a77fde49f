package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.LedgerQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.node.NodeFiles;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Records;

/** A desk's history on real processes, whose clock is so fast that it is packed within seconds. */
class HistoryTest extends OnAMachineTestBase {
  private static final Params QUICK = new Params(50, 300, 30, 120, Params.AS_MANY_AS_FIT, 1, 500);
  private static final long FUNDS = 1_000_000_000;
  private static final List<String> KEEPERS =
      List.of("keeper-0", "keeper-1", "keeper-2", "keeper-3");
  private static final String OPEN =
      """
      open { peer: "bob" confirm: true terms { forward { buyer: FIRST index: "CASH" publisher: "hub"
        month: "2037-03" cut_off: 500000 lots: 30 price: 1500000 buyer_collateral: 10000000
        seller_collateral: 20000000 } } }
      """;

  private final Map<Request, Result> made = new LinkedHashMap<>();

  @Test
  void itOutlastsEveryDiskInTurnAndIsNeverAnsweredShort() throws Exception {
    Layout.write(blueprint(), folder);
    keelrow("up --begin").done();
    String contract = done(OPEN).getId();
    done("settle { contract: '%s' gain: 4321 }".formatted(contract));
    done("transfer { to: 'bob' amount: 7 }");
    made.replaceAll(
        (request, _) -> calls().execute(request)); // What a repeat says while it is live.
    awaitTheEndOfMandates();
    await("all of it to leave the live records", this::isPacked);
    List<Object> books = books();
    assertThat(books.toString()).contains(contract, "CONTRACT_ENDED", "transfer");

    eachKeeperIsEmptiedWhileTheNodeIsAwayWithNoDisk();
    Home alice = home("alice");
    withholdFromTheNode(() -> bringBack(alice));
    awaitStatus(0, "ready");
    assertThat(books().subList(0, 4)).isEqualTo(books.subList(0, 4));
    String trail = books.getLast().toString();
    assertThat(books().getLast().toString()).startsWith(trail.substring(0, trail.length() - 1));
    made.forEach((request, result) -> assertThat(calls().execute(request)).isEqualTo(result));
    assertThat(books().getFirst())
        .as("the statement after the repeats")
        .isEqualTo(books.getFirst());

    damagedFilesAreMended(books.getFirst());
  }

  /** Nothing of the contract is packed sooner. */
  private void awaitTheEndOfMandates() throws Exception {
    Callable<Long> height = () -> calls().getLedger(LedgerQuery.getDefaultInstance()).getHeight();
    long end = height.call() + new Margins(QUICK).mandate();
    while (height.call() < end) {
      long next = Math.min(end, height.call() + QUICK.lease());
      await("block " + next, () -> height.call() >= next);
    }
  }

  private void eachKeeperIsEmptiedWhileTheNodeIsAwayWithNoDisk() throws Exception {
    Home alice = home("alice");
    Set<String> all = namesAt(alice);
    var killed = RunLock.process(new Site(folder), alice).orElseThrow();
    Files.move(alice.configFile(), alice.folder().resolve("held.toml"));
    killed.destroyForcibly();
    killed.onExit().join();
    Folders.delete(alice.folder().resolve("data"));
    for (String name : KEEPERS) {
      Home keeper = home(name);
      takeAway(keeper);
      Folders.delete(keeper.folder().resolve("data"));
      bringBack(keeper);
      await(name + " to have every segment", () -> namesAt(keeper).containsAll(all));
      await(
          name + " to vote",
          () -> keelrow("status").out().matches("(?s).*" + name + " [^\n]*ready.*"));
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private void withholdFromTheNode(Step startNode) throws Exception {
    Home[] keepers = KEEPERS.stream().map(this::home).toArray(Home[]::new);
    takeAway(keepers);
    for (Home keeper : keepers) {
      Files.move(historyOf(keeper), keeper.folder().resolve("withheld"));
    }
    bringBack(keepers);
    startNode.run();
    await(
        "the node to say what it lacks",
        () -> keelrow("status").out().contains("segments of its history"));

    made.keySet()
        .forEach(
            request ->
                assertThat(calls().execute(request).getCode()).isEqualTo(ErrorCode.NOT_READY));
    for (Callable<Object> read : reads()) {
      assertThatThrownBy(read::call).hasMessageContaining("NOT_READY");
    }
    Path withheld = keepers[2].folder().resolve("withheld");
    for (Path file : segmentsIn(withheld)) {
      Path back = historyOf(keepers[2]).resolve(withheld.relativize(file));
      Files.createDirectories(back.getParent());
      Files.move(file, back, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private void damagedFilesAreMended(Object statement) throws Exception {
    Map<Path, byte[]> sound = new HashMap<>();
    await(
        "keeper-0 to be full", () -> namesAt(home("keeper-0")).containsAll(namesAt(home("alice"))));
    for (Path file :
        Stream.of("alice", "keeper-0").flatMap(one -> filesAt(home(one)).stream()).toList()) {
      byte[] bytes = Files.readAllBytes(file);
      sound.put(file, bytes.clone());
      bytes[2] ^= 1;
      Files.write(file, bytes);
    }
    assertThat(books().getFirst()).isEqualTo(statement);
    for (var file : sound.entrySet()) {
      await(
          file.getKey() + " to be mended",
          () -> Arrays.equals(Files.readAllBytes(file.getKey()), file.getValue()));
    }
  }

  /** With such short windows a try can expire. */
  private Result done(String command) throws Exception {
    while (true) {
      assertThat(made).hasSizeLessThan(12);
      Request request =
          TextFormat.parse(command, Request.class).toBuilder()
              .setRequestId("r" + made.size())
              .build();
      Result result = client().execute(request, PATIENCE);
      made.put(request, result);
      if (result.getOutcome() == Result.Outcome.DONE) {
        return result;
      }
    }
  }

  private List<Callable<Object>> reads() {
    return List.of(
        () -> {
          StringBuilder csv = new StringBuilder();
          calls()
              .getStatement(StatementQuery.getDefaultInstance())
              .forEachRemaining(chunk -> csv.append(chunk.getCsv()));
          return csv.toString();
        },
        () -> calls().listEvents(EventQuery.getDefaultInstance()).getEventsList(),
        () -> calls().listContracts(ContractQuery.getDefaultInstance()).getContractsList(),
        () -> calls().listLeases(LeaseQuery.getDefaultInstance()).getLeasesList(),
        () -> calls().listAudit(AuditQuery.getDefaultInstance()).getEntriesList());
  }

  private List<Object> books() throws Exception {
    List<Object> all = new ArrayList<>();
    for (Callable<Object> read : reads()) {
      all.add(read.call());
      assertThat(all.getLast()).isNotEqualTo(List.of());
    }
    return all;
  }

  /** Only the last record of events, and of the audit trail, stays. */
  private boolean isPacked() {
    List<Records.Kind> live =
        LiveRecords.keysAt(home("alice")).stream().map(Records::kind).toList();
    return Collections.disjoint(live, Archive.BY_KEY)
        && Collections.frequency(live, Records.Kind.EVENTS) == 1
        && Collections.frequency(live, Records.Kind.AUDIT) == 1;
  }

  private static Path historyOf(Home home) {
    return home.folder().resolve("data/history");
  }

  private static Set<String> namesAt(Home home) {
    return filesAt(home).stream()
        .map(file -> file.getFileName().toString())
        .collect(Collectors.toSet());
  }

  private static List<Path> filesAt(Home home) {
    return segmentsIn(historyOf(home));
  }

  private static List<Path> segmentsIn(Path folder) {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> file.toString().endsWith(".segment")).toList();
    } catch (IOException | UncheckedIOException absentOrChanging) {
      return List.of();
    }
  }

  private Home home(String name) {
    return new Site(folder).home(name);
  }

  private KeelrowClient client() {
    Home alice = home("alice");
    return new KeelrowClient(
        URI.create("http://" + alice.config().nodeSettings().api()), alice.operatorToken());
  }

  private KeelrowGrpc.KeelrowBlockingStub calls() {
    return client().calls();
  }

  private Blueprint blueprint() {
    var trading = new Policy.Trading(true, List.of(), 100_000, 250_000, true);
    var trusting =
        new Policy(
            trading,
            Policy.DEFAULT.lending(),
            Policy.DEFAULT.rebalancing(),
            Policy.TrustLimits.none(List.of(0, 1, 2)));
    Amounts deposits = new Amounts(FUNDS, FUNDS);
    return new Blueprint(
        QUICK,
        null,
        Stream.of("ledger-0", "ledger-1", "ledger-2").map(this::server).toList(),
        KEEPERS.stream().map(this::server).toList(),
        Stream.of("alice", "others")
            .map(
                name ->
                    new Blueprint.Node(
                        server(name), ports.next(), KEEPERS, NodeFiles.policyTable(trusting)))
            .toList(),
        List.of(
            new Blueprint.Party("alice", "alice", FUNDS, null),
            new Blueprint.Party("hub", "others", FUNDS, new Profile.Offer(80_000, 1, FUNDS)),
            new Blueprint.Party("bob", "others", FUNDS, null)),
        List.of(new Genesis.Channel(0, 1, deposits), new Genesis.Channel(1, 2, deposits)));
  }

  private Blueprint.Server server(String name) {
    return new Blueprint.Server(name, ports.next(), null, Resources.LIGHT);
  }
}
