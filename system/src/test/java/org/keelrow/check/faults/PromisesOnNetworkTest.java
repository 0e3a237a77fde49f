package org.keelrow.check.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.check.clients.Day;
import org.keelrow.check.clients.Tasks;
import org.keelrow.check.judge.History;
import org.keelrow.check.judge.Promise;
import org.keelrow.check.judge.Verdict;
import org.keelrow.check.record.Entry;
import org.keelrow.check.record.RecordFile;
import org.keelrow.rig.Member;
import org.keelrow.rig.Pair;

/** The promise check, with standbys. Its faults begin once every node has packed some history. */
class PromisesOnNetworkTest {
  /** The audit trail is packed first, and a lease length later the events and the requests. */
  private static final int FIRST_SEGMENTS = 3;

  /** It only tells slow from never. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void everyPromiseHoldsThroughPackingTakeoversAndFaults() throws IOException {
    Path file = folder.resolve("record.jsonl.gz");
    Random random = new Random(Long.getLong("check.seed", 1));
    try (RecordFile record = new RecordFile(file);
        Testbed network = new Testbed(folder, 4, true)) {
      network.awaitReady();
      Day day = Cast.dayOn(network, record, new Random(random.nextLong()));
      day.begin();
      for (String node : Testbed.NODES) {
        await(node + " packs", () -> segmentsOf(network.rig.member(node)) >= FIRST_SEGMENTS);
      }
      Tasks.forEach(network.paired, node -> loseTheDiskAndMoveBack(network, node, record));
      record.note(Entry.WHOLE, "");
      Faults faults = network.faults(record, new Random(random.nextLong()), System.out::println);
      faults.run(Duration.ofSeconds(40));
      day.end();
      faults.noteCrashes();
    }

    Verdict verdict = Verdict.of(new History(RecordFile.read(file)));
    SoftAssertions.assertSoftly(
        softly -> {
          for (Promise promise : Promise.values()) {
            softly.assertThat(verdict.broken(promise)).as("%s, in %s", promise, file).isEmpty();
          }
        });
  }

  /** The copy that serves in the end has only the history that it got from the keepers. */
  private static void loseTheDiskAndMoveBack(Testbed network, String node, RecordFile record) {
    Pair pair = network.rig.pair(node).orElseThrow();
    Member first = network.rig.member(node);
    Member second = pair.otherThan(first);
    record.note(Entry.FAULT, node + " loses its disk, and is then switched back to");
    first.wipe();
    await(node + "'s standby takes over", () -> pair.serving().equals(Optional.of(second)));
    first.release(Member.Hold.KILLED);
    await(
        node + " serves again",
        () -> {
          var _ = pair.switchOver(second);
          return pair.serving().equals(Optional.of(first));
        });
    await("the network is whole", network::isWhole);
  }

  private static long segmentsOf(Member node) {
    File history = node.child().home().data().resolve("history/segments").toFile();
    String[] names = history.list((_, name) -> name.endsWith(".segment"));
    return names == null ? 0 : names.length;
  }

  private static void await(String what, BooleanSupplier condition) {
    assertThat(Tasks.await(PATIENCE, condition)).as(what).isTrue();
    System.out.println(what);
  }
}
