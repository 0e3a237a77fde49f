package org.keelrow.world;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** What a seed runs. An odd one is a promise check, and an even one a drill with cheats. */
final class Schedule {
  /** When a drill's faults have all ended. */
  static final int FAULTS_END_S = 24;

  private static final int WINDOW_S = 10;

  private final SplittableRandom random;
  private final StringBuilder toml = new StringBuilder();

  private Schedule(long seed) {
    random = new SplittableRandom(seed);
  }

  static boolean isDrill(long seed) {
    return seed % 2 == 0;
  }

  /** The arguments for {@code keelrow}. It writes a drill's scenario to the folder. */
  static List<String> command(long seed, int checkSeconds, Path folder) throws IOException {
    if (isDrill(seed)) {
      Files.writeString(folder.resolve("scenario.toml"), new Schedule(seed).drill(seed));
      return List.of("drill", "scenario.toml", "--cores=2", "--report=report.json", "--work=work");
    }
    return List.of(
        "check",
        "--seed=" + seed,
        "--seconds=" + checkSeconds,
        "--standbys=" + (seed % 4 == 1),
        "--keepers=" + (seed % 10 == 7 ? 6 : 4),
        "--work=work");
  }

  /**
   * Hub 0 goes away, some of its neighbours leave it, and others cheat. The faults stay within what
   * the promises assume: a quorum of its keepers is up, on lines that can carry its open windows.
   */
  private String drill(long seed) {
    int leases = pick(100, 400, 1500);
    int hubs = random.nextInt(3, 5);
    add("seed = %d", seed);
    add("ledger = { block_ms = 500, window_blocks = %d }", 2 * WINDOW_S);
    add(
        "network = { hubs = %d, traders = 16, hubs_per_path = [1, 2]%s }",
        hubs, seed % 6 == 0 ? ", standby_hubs = [1]" : "");
    add(
        "book = { contracts = %d, through_hub = { hub = 0, contracts = %d } }",
        leases + 20, leases);
    add("[[phase]]\nname = 'faults'\nseconds = %d", FAULTS_END_S + 2);
    add("updates_per_s = 20\nopens_per_s = 2\ncloses_per_s = 2");
    add("[[phase]]\nname = 'after'\nseconds = 4\nupdates_per_s = 20");
    int away = random.nextInt(4, 7);
    int cheat = away + random.nextInt(3, 6);
    fault(away, FAULTS_END_S, pick("kill", "pause", "isolate", "wipe", "rollback"), "hub:0");
    if (random.nextInt(4) > 0) {
      act(away + 1, "dispute_all", 0.7);
    }
    act(cheat, "stale_channels", 1);
    if (random.nextInt(4) > 0) {
      fault(away, FAULTS_END_S, "slow", "keeper:all");
      add("mbit_s = %s", pick(0.03, 0.06, 0.5));
    }
    if (random.nextInt(4) > 0) {
      // A cheat's own node is honest, and would answer for the hub.
      fault(cheat - 0.5, FAULTS_END_S, "pause", "trader:all");
      for (int hub = 1; hub < hubs; hub++) {
        fault(cheat - 0.5, FAULTS_END_S, "pause", "hub:" + hub);
      }
    }
    for (String target : List.of("keeper:" + random.nextInt(4), "ledger:leader")) {
      if (random.nextBoolean()) {
        int at = random.nextInt(1, FAULTS_END_S - 3);
        fault(
            at,
            at + random.nextInt(1, 4),
            pick("kill", "pause", "isolate", "wipe", "rollback"),
            target);
      }
    }
    return toml.toString();
  }

  private void fault(double from, double until, String what, String target) {
    add(
        "[[fault]]\nat_s = %s\nfor_s = %s\ndo = '%s'\ntarget = '%s'",
        from, until - from, what, target);
  }

  private void act(int at, String what, double share) {
    add("[[act]]\nat_s = %d\ndo = '%s'\nhub = 0\nshare = %s", at, what, share);
  }

  private void add(String format, Object... values) {
    toml.append(String.format(Locale.ROOT, format, values)).append('\n');
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
