package org.keelrow.upgrade;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Site;
import org.keelrow.formats.LastRelease;
import org.keelrow.protocol.chain.Edition;

/** From the last release, as it was published, to this one. Every machine goes back once. */
class RollingFromLastReleaseTest extends RollingTestBase {
  @Test
  void noRequestFailsAndAnAbsentMemberStaysDefended() throws Exception {
    roll(LastRelease.folder(), thisRelease(), CompletableFuture.completedFuture(true));
  }

  @Override
  int nextEdition() {
    return Edition.LATEST;
  }

  /** Those of 0.9.0 begin by themselves. */
  @Override
  void begin(List<Site> sites) {}

  @Override
  List<Site> thoseThatGoBack(List<Site> rolled) {
    return rolled;
  }

  @Override
  List<String> signsOfNewMessages() {
    return List.of();
  }

  @Override
  List<String> signsOfNewRecords() {
    return List.of();
  }
}
