package org.keelrow.keeper.quorum;

/** For sim/mutate: runs seeds, and prints the first that fails. */
public final class FirstFailure {
  private FirstFailure() {}

  /** Takes {@code --from=SEED} and {@code --count=N}, and ignores other options. */
  public static void main(String[] args) {
    long from = option(args, "--from=");
    long count = option(args, "--count=");
    for (long seed = from; seed < from + count; seed++) {
      try {
        new Simulation(seed).run();
        if (seed % 8 == 0) {
          new SimHistory(new Simulation(seed)).run();
        }
        if (seed % 10 == 0) {
          new StandbySimulation(seed / 10).run();
        }
      } catch (AssertionError e) {
        String why = String.valueOf(e.getMessage());
        String check =
            why.contains("progress")
                ? "PROGRESS"
                : why.contains("needless") ? "NO_DUEL" : "SAVES_KEPT";
        System.out.printf("seed %d %s%n%d schedules, 1 failed%n", seed, check, seed - from + 1);
        System.exit(1);
      }
    }
    System.out.printf("%d schedules, 0 failed%n", count);
  }

  private static long option(String[] args, String name) {
    for (String arg : args) {
      if (arg.startsWith(name)) {
        return Long.parseLong(arg.substring(name.length()));
      }
    }
    return 0;
  }
}
