package org.keelrow.drill.local;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Folders;
import org.keelrow.drill.run.NodeApi;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Fault;

/**
 * One process, and the faults that hold it. Faults may overlap: it runs again only when the last
 * that killed it has ended, and likewise for pauses and cuts.
 */
public final class Member {
  /** A thread may be inside a system call when the signal to stop comes. */
  private static final Duration SETTLING = Duration.ofMillis(50);

  private final Child child;
  private final Wires wires;
  private final @Nullable NodeApi api;
  private final List<Fault.Kind> holds = new ArrayList<>();

  Member(Child child, Wires wires, @Nullable NodeApi api) {
    this.child = child;
    this.wires = wires;
    this.api = api;
  }

  public Child child() {
    return child;
  }

  /** Copies its data for a later rollback, frozen meanwhile, so the copy is as after a crash. */
  synchronized void saveDisk() {
    child.pause();
    Threads.sleep(SETTLING);
    Folders.copy(child.home().data(), savedDisk());
    child.resume();
  }

  synchronized void begin(Fault.Kind fault) {
    holds.add(fault);
    apply();
    if (fault.losesData()) {
      child.wipe();
    }
    if (fault == Fault.Kind.ROLLBACK) {
      Folders.copy(savedDisk(), child.home().data());
    }
  }

  synchronized void end(Fault.Kind fault) {
    holds.remove(fault);
    apply();
  }

  /** Whether it is gone though no fault killed it. */
  synchronized boolean hasCrashed() {
    return !isKilled() && !child.isAlive();
  }

  void deleteDisks() {
    child.wipe();
    Folders.delete(savedDisk());
  }

  private void apply() {
    boolean cutOff = holds.contains(Fault.Kind.ISOLATE);
    wires.setIsolated(child.name(), cutOff);
    if (api != null) {
      api.setFaults(!holds.isEmpty(), cutOff);
    }
    if (isKilled()) {
      child.kill();
      return;
    }
    child.start();
    if (holds.contains(Fault.Kind.PAUSE)) {
      child.pause();
    } else {
      child.resume();
    }
  }

  private boolean isKilled() {
    return holds.stream().anyMatch(fault -> fault == Fault.Kind.KILL || fault.losesData());
  }

  private Path savedDisk() {
    return child.home().folder().resolve("data-at-time-0");
  }
}
