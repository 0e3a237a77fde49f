package org.keelrow.protocol.party.core;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * When a party has run and when it was absent, across restarts. It is saved only while a wait needs
 * it. What a crash loses of it counts as an absence, which can only give a neighbour more time.
 */
public final class Uptime extends Stored.Part implements Writable {
  private static final int USUAL_ABSENCES = 16;

  /** By default the wait after a sleep is 180 of the shortest runs. */
  private static final int MOST_ABSENCES = 256;

  private record Absence(long from, long until) implements Writable {
    private static Absence read(In in) {
      return new Absence(in.count(), in.count());
    }

    private long blocksAfter(long height) {
      return Math.max(0, until - Math.max(from, height));
    }

    @Override
    public void write(Out out) {
      out.count(from).count(until);
    }
  }

  /** Up to this height the party ran, except in its absences. */
  private long knownUntil;

  private long wokeAt;
  private List<Absence> absences = List.of();

  private transient long savedAt;
  private transient long neededUntil = -1;

  Uptime() {}

  Uptime(In in) {
    knownUntil = in.count();
    wokeAt = in.count();
    absences = List.copyOf(in.list(MOST_ABSENCES, Absence::read));
  }

  /** It is running now. A run counts once it is long enough for an answer to have come. */
  public void ran(long height, Margins margins) {
    if (absences.isEmpty() || height >= absences.getLast().until + margins.shortestRun()) {
      knownUntil = Math.max(knownUntil, height);
      if (isNeeded(height) && height >= savedAt + margins.shortestRun()) {
        savedAt = height;
        save();
      }
    }
  }

  /** As {@link #wasAbsent}, and saved at once, since reports say when the waits after it end. */
  public void resumed(long height, long blocks, Margins margins) {
    List<Absence> before = absences;
    wasAbsent(height, blocks, margins);
    if (!absences.equals(before)) {
      save();
    }
  }

  /** The end of its last absence, or 0. */
  public long resumedAt() {
    return absences.isEmpty() ? 0 : absences.getLast().until;
  }

  /** When an end acts on what is due at a height, once it has given its hub time after a sleep. */
  public long afterWaking(long due, Margins margins) {
    return wokeAt == 0
        ? due
        : Math.max(due, afterRunning(Math.min(wokeAt, due), margins.wakingWait()));
  }

  /** It was absent until now, since it last ran and for at least so many blocks. */
  public void wasAbsent(long height, long blocks, Margins margins) {
    long from = Math.clamp(height - blocks, 0, knownUntil);
    knownUntil = Math.max(knownUntil, height);
    List<Absence> all = new ArrayList<>(absences);
    while (!all.isEmpty() && all.getLast().until >= from) {
      from = Math.min(from, all.removeLast().from);
    }
    all.add(new Absence(from, knownUntil));
    while (all.size() > MOST_ABSENCES
        || (all.size() > USUAL_ABSENCES && runSinceTheSecond(all) >= margins.wakingWait())) {
      // The oldest two become one of their total length, so a wait that spans both is still exact.
      // One that began in the second would end sooner, so it must be over by now.
      Absence first = all.removeFirst();
      all.set(0, new Absence(first.from, first.until + all.getFirst().blocksAfter(0)));
    }
    absences = List.copyOf(all);
    wokeAt = knownUntil - from > margins.wakingWait() ? knownUntil : wokeAt;
    saveWithTheNextChange();
  }

  private static long runSinceTheSecond(List<Absence> absences) {
    long blocks = 0;
    for (int i = 2; i < absences.size(); i++) {
      blocks += absences.get(i).from - absences.get(i - 1).until;
    }
    return blocks;
  }

  /** Whether a wait needs it kept up to date. */
  public boolean isNeeded(long height) {
    return height <= neededUntil;
  }

  void needUntil(long height) {
    neededUntil = height;
  }

  /** The end of its last sleep, which is an absence of over {@link Margins#wakingWait}, or 0. */
  public long wokeAt() {
    return wokeAt;
  }

  /** When it will have run for so many blocks since a height. If it has, that is in the past. */
  long afterRunning(long since, long blocks) {
    long end = since + blocks;
    for (Absence absence : absences) {
      end += absence.blocksAfter(since);
    }
    return end;
  }

  boolean isEmpty() {
    return knownUntil == 0;
  }

  @Override
  public void write(Out out) {
    out.count(knownUntil).count(wokeAt).list(absences);
  }
}
