package org.keelrow.deploy.whole;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.NEAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Ports;
import org.keelrow.net.Address;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;

/** A node is ready only while the ledger's listings lead others to it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(240)
class ListingsOnNetworkTest {
  private final Ports ports = Ports.reserve();
  private OneJvmNetwork network;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    network = new OneJvmNetwork(folder);
    network.start();
  }

  @AfterAll
  void stop() throws Exception {
    network.close();
    ports.close();
  }

  @Test
  void aMovedNodePublishesItsAddressThoughItsOldCopyStillAnswers() throws Exception {
    Home home = network.home("alice");
    Address old = home.config().listen();
    String next = ports.next().toString();
    network.stop("alice");
    Files.writeString(
        home.configFile(), Files.readString(home.configFile()).replace(old.toString(), next));
    try (Transport oldCopy = Transport.of(home.config())) {
      oldCopy.listen(old, _ -> true, (_, _) -> {});
      network.start("alice");
      await("it to be ready", () -> whyNotReady("alice").isEmpty());
      assertThat(listed("alice", ALICE).address()).isEqualTo(next);
    }
  }

  @Test
  void aListingUnderAnotherIdentityIsAFaultWhileItLasts() throws Exception {
    Profile own = listed("bob", BOB);
    var taken = new Profile(own.name(), own.address(), Hash.of(new byte[1]), own.offer());
    network.run("bob", BOB, "away", new Command.Publish(taken));
    assertThat(whyNotReady("bob")).contains("no mail for bob");
    network.run("bob", BOB, "back", new Command.Publish(own));
    await("it to be ready", () -> whyNotReady("bob").isEmpty());
  }

  @Test
  void anAddressThatGoesWrongLaterIsAFaultWhileItLasts() throws Exception {
    Profile own = listed("hubs", NEAR_HUB);
    String dead = ports.next().toString();
    network.run(
        "hubs",
        NEAR_HUB,
        "away",
        new Command.Publish(new Profile(own.name(), dead, own.node(), own.offer())));
    await("the fault", () -> whyNotReady("hubs").contains(dead));
    network.run("hubs", NEAR_HUB, "back", new Command.Publish(own));
    await("it to be ready", () -> whyNotReady("hubs").isEmpty());
  }

  private Profile listed(String node, int account) {
    return requireNonNull(network.node(node).directory().listing(account)).profile();
  }

  private String whyNotReady(String node) {
    return network.node(node).problems().whyNotReady();
  }
}
