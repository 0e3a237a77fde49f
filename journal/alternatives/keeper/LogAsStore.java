import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/**
 * Counts what a keeper would write besides its log if the log were its store, for DiskBench's
 * market at full size. It does no I/O, and its index is free, so the figures are that design's best.
 *
 * <p>The log is a ring. Before a file is used again its live records move to a pack, and when packs
 * take too much room the emptiest is rewritten. Run: java LogAsStore.java RING_FILES SLACK
 */
public class LogAsStore {
  static final int FILE_BYTES = 16 << 20;
  static final int CONTRACTS = 1_500_000;
  static final int CHANNELS = 130_000;
  static final int LEASES_AT = 2 * CONTRACTS;
  static final int CHANNELS_AT = 7 * CONTRACTS;

  static class File {
    final List<Integer> keys = new ArrayList<>();
    long bytes;
    long live;
  }

  final File[] home = new File[15 * CONTRACTS];
  final int[] size = new int[home.length];
  final Deque<File> ring = new ArrayDeque<>(List.of(new File()));
  final List<File> packs = new ArrayList<>();
  final SplittableRandom random = new SplittableRandom(1);
  File pack = new File();
  int nextNote = CHANNELS_AT + CHANNELS;
  int ringFiles;
  double slack;
  long live;
  long moved;

  void main(String[] args) {
    ringFiles = Integer.parseInt(args[0]);
    slack = Double.parseDouble(args[1]);
    phase("open", CONTRACTS, this::open);
    phase("update", 3 * CONTRACTS, _ -> update(random.nextInt(CONTRACTS)));
    phase("exit", CONTRACTS / 4, index -> repay(4 * index));
    phase("renewal", CONTRACTS, this::renew);
  }

  void open(int contract) {
    for (int round = 1; round <= 3; round++) {
      for (int party = 0; party < 5; party++) {
        put(LEASES_AT + 5 * contract + party, 43 + 120 + 90 * round);
      }
      put(2 * contract, 43 + 260 + 50 * round);
      put(2 * contract + 1, 43 + 260 + 50 * round);
    }
    channels(7);
    for (int note = 0; note < 6; note++) {
      put(nextNote++, 35 + 122);
    }
  }

  void update(int contract) {
    put(2 * contract, 43 + 490);
    put(2 * contract + 1, 43 + 430);
    put(2 * contract, 43 + 430);
  }

  void repay(int contract) {
    for (int party = 1; party < 5; party++) {
      put(LEASES_AT + 5 * contract + party, 43 + 632);
    }
    channels(1);
    put(nextNote++, 35 + 500);
  }

  void renew(int contract) {
    for (int party = 0; party < 5; party++) {
      put(LEASES_AT + 5 * contract + party, 43 + 440);
      put(LEASES_AT + 5 * contract + party, 43 + 390);
    }
  }

  void channels(int count) {
    for (int i = 0; i < count; i++) {
      int channel = CHANNELS_AT + random.nextInt(CHANNELS);
      put(channel, 19 + 420);
      put(channel, 19 + 330);
    }
  }

  void put(int key, int bytes) {
    if (home[key] != null) {
      home[key].live -= size[key];
    }
    live += bytes - size[key];
    size[key] = bytes;
    place(key, ring.getLast());
    if (ring.getLast().bytes >= FILE_BYTES) {
      ring.add(new File());
      if (ring.size() > ringFiles) {
        empty(ring.remove());
      }
      while ((long) packs.size() * FILE_BYTES > slack * live) {
        File emptiest = packs.stream().min(Comparator.comparingLong(file -> file.live)).get();
        packs.remove(emptiest);
        empty(emptiest);
      }
    }
  }

  void empty(File file) {
    for (int key : file.keys) {
      if (home[key] == file) {
        moved += size[key];
        place(key, pack);
        if (pack.bytes >= FILE_BYTES) {
          packs.add(pack);
          pack = new File();
        }
      }
    }
  }

  void place(int key, File file) {
    home[key] = file;
    file.keys.add(key);
    file.bytes += size[key];
    file.live += size[key];
  }

  void phase(String name, int count, IntConsumer each) {
    moved = 0;
    for (int index = 0; index < count; index++) {
      each.accept(index);
    }
    System.out.printf("%-8s %5d B, %d MB of packs%n", name, moved / count, packs.size() * 16);
  }
}
