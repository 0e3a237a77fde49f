package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusRuntimeException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Request;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Site;
import org.keelrow.net.Address;
import org.keelrow.rig.Wires;

/** A copy that still saves at its keepers, but cannot work, is replaced by its standby. */
class CutOffCopyTest extends OnAMachineTestBase {
  private final Wires wires = new Wires(Duration.ZERO, true);

  @BeforeEach
  void up() throws Exception {
    Layout.write(TwoDesks.blueprint(ports, 1_000_000), folder);
    for (Home home : new Site(folder).homes()) {
      Address proxy = wires.proxyFor(home.name(), home.config().listen());
      if (home.isNode()) {
        Files.writeString(
            home.configFile(), "proxy = '" + proxy + "'\n" + Files.readString(home.configFile()));
      }
    }
    keelrow("standby alice --listen %s --api %s".formatted(ports.next(), ports.next())).done();
    Address copied = home("alice-standby").config().proxy();
    assertThat(copied).as("the standby's proxy").isEqualTo(home("alice").config().proxy());
    Address own = wires.proxyFor("alice-standby", home("alice-standby").config().listen());
    Path config = home("alice-standby").configFile();
    Files.writeString(config, Files.readString(config).replace(copied + "'", own + "'"));
    keelrow("up --begin").done();
    awaitStatus(0, "alice-standby is the standby");
  }

  @AfterEach
  void closeWires() {
    wires.close();
  }

  @Test
  void fromTheLedgerWhileAClientSendsCommands() throws Exception {
    var client = new KeelrowClient(home("alice").api().uri(), home("alice").operatorToken());
    var transfer = Request.newBuilder().setParty("alice").setWaitMs(50);
    transfer.getTransferBuilder().setTo("bob").setAmount(1);

    wires.mute("alice", Set.of("ledger-0", "ledger-1", "ledger-2"));

    await(
        "the takeover",
        () -> {
          try {
            var _ = client.calls().execute(transfer.setRequestId("r" + System.nanoTime()).build());
          } catch (StatusRuntimeException between) {
            assertThat(Errors.isTransient(Errors.codeOf(between))).as(between.toString()).isTrue();
          }
          return standbyServes();
        });
  }

  @Test
  void fromTheOtherNodesButNotIfTheStandbyIsToo() throws Exception {
    wires.mute("bob", Set.of("alice", "alice-standby"));
    wires.mute("alice", Set.of("bob"));
    wires.mute("alice-standby", Set.of("bob"));
    Thread.sleep(Duration.ofSeconds(40));
    assertThat(home("alice-standby").log()).content().doesNotContain("reaches no other node");

    wires.mute("alice-standby", Set.of());

    await("the takeover", this::standbyServes);
  }

  @Test
  void aCopyThatLacksAKeyIsNoReadyStandbyAndGivesWay() throws Exception {
    Home standby = home("alice-standby");
    takeAway(standby);
    Files.writeString(
        standby.keysFile(),
        Files.readString(standby.keysFile()).replaceFirst("(?m)^[0-9a-f]{64}$", "ab".repeat(32)));
    bringBack(standby);
    awaitStatus(4, "lacks the key");

    takeAway(home("alice"));
    awaitStatus(4, "no key that it can use");
    bringBack(home("alice"));

    awaitStatus(4, "lacks the key");
  }

  private boolean standbyServes() {
    Condition now = Condition.of(new Site(folder), home("alice-standby"));
    return now.isReady() && !now.standsBy();
  }

  private Home home(String name) {
    return new Site(folder).home(name);
  }
}
