package org.keelrow.rig;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Folders;

/**
 * One process, and the faults that hold it. Faults may overlap: it runs again only when the last
 * that killed it has ended, and likewise for pauses and cuts. No other end of a fault starts it, so
 * none hides a crash.
 */
public final class Member {
  /** What keeps a process from serving. */
  public enum Hold {
    KILLED,
    PAUSED,
    CUT_OFF,
    /** It reaches only its own site. */
    SITE_CUT_OFF;

    public boolean isCut() {
      return this == CUT_OFF || this == SITE_CUT_OFF;
    }
  }

  /**
   * What slows a process. Of several, the lowest counts.
   *
   * @param cpu the part of one core that it gets, if that is limited
   * @param mbitS the rate at which it receives from the ledger, if that is limited
   */
  public record Limit(@Nullable Double cpu, @Nullable Double mbitS) {}

  /** A thread may be inside a system call when the signal to stop comes. */
  private static final Duration SETTLING = Duration.ofMillis(100);

  private final String name;
  private final Wires wires;
  private final List<Hold> holds = new ArrayList<>();
  private Consumer<Set<Hold>> watcher = _ -> {};
  private volatile Child child;
  private final List<Limit> limits = new ArrayList<>();
  private @Nullable CpuQuota quota;

  Member(Child child, Wires wires) {
    this.name = child.name();
    this.child = child;
    this.wires = wires;
  }

  /** That of its first process. A keeper's successor has another. */
  public String name() {
    return name;
  }

  public int site() {
    return wires.siteOf(name);
  }

  public Child child() {
    return child;
  }

  /** The watcher learns of each change to the holds just before it takes effect. */
  public synchronized void watch(Consumer<Set<Hold>> watcher) {
    this.watcher = watcher;
  }

  public synchronized void hold(Hold hold) {
    holds.add(hold);
    watcher.accept(Set.copyOf(holds));
    switch (hold) {
      case KILLED -> child.kill();
      case PAUSED -> child.pause();
      case CUT_OFF -> wires.setIsolated(name, true);
      case SITE_CUT_OFF -> wires.setConfined(name, true);
    }
  }

  public synchronized void release(Hold hold) {
    holds.remove(hold);
    watcher.accept(Set.copyOf(holds));
    if (holds.contains(hold)) {
      return;
    }
    switch (hold) {
      case KILLED -> {
        child.start();
        applyLimits();
        if (holds.contains(Hold.PAUSED)) {
          child.pause();
        }
      }
      case PAUSED -> child.resume();
      case CUT_OFF -> wires.setIsolated(name, false);
      case SITE_CUT_OFF -> wires.setConfined(name, false);
    }
  }

  /** The limit lasts through restarts, until it is lifted. */
  public synchronized void slow(Limit limit) {
    limits.add(limit);
    applyLimits();
  }

  public synchronized void lift(Limit limit) {
    limits.remove(limit);
    applyLimits();
  }

  private void applyLimits() {
    wires.lineOf(name).setRate(lowest(Limit::mbitS));
    OptionalDouble cpu = lowest(Limit::cpu);
    if (quota == null && cpu.isPresent()) {
      quota = new CpuQuota();
    }
    if (quota != null) {
      quota.set(cpu);
      quota.add(child);
    }
  }

  private OptionalDouble lowest(Function<Limit, @Nullable Double> part) {
    return limits.stream()
        .map(part)
        .filter(Objects::nonNull)
        .mapToDouble(Double::doubleValue)
        .min();
  }

  /** Kills it, and starts it again at once. */
  public synchronized void restart() {
    hold(Hold.KILLED);
    release(Hold.KILLED);
  }

  /** From now on it hears these members, and they hear nothing from it. All others hear it. */
  public void mute(Set<String> towards) {
    wires.mute(name, towards);
  }

  public synchronized boolean isHeld() {
    return !holds.isEmpty();
  }

  /** Whether it is gone though no fault killed it. */
  public synchronized boolean hasCrashed() {
    return !holds.contains(Hold.KILLED) && !child.isAlive();
  }

  /** Copies its data for a later rollback, frozen meanwhile, so the copy is as after a crash. */
  public synchronized void saveDisk() {
    Folders.delete(savedDisk());
    child.pause();
    Uninterruptibles.sleepUninterruptibly(SETTLING);
    Folders.copy(child.home().data(), savedDisk());
    child.resume();
  }

  /** Holds it killed, with an empty disk. */
  public synchronized void wipe() {
    hold(Hold.KILLED);
    child.wipe();
  }

  /** Holds it killed, with the disk that was last saved, or else an empty one. */
  public synchronized void rollBack() {
    wipe();
    if (Files.exists(savedDisk())) {
      Folders.copy(savedDisk(), child.home().data());
    }
  }

  /** Holds it killed, with one bit of its files flipped, and says which. */
  public synchronized String flipABit(Random random) {
    hold(Hold.KILLED);
    return FlippedBits.flipOne(child.home().data(), random);
  }

  /** Kills it for good, and deletes all of its data. */
  synchronized void discard() {
    child.wipe();
    Folders.delete(savedDisk());
    limits.clear();
    if (quota != null) {
      quota.close();
      quota = null;
    }
  }

  synchronized void succeedBy(Child successor) {
    child = successor;
  }

  private Path savedDisk() {
    return child.home().folder().resolve("old-data");
  }
}
