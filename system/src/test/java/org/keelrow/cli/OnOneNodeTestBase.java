package org.keelrow.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;
import org.keelrow.protocol.chain.Params;

/** A running node with four keepers, whose saves a test can tell apart. */
abstract class OnOneNodeTestBase extends OnAMachineTestBase {
  private int saves;

  @BeforeEach
  void up() {
    List<String> keepers = Stream.of(keepers(0, 1, 2, 3)).map(Home::name).toList();
    Layout.write(
        new Blueprint(
            new Params(200, 300, 90, 9000, Params.AS_MANY_AS_FIT, 1, 500),
            null,
            Stream.of("ledger-0", "ledger-1", "ledger-2").map(this::server).toList(),
            keepers.stream().map(this::server).toList(),
            List.of(new Blueprint.Node(server("alice"), ports.next(), keepers, Map.of())),
            List.of(new Blueprint.Party("alice", "alice", 1_000_000, null)),
            List.of()),
        folder);
    beforeTheFirstStart();
    keelrow("up --begin").done();
  }

  void beforeTheFirstStart() {}

  Home node() {
    return new Site(folder).home("alice");
  }

  Home[] keepers(int... numbers) {
    return IntStream.of(numbers)
        .mapToObj(i -> new Site(folder).home("keeper-" + i))
        .toArray(Home[]::new);
  }

  void addKeepers(int... numbers) {
    for (Home keeper : keepers(numbers)) {
      keelrow("keeper add %s --heap-mb 256 --listen %s".formatted(keeper.name(), ports.next()))
          .done();
    }
  }

  String cards(int... numbers) {
    return Stream.of(keepers(numbers))
        .map(Home::endpoint)
        .map(card -> card.fingerprint() + "@" + card.address())
        .collect(joining(","));
  }

  /** Saves a policy unlike any before, and returns it. */
  String save() {
    keelrow("policy --trust-limit %d --as alice".formatted(++saves)).done();
    String policy = keelrow("policy --as alice").done();
    assertThat(policy).contains("up to $" + saves + ".00");
    return policy;
  }

  /** Waits until it is ready, on the keepers of its config and with all of them in step. */
  void awaitWholeWith(String policy) throws Exception {
    await(
        "the node and its keepers",
        () -> {
          Outcome status = keelrow("status");
          return status.exit() == 0 && !status.out().contains("[keeper_");
        });
    assertThat(keelrow("policy --as alice").done()).isEqualTo(policy);
  }

  private Server server(String name) {
    return new Server(name, ports.next(), null, Resources.LIGHT);
  }
}
