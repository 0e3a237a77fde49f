package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.grpc.StatusRuntimeException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.net.ProcessConfig;

/** A desk and the hubs each get a standby while they run, and move between their copies. */
class StandbyTest extends OnAMachineTestBase {
  private static final String DESK = "west-desks";
  private static final String DESKS_STANDBY = "west-desks-standby";

  @Test
  void tradingTokensAndRequestIdsCarryOver() throws Exception {
    keelrow("up --fast").done();
    keelrow(
            "policy --trust charterer --trust-any-price true --trust-publishers publisher --as shipowner")
        .done();
    assertThat(keelrow("switchover hubs").failed(1)).contains("has no standby");
    for (String node : List.of("hubs", DESK)) {
      keelrow("standby %s --listen %s --api %s".formatted(node, ports.next(), ports.next())).done();
      awaitStandby(node + "-standby");
    }
    String token = keelrow("token create --as charterer --role trading").done().strip();
    var client = new KeelrowClient(List.of(apiOf(DESKS_STANDBY), apiOf(DESK)), token);
    assertThat(servingCopy(client)).isEqualTo(DESK);
    String atTheStandby =
        "money --as charterer --node %s --token-file %s"
            .formatted(apiOf(DESKS_STANDBY), home(DESK).operatorTokenFile());
    assertThat(Outcome.of(atTheStandby).failed(4)).contains("Send this to its other copy");
    String first = open("T1");
    String events = keelrow("events --as charterer --json").done();

    keelrow("switchover " + DESK).done();

    await("the client to follow", () -> servingCopy(client).equals(DESKS_STANDBY));
    assertThat(open("T1")).as("a repeat").isEqualTo(first);
    assertThat(keelrow("events --as charterer --json").done()).isEqualTo(events);
    assertThat(keelrow("token audit --as charterer --json").done()).contains("create_token");
    theConsoleMayCallTheOtherCopy();

    killForNow("hubs");
    assertThat(open("T2")).isNotEqualTo(first);
    awaitStatus(0, "[standby_away]");
    assertThat(keelrow("switchover hubs-standby").failed(1)).contains("its keepers do not hear");
    bringBack(home("hubs"));
    awaitStandby("hubs");

    awaitStandby(DESK);
    assertThat(keelrow("restart " + DESKS_STANDBY).done()).contains("standby");
    await("the client to come back", () -> servingCopy(client).equals(DESK));
    open("T3");

    awaitStandby(DESKS_STANDBY);
    keelrow("switchover " + DESK).done();
    await("the client to follow", () -> servingCopy(client).equals(DESKS_STANDBY));
    Files.delete(home(DESKS_STANDBY).operatorTokenFile());
    await("a new token", () -> Files.exists(home(DESKS_STANDBY).operatorTokenFile()));
    awaitOutput("token list --as charterer", 0, "charterer");

    awaitStandby(DESK);
    Files.delete(home(DESK).operatorTokenFile());
    awaitStatus(0, "[token_unsaved]");
    keelrow("switchover " + DESKS_STANDBY).done();
    await("its new token", () -> Files.exists(home(DESK).operatorTokenFile()));
    awaitOutput("token list --as charterer", 0, "charterer");
  }

  @Test
  void aMachineThatBootsLateLeavesItsReplacementAlone() throws Exception {
    Layout.write(TwoDesks.blueprint(ports, 1_000_000), folder);
    Folders.copy(home("alice").folder(), folder.resolve("backup"));
    Path config = home("backup").configFile();
    ProcessConfig old = home("alice").config();
    Files.writeString(
        config.resolveSibling("held.toml"),
        Files.readString(config)
            .replace(old.listen().toString(), ports.next().toString())
            .replace(old.nodeSettings().api().toString(), ports.next().toString()));
    Files.delete(config);
    Folders.delete(home("backup").data());
    keelrow("up --begin").done();
    killForNow("alice");
    bringBack(home("backup"));
    awaitStatus(0, "backup");

    bringBack(home("alice"));

    awaitStatus(4, "[fenced]");
    assertThat(Condition.of(new Site(folder), home("backup")).isReady()).isTrue();
  }

  private void theConsoleMayCallTheOtherCopy() throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      var page = HttpRequest.newBuilder(apiOf(DESKS_STANDBY).resolve("/console/")).build();
      assertThat(
              http.send(page, HttpResponse.BodyHandlers.discarding())
                  .headers()
                  .firstValue("Content-Security-Policy")
                  .orElseThrow())
          .endsWith("connect-src 'self' " + apiOf(DESK));
      for (String origin : List.of(apiOf(DESK).toString(), "https://stranger.example")) {
        var preflight =
            HttpRequest.newBuilder(apiOf(DESKS_STANDBY).resolve("/keelrow.v1.Keelrow/GetNode"))
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody())
                .headers("Origin", origin, "Access-Control-Request-Method", "POST")
                .build();
        assertThat(
                http.send(preflight, HttpResponse.BodyHandlers.discarding())
                    .headers()
                    .firstValue("Access-Control-Allow-Origin")
                    .isPresent())
            .as(origin)
            .isEqualTo(!origin.contains("stranger"));
      }
    }
  }

  /** Returns the contract's address. */
  private String open(String id) throws Exception {
    String line =
        "contract open buy --with shipowner --index C5 --month %s --publisher publisher --lots 30"
            + " --unit tonne --price 24.55 --collateral 1,000 --as charterer --json --ref %s --request-id %s";
    String contract =
        new ObjectMapper()
            .readTree(
                keelrow(line.formatted(YearMonth.now(ZoneOffset.UTC).plusMonths(2), id, id)).done())
            .path("id")
            .asText();
    assertThat(contract).isNotEmpty();
    return contract;
  }

  private void awaitStandby(String copy) throws Exception {
    await(copy + " to stand by", () -> Condition.of(new Site(folder), home(copy)).standsBy());
    await("its node to know", () -> !keelrow("status").out().contains("[standby_away]"));
    awaitStatus(0, copy + " is the standby");
  }

  private void killForNow(String copy) throws Exception {
    ProcessHandle process = RunLock.process(new Site(folder), home(copy)).orElseThrow();
    process.destroyForcibly();
    takeAway(home(copy));
  }

  private static String servingCopy(KeelrowClient client) {
    try {
      NodeStatus status = client.calls().getNode(NodeQuery.getDefaultInstance());
      return status.getReady() ? status.getName() : "";
    } catch (StatusRuntimeException between) {
      assertThat(Errors.isTransient(Errors.codeOf(between))).as(between.toString()).isTrue();
      return "";
    }
  }

  private URI apiOf(String copy) {
    return home(copy).api().uri();
  }

  private Home home(String copy) {
    return new Site(folder).home(copy);
  }
}
