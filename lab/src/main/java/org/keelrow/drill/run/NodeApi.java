package org.keelrow.drill.run;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.keelrow.api.KeelrowClient;

/** One hub or trader process as the drill reaches it, and what faults have done to it. */
public final class NodeApi {
  private record Change(long nanos, boolean down) {}

  private final String name;
  private final KeelrowClient client;
  private volatile boolean hit;
  private volatile boolean down;
  private volatile boolean cutOff;
  private final List<Change> changes = new CopyOnWriteArrayList<>();

  /** The client's token must act for every party of the process. */
  public NodeApi(String name, KeelrowClient client) {
    this.name = name;
    this.client = client;
  }

  public String name() {
    return name;
  }

  public KeelrowClient client() {
    return client;
  }

  /** Whether any fault has hit it so far. */
  public boolean wasHit() {
    return hit;
  }

  /** Whether a fault holds it now. It may need some time to serve again after that. */
  public boolean isDown() {
    return down;
  }

  /** Whether a fault has held it at any time since a moment, by {@link System#nanoTime}. */
  public boolean wasDownSince(long nanos) {
    return down || wasDownBetween(nanos, System.nanoTime());
  }

  /** The same, up to a later moment. */
  public boolean wasDownBetween(long fromNanos, long toNanos) {
    boolean held = false;
    for (Change change : changes) {
      if (change.nanos - fromNanos < 0) {
        held = change.down;
      } else if (change.nanos - toNanos <= 0) {
        held |= change.down;
      }
    }
    return held;
  }

  /** Whether it is isolated, so that the drill must not reach it either. */
  public boolean isCutOff() {
    return cutOff;
  }

  /** A fault has slowed it. It is not down for that, so every promise still holds. */
  public void noteSlowed() {
    hit = true;
  }

  /** Told by whoever applies the faults. */
  public void setFaults(boolean down, boolean cutOff) {
    if (down) {
      this.hit = true;
    }
    changes.add(new Change(System.nanoTime(), down));
    this.down = down;
    this.cutOff = cutOff;
  }
}
