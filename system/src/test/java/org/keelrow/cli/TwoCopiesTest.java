package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;

/** An operator's procedures work at either copy of a node. */
class TwoCopiesTest extends OnOneNodeTestBase {
  @Test
  void aTokenThatAStandbyMadeCountsOnlyUntilALaterReplacement() throws Exception {
    Home standby = addStandby();
    String earlier = restartWithANewToken(standby);
    Files.delete(node().operatorTokenFile());
    Path replaced = node().folder().resolve("operator.replaces");
    String before = Files.readString(standby.folder().resolve("operator.replaces"));
    await("the new token to be saved", () -> !Files.readString(replaced).equals(before));
    String later = node().operatorToken();

    switchTo(standby);
    assertThatThrownBy(() -> status(standby, earlier)).hasMessageContaining("UNAUTHENTICATED");
    assertThat(status(standby, later).getReady()).isTrue();

    String latest = restartWithANewToken(node());
    switchTo(node());
    assertThatThrownBy(() -> status(node(), later)).hasMessageContaining("UNAUTHENTICATED");
    assertThat(status(node(), latest).getReady()).isTrue();
  }

  private String restartWithANewToken(Home standby) throws Exception {
    takeAway(standby);
    Files.delete(standby.operatorTokenFile());
    bringBack(standby);
    awaitStandby(standby);
    await("its token", () -> Files.exists(standby.operatorTokenFile()));
    return standby.operatorToken();
  }

  private Home addStandby() throws Exception {
    keelrow("standby alice --listen %s --api %s".formatted(ports.next(), ports.next())).done();
    Home standby = new Site(folder).home("alice-standby");
    awaitStandby(standby);
    return standby;
  }

  private void switchTo(Home standby) throws Exception {
    keelrow("switchover alice").done();
    awaitServing(standby);
  }

  private void awaitServing(Home copy) throws Exception {
    await(
        copy.name() + " to serve",
        () -> {
          Condition now = Condition.of(new Site(folder), copy);
          return now.isReady() && !now.standsBy();
        });
  }

  private void awaitStandby(Home copy) throws Exception {
    await(copy.name() + " to stand by", () -> Condition.of(new Site(folder), copy).standsBy());
    await("its node to know", () -> !keelrow("status").out().contains("[standby_away]"));
  }

  private static NodeStatus status(Home copy, String token) {
    return new KeelrowClient(copy.api().uri(), token)
        .calls()
        .getNode(NodeQuery.getDefaultInstance());
  }
}
