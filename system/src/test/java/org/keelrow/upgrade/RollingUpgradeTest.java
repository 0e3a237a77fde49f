package org.keelrow.upgrade;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Beginning;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;

/** From this release to the {@link NextRelease}, whose new formats this one cannot read. */
class RollingUpgradeTest extends RollingTestBase {
  @Test
  void noRequestFailsAndAnAbsentMemberStaysDefended() throws Exception {
    Path old = thisRelease();
    Path next = folder.resolve("next");
    roll(old, next, aside(() -> NextRelease.make(Machines.CHECKOUT, old, next)));
  }

  @Override
  int nextEdition() {
    return NextRelease.EDITION;
  }

  @Override
  void begin(List<Site> sites) {
    for (Site site : sites) {
      for (Home home : new Beginning(site).homesOf(Beginning.roles(false))) {
        Machines.await(home.name() + " to begin", () -> Beginning.tell(home.config()));
      }
    }
  }

  @Override
  List<Site> thoseThatGoBack(List<Site> rolled) {
    return rolled.subList(0, rolled.size() / 2);
  }

  @Override
  List<String> signsOfNewMessages() {
    return List.of(NextRelease.GOT_THE_MESSAGE);
  }

  @Override
  List<String> signsOfNewRecords() {
    return List.of(NextRelease.READ_THE_FIELD);
  }
}
