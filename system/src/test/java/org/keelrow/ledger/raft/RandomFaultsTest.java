package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.ledger.Await;
import org.keelrow.ledger.Disks;

/**
 * Real replicas under slow disks, elections, late messages, restarts and damaged files. A seed
 * fixes the faults but not the threads' timing. For more, set {@code -Draft.seeds=200}, and {@code
 * -Draft.first} for others.
 */
@Execution(CONCURRENT)
@Timeout(180)
class RandomFaultsTest {
  private static final int FAULTS = 16;

  @TempDir Path folder;

  /** What a replica told a writer: that the word is among these. */
  private record Acknowledged(String word, List<String> words) {}

  private final Queue<Acknowledged> acknowledged = new ConcurrentLinkedQueue<>();
  private final Set<Integer> served = ConcurrentHashMap.newKeySet();
  private final List<String> story = new ArrayList<>();

  /** The one replica whose disk may be bad, until it has caught up. */
  private int suspect = -1;

  static LongStream seeds() {
    long first = Long.getLong("raft.first", 0);
    return LongStream.range(first, first + Long.getLong("raft.seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyAcknowledgedWordKeepsItsPlaceAndAllReplicasComeBack(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    try (var group = new LogGroup(folder, seed % 2 == 0 ? 3 : 5, random.nextInt(10, 200))) {
      group.settle();
      List<Thread> writers = new ArrayList<>();
      for (int replica : group.all()) {
        writers.add(Thread.ofPlatform().daemon().start(() -> write(group, replica)));
      }
      try {
        for (int i = 0; i < FAULTS; i++) {
          strike(group, random);
          Thread.sleep(random.nextInt(1200));
        }
        mend(group);
        served.clear();
        Await.until("every writer is served again", () -> served.size() == writers.size());
      } finally {
        writers.forEach(Thread::interrupt);
      }
      for (Thread writer : writers) {
        writer.join();
      }
      verify(group);
    } catch (AssertionError | Exception e) {
      throw new AssertionError("seed " + seed + " after " + story + ": " + e, e);
    }
  }

  private void verify(LogGroup group) throws Exception {
    group.settle();
    List<String> all = group.write(0, "last");
    for (int replica : group.all()) {
      List<String> words = group.read(replica);
      assertThat(words.subList(0, words.indexOf("last") + 1)).isEqualTo(all);
      assertThat(group.alive(replica)).isTrue();
      assertThat(group.log(replica).halted()).isFalse();
    }
    assertThat(acknowledged).isNotEmpty();
    for (Acknowledged told : acknowledged) {
      assertThat(told.words.contains(told.word)).isTrue();
      assertThat(all.size() > told.words.size()).as(told.word).isTrue();
      assertThat(all.subList(0, told.words.size()).equals(told.words)).as(told.word).isTrue();
    }
  }

  private void write(LogGroup group, int replica) {
    try {
      for (int i = 0; ; i++) {
        String word = replica + "-" + i;
        Optional<List<String>> all = group.offer(replica, word);
        if (all.isPresent()) {
          acknowledged.add(new Acknowledged(word, all.get()));
          served.add(replica);
        }
        Thread.sleep(20);
      }
    } catch (InterruptedException done) {
      Thread.currentThread().interrupt();
    }
  }

  private void strike(LogGroup group, SplittableRandom random) throws Exception {
    int size = group.all().length;
    int one = random.nextInt(size);
    int other = random.nextInt(size);
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        story.add("stall " + one);
        group.stallDisk(one);
      }
      case 2, 3 -> {
        story.add("depose");
        group.heal();
        for (int replica : group.all()) {
          if (group.log(replica).leads()) {
            group.cut(replica);
          }
        }
        Thread.sleep(RatisSettings.ELECTION_MAX_MS);
      }
      case 4 -> {
        story.add("cut " + one + ">" + other);
        group.cut(one, other);
      }
      case 5 -> {
        story.add("delay");
        group.delay(random.nextInt(150));
      }
      case 6 -> {
        story.add("restart " + one);
        group.stop(one);
        group.start(one);
      }
      case 7, 8 ->
          damage(group, suspect < 0 || group.log(suspect).caughtUp() ? one : suspect, random);
      case 9 -> {
        story.add("heal");
        group.heal();
      }
      default -> {
        story.add("mend");
        mend(group);
      }
    }
  }

  private void damage(LogGroup group, int replica, SplittableRandom random) throws Exception {
    suspect = replica;
    group.stop(replica);
    List<Path> files = Disks.files(group.storage(replica), "(snapshot|log_|raft-meta|agreed).*");
    Path file = files.get(random.nextInt(files.size()));
    int how = random.nextInt(6);
    story.add("damage " + how + " " + replica + "/" + file.getFileName());
    byte[] bytes = Files.readAllBytes(file);
    if (how == 0 || bytes.length == 0) {
      Files.delete(file);
    } else if (how == 1) {
      Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
    } else {
      Disks.damage(file, random.nextInt(bytes.length), random.nextInt(1, 256));
    }
    group.start(replica);
  }

  private static void mend(LogGroup group) {
    group.heal();
    group.delay(0);
    for (int replica : group.all()) {
      group.resumeDisk(replica);
    }
  }
}
