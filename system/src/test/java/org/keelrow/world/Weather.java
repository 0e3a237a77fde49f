package org.keelrow.world;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The faults that only a simulated machine can have. They come on top of those that the promise
 * check or a drill causes, and only while that expects faults.
 */
public final class Weather {
  private static final long SECOND = 1_000_000_000;

  /** Apart, so that a seed keeps its weather when the product changes. */
  private static final SplittableRandom RANDOM = new SplittableRandom(~World.SEED);

  private static final List<World.Event> TO_COME = new ArrayList<>();
  private static final Set<Host> HIT = new LinkedHashSet<>();

  /**
   * A node's disk is then the only copy of what it has confirmed, and nothing promises it synced.
   */
  private static boolean keepersAreLost;

  private Weather() {}

  private enum Spell {
    HUNG_DISK,
    SLOW_DISK,
    SLOW_PROCESS,
    THIN_LINE
  }

  /** Each of the check's rounds brings up to three spells, which end when it says all is whole. */
  @Hook("org/keelrow/check/record/RecordFile.note(")
  public static void onNote(Object record, String kind, String text) {
    if (kind.equals("fault")) {
      keepersAreLost |= text.contains("restart on their own disks");
      for (int spells = RANDOM.nextInt(4); spells > 0; spells--) {
        plan(RANDOM.nextLong(2 * SECOND), RANDOM.nextLong(10 * SECOND));
      }
    } else if (kind.equals("whole")) {
      TO_COME.forEach(event -> event.cancel(false));
      TO_COME.clear();
      HIT.forEach(Host::clear);
      HIT.clear();
      keepersAreLost = false;
    }
  }

  /**
   * A drill has cheats, who must be answered within a window. So its spells are short, and apart.
   */
  @Hook("org/keelrow/drill/run/Run.startClock(")
  public static void onTimeZero() {
    for (int second = 0; second < Schedule.FAULTS_END_S; second += 4) {
      plan(second * SECOND + RANDOM.nextLong(2 * SECOND), RANDOM.nextLong(2 * SECOND));
    }
  }

  /** Whether a kill is a loss of power. A killed process's writes would otherwise survive. */
  static boolean cutsPower(Program killed) {
    boolean cuts = killed.host != Programs.first().host && !keepersAreLost && RANDOM.nextInt(4) > 0;
    if (cuts) {
      World.log(killed.host.name + " loses power");
    }
    return cuts;
  }

  private static void plan(long delay, long length) {
    var own = RANDOM.split();
    TO_COME.add(World.after(delay, () -> begin(own, length)));
  }

  private static void begin(SplittableRandom random, long length) {
    List<Host> hosts = Programs.servers();
    Host host = hosts.get(random.nextInt(hosts.size()));
    Spell spell = Spell.values()[random.nextInt(Spell.values().length)];
    int severity = 1 << random.nextInt(5);
    switch (spell) {
      case HUNG_DISK -> host.diskHangs = true;
      case SLOW_DISK -> host.syncNanos = severity * 20_000_000L;
      case SLOW_PROCESS -> host.stepNanos = severity * 1_000_000L;
      case THIN_LINE -> host.byteNanos = severity * 4_000L; // From 2 Mbit/s down.
    }
    World.log(
        "%s: %s of severity %d for %d ms"
            .formatted(host.name, spell, severity, length / 1_000_000));
    HIT.add(host);
    TO_COME.add(World.after(length, host::clear));
  }
}
