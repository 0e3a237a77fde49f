package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;

/** One network of real processes goes through faults that it must report or mend. */
class StatusTest extends OnAMachineTestBase {
  @Test
  void readyMeansThatItCanDoItsJob() throws Exception {
    Site site = Layout.write(TwoDesks.blueprint(ports, 0), folder);
    keelrow("up --begin");
    aPartyWithNoMoneyForFeesShowsUntilItIsPaid(site.home("bob"));
    aWrongKeyShowsAndANewAddressIsPublished(site.home("alice"), site.home("bob"));
    aDamagedKeeperAndCacheMendThemselves(site.home("keeper-0"), site.home("alice"));
    aKeeperThatDoesNotCountIsNotReady(site);
  }

  private void aPartyWithNoMoneyForFeesShowsUntilItIsPaid(Home bob) throws Exception {
    awaitStatus(4, "bob has too little in the ledger account of bob");
    assertThat(get(bob, "/ready")).startsWith("503").contains("too little");
    assertThat(get(bob, "/metrics")).contains("keelrow_problem{cause=\"fees\",kind=\"fault\"} 1");
    keelrow("transfer bob 1,000 --as alice").done();
    awaitStatus(0, "ready");
    assertThat(get(bob, "/ready")).startsWith("200");
  }

  private void aWrongKeyShowsAndANewAddressIsPublished(Home alice, Home bob) throws Exception {
    String keys = Files.readString(alice.keysFile());
    String moved = ports.next().toString();
    Files.writeString(alice.keysFile(), (keys.startsWith("0") ? "1" : "0") + keys.substring(1));
    Files.writeString(
        bob.configFile(),
        Files.readString(bob.configFile()).replace(bob.config().listen().toString(), moved));
    stop(bob);
    assertThat(keelrow("restart alice").failed(1)).contains("left as it is");
    stop(alice);
    awaitStatus(4, "channels or contracts of alice");
    assertThat(get(alice, "/ready")).startsWith("503");
    awaitStatus(4, "[key_missing]");

    Files.writeString(alice.keysFile(), keys);
    keelrow("restart alice").done();
    awaitStatus(0, "ready");
    assertThat(keelrow("parties --json --as alice").done()).contains(moved);
    keelrow("channel withdraw bob 5 --as alice").done();
  }

  private void aDamagedKeeperAndCacheMendThemselves(Home keeper, Home node) throws Exception {
    keelrow("restart keeper-0").done(); // A start moves the log into tables.
    String channels = keelrow("channel list --as alice").done();
    for (Home home : List.of(keeper, node)) {
      await("a table at " + home.name(), () -> flipABitInATable(home));
    }
    for (Home home : List.of(keeper, node)) {
      await("mending at " + home.name(), () -> Files.exists(home.data().resolve("damaged")));
    }
    awaitStatus(0, "keeper-0 set damaged files aside");
    assertThat(keelrow("channel list --as alice").done()).isEqualTo(channels);
    assertThat(Files.readString(keeper.log()).split("Starting keeper", -1))
        .as("the first start, the restart and one more")
        .hasSize(4);
  }

  private void aKeeperThatDoesNotCountIsNotReady(Site site) throws Exception {
    for (String name : List.of("keeper-1", "keeper-2")) {
      Files.delete(site.home(name).configFile());
      await(name + " to stop", () -> RunLock.process(site, site.home(name)).isEmpty());
    }
    stop(site.home("keeper-0"));
    awaitStatus(4, "keeper-0 waits for the other keepers of 2 of its nodes");
  }

  private static boolean flipABitInATable(Home home) throws IOException {
    try (Stream<Path> files = Files.list(home.data().resolve("records"))) {
      List<Path> tables = files.filter(file -> file.toString().endsWith(".sst")).sorted().toList();
      if (!tables.isEmpty()) {
        try (var table = new RandomAccessFile(tables.getLast().toFile(), "rw")) {
          int first = table.read();
          table.seek(0);
          table.write(first ^ 1);
        }
      }
      return !tables.isEmpty();
    }
  }

  private void stop(Home home) {
    ProcessHandle process = RunLock.process(new Site(folder), home).orElseThrow();
    process.destroy();
    process.onExit().join();
  }

  private static String get(Home node, String path) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(node.api().uri().resolve(path))
              .header("Authorization", "Bearer " + node.operatorToken());
      var response = http.send(request.build(), BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    }
  }
}
