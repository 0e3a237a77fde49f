package org.keelrow.ledger.share;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.protocol.rules.Refusal;

/**
 * A part of the heap that hosts share. A host gets more only while it would hold no more than stays
 * free. So one host gets half at most, and a newcomer finds room however many came before.
 */
public final class Allowance {
  private final String what;
  private final Map<Object, Long> held = new HashMap<>();
  private long free;

  public Allowance(String what, long bytes) {
    this.what = what;
    this.free = bytes;
  }

  /** Returns what gives the bytes back, to be run once. Refuses with {@code OVERLOADED}. */
  public synchronized Runnable take(Object host, long bytes) {
    if (held.getOrDefault(host, 0L) + bytes > free - bytes) {
      throw Refusal.OVERLOADED.because("this address has too many " + what + " at the replica");
    }
    add(host, bytes);
    return () -> add(host, -bytes);
  }

  private synchronized void add(Object host, long bytes) {
    free -= bytes;
    held.merge(host, bytes, Long::sum);
    held.remove(host, 0L);
  }
}
