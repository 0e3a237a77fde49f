package org.keelrow.keeper.history;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.Fingerprint;

/**
 * One round of copying a log's segments between this machine and keepers. A keeper that fails is
 * asked nothing more in the round. Nothing is believed but a segment's hash.
 */
public final class Copies {
  private static final int SAMPLE_BYTES = 4096;

  private final Holder.Local own;
  private final Map<Fingerprint, Holder> keepers;
  private final LongSupplier clock;
  private final Map<Fingerprint, Long> timeTaken = new HashMap<>();

  public Copies(Holder.Local own, Map<Fingerprint, ? extends Holder> keepers, LongSupplier clock) {
    this.own = own;
    this.keepers = new LinkedHashMap<>(keepers);
    this.clock = clock;
  }

  /**
   * Deletes the files that are retired, or whose number has gone to another. One whose number is
   * still free stays, since its record may be on its way.
   *
   * @param saved gives only records that are known to be saved
   * @param hasRecordsAside while it holds, only retired ones go, since those records may list the
   *     rest
   */
  public static void prune(
      Holder.Local own, LongFunction<@Nullable Segment> saved, BooleanSupplier hasRecordsAside)
      throws IOException {
    for (SegmentName name : own.names()) {
      Segment listed = saved.apply(name.number());
      if (listed != null
          && (listed.name().equals(name) ? listed.isRetired() : !hasRecordsAside.getAsBoolean())) {
        own.delete(name);
      }
    }
  }

  /** Reads a file, and notes if it is damaged. */
  public static byte @Nullable [] check(Holder.Local own, SegmentName name) throws IOException {
    byte[] bytes = own.readChecked(name);
    if (bytes == null) {
      own.noteDamaged(name);
    }
    return bytes;
  }

  /** Stores a new segment everywhere. Only if this is true may its record be written. */
  public boolean spread(long number, byte[] segment, Membership members) throws IOException {
    own.put(number, segment);
    Set<Fingerprint> synced = new HashSet<>();
    for (Fingerprint keeper : List.copyOf(keepers.keySet())) {
      if (put(keeper, number, segment)) {
        synced.add(keeper);
      }
    }
    return members.isQuorum(synced::contains);
  }

  /** Says whether it has fetched it. The keeper that has taken the least time is asked first. */
  public boolean fetch(SegmentName name) throws IOException {
    Comparator<Fingerprint> quickest = Comparator.comparing(one -> timeTaken.getOrDefault(one, 0L));
    for (Fingerprint keeper : keepers.keySet().stream().sorted(quickest).toList()) {
      long began = clock.getAsLong();
      byte[] bytes = ask(keeper, holder -> holder.readChecked(name));
      timeTaken.merge(keeper, clock.getAsLong() - began, Long::sum);
      if (bytes != null) {
        own.put(name.number(), bytes);
        return true;
      }
    }
    return false;
  }

  /** Whether it is one of this round's, and has answered all that it was asked. */
  public boolean hasNotFailed(Fingerprint keeper) {
    return keepers.containsKey(keeper);
  }

  /**
   * Gives each keeper those that it lacks and this machine has, and asks it for a sample of one.
   *
   * @return for each keeper that answers, whether it now holds them all
   */
  public Map<Fingerprint, Boolean> fill(List<SegmentName> names, RandomGenerator random)
      throws IOException {
    List<SegmentName> here = names.stream().filter(own.names()::contains).toList();
    Map<Fingerprint, Boolean> holdsAll = new HashMap<>();
    for (Fingerprint keeper : List.copyOf(keepers.keySet())) {
      if (ask(keeper, Holder::names) instanceof Set<SegmentName> held) {
        boolean all = true;
        for (SegmentName name : names) {
          all &= held.contains(name) || (keepers.containsKey(keeper) && send(keeper, name));
        }
        holdsAll.put(keeper, all && (here.isEmpty() || passesSample(keeper, here, random)));
      }
    }
    return holdsAll;
  }

  private boolean passesSample(Fingerprint keeper, List<SegmentName> names, RandomGenerator random)
      throws IOException {
    SegmentName name = names.get(random.nextInt(names.size()));
    int length = Math.min(SAMPLE_BYTES, name.size());
    int offset = random.nextInt(name.size() - length + 1);
    byte[] sample = ask(keeper, holder -> holder.read(name, offset, length));
    boolean same = sample != null && Arrays.equals(sample, own.read(name, offset, length));
    if (!same) {
      var _ = send(keeper, name);
    }
    return same;
  }

  private boolean send(Fingerprint keeper, SegmentName name) throws IOException {
    byte[] bytes = check(own, name);
    return bytes != null && put(keeper, name.number(), bytes);
  }

  private boolean put(Fingerprint keeper, long number, byte[] segment) {
    Question<Boolean> put =
        holder -> {
          holder.put(number, segment);
          return true;
        };
    return ask(keeper, put) != null;
  }

  private interface Question<T> {
    @Nullable T to(Holder holder) throws IOException;
  }

  private <T> @Nullable T ask(Fingerprint keeper, Question<T> question) {
    Holder holder = keepers.get(keeper);
    try {
      return holder == null ? null : question.to(holder);
    } catch (IOException awayOrFull) {
      keepers.remove(keeper);
      return null;
    }
  }
}
