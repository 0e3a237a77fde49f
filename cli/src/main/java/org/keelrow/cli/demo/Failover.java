package org.keelrow.cli.demo;

import java.util.Locale;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.cli.network.Background;
import org.keelrow.cli.text.Dollars;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Fleet;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Standbys;

/** The demo's last scene: the hubs' node gets a standby, and is killed. */
record Failover(Site site, Fleet fleet, Narrator narrator) {
  private static final String HUB = "london";

  void tell(Ports ports) {
    Home node = Actor.homeOf(site, HUB);
    var server =
        new Blueprint.Server(Standbys.nameFor(node.name()), ports.next(), null, node.resources());
    Child standby = new Child(Standbys.add(node, site, server, ports.next()));
    standby.start();
    try {
      fleet.awaitReady(standby, Background.START_PATIENCE);
      long before = Actor.at(node, HUB).summary().getFree();
      narrator.scene("The hubs' node has been given a standby, and is now killed.");
      long killed = System.nanoTime();
      fleet.child(node.name()).kill();
      Actor hub = Actor.at(standby.home(), HUB);
      Background.await(
          () -> hub.node().calls().getNode(NodeQuery.getDefaultInstance()).getReady(),
          Actor.PATIENCE,
          "The standby did not take over.");
      narrator.scene(
          String.format(
              Locale.US,
              "The standby took over by itself, after %.1f s.",
              (System.nanoTime() - killed) / 1e9));
      narrator.say(
          "%s had %s free in its channels, and has %s."
              .formatted(HUB, Dollars.of(before), Dollars.of(hub.summary().getFree())));
    } finally {
      standby.kill();
    }
  }
}
