package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** A keeper defends every account that it saves for, whatever the log's limit. */
@Timeout(120)
class ManyPartiesTest {
  @TempDir Path folder;
  private final AtomicInteger limit = new AtomicInteger(10);
  private final Limits limits = Keepers.SMALL.withMostAccounts(_ -> limit.get());

  @Test
  void aNodeOverItsLimitIsToldAndOneFarOverItSavesOnlyOnceTheLimitRises() throws Exception {
    try (Keepers keepers = new Keepers(folder, limits);
        TestNode node = keepers.startNode(new MapCache())) {
      node.append(parties(11, 1));
      node.awaitSaved();
      assertDefended(keepers, node, 11);
      Keepers.await("the node is told", node.log::isOverQuota);

      node.append(parties(21, 1));
      for (int keeper : keepers.all()) {
        awaitRefusal(keepers, keeper);
      }
      assertThat(node.unsaved()).isEqualTo(1);

      limit.set(21);
      node.awaitSaved();
      assertDefended(keepers, node, 21);
      Keepers.await("the node may open again", () -> !node.log.isOverQuota());
    }
  }

  @Test
  void aKeeperTakesACopyWithTooManyPartiesOnlyOnceTheLimitRises() throws Exception {
    limit.set(21);
    try (Keepers keepers = new Keepers(folder, limits);
        TestNode node = keepers.startNode(new MapCache())) {
      keepers.stop(0);
      for (int save = 0; save < 30; save++) { // More than the keepers' logs retain.
        node.append(parties(21, 3000));
        node.awaitSaved();
      }
      limit.set(10);
      keepers.wipe(0);
      keepers.start(0);
      awaitRefusal(keepers, 0);
      assertThat(keepers.isCurrent(0)).isFalse();

      limit.set(21);
      assertDefended(keepers, node, 21);
    }
  }

  private static List<Write> parties(int count, int bytes) {
    return IntStream.range(0, count)
        .mapToObj(party -> new Write(Records.key(party, Records.Kind.NOTE, 0), new byte[bytes]))
        .toList();
  }

  private static void awaitRefusal(Keepers keepers, int keeper) throws InterruptedException {
    Vault vault = keepers.get(keeper).vault();
    Keepers.await(
        "it refuses",
        () ->
            vault.excessOfAccounts(keepers.node.fingerprint()) instanceof String reason
                && reason.contains("refused"));
  }

  private static void assertDefended(Keepers keepers, TestNode node, int parties)
      throws InterruptedException {
    keepers.awaitCommitted(node.cache.end());
    for (int keeper : keepers.all()) {
      assertThat(keepers.get(keeper).vault().accounts()).hasSize(parties);
    }
  }
}
