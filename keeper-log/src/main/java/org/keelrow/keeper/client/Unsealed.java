package org.keelrow.keeper.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over a log that release 0.4 or an earlier one wrote. Nothing in it is signed, so only what
 * two keepers send alike is believed, and only if the node's disk or its operator says that there
 * is such a log. It cannot be used to go back: every sealed position is after every unsealed one.
 */
record Unsealed(LogKey key, Cache cache, Restore restore, LastSave note) {
  private static final Logger LOG = LoggerFactory.getLogger(Unsealed.class);

  /** Whether a log that ends here has records and no seal. */
  static boolean isLog(Position end) {
    return !end.isSealed() && !end.equals(Position.START);
  }

  /** How far two of the unsealed logs that end at these positions reach. */
  static Position heldByTwo(Collection<Position> heads) {
    return heads.stream()
        .filter(Unsealed::isLog)
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(Position.START);
  }

  /**
   * Whether keepers' unsealed logs that end at these heads show that no save lies beyond a
   * position. Two of three held each save, so if one is blank a save may be at just one of the
   * others.
   */
  static boolean bearOut(List<Position> heads, Position end) {
    return heads.size() >= 2
        && (heads.size() > 2
            ? !end.isAfter(Collections.max(heads))
            : end.equals(Collections.max(heads)));
  }

  /**
   * Reads what was saved, and makes it the first state of a sealed log, which no keeper holds yet.
   *
   * @param heads of all the keepers
   * @return false if there is no such log
   */
  boolean convert(Map<Endpoint, Position> heads, Function<Endpoint, Source> connect)
      throws IOException, InterruptedException {
    List<Map.Entry<Endpoint, Position>> holders =
        heads.entrySet().stream()
            .filter(
                each ->
                    isLog(each.getValue()) && !note.lost().contains(each.getKey().fingerprint()))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    List<Position> ends = holders.stream().map(Map.Entry::getValue).toList();
    Position saved = heldByTwo(ends);
    Position end = saved.isAfter(restore.reached()) ? saved : restore.reached();
    boolean accepted = note.isFinalFor(end);
    if (!isLog(end) && (holders.isEmpty() || accepted)) {
      return false;
    }
    boolean proven = isLog(restore.reached()) && bearOut(ends, end);
    if (!(proven || accepted)) {
      throw new StartRefused(
          "the records of release 0.4 are not signed, and this node's disk and its keepers do not bear each other out. Nothing was changed."
              + " Run keelrow recover to see what each holds. Go on from that only if this node last ran 0.4");
    }
    if (saved.isAfter(restore.reached())) {
      readFromAnyTwo(
          holders.stream()
              .filter(each -> !saved.isAfter(each.getValue()))
              .map(Map.Entry::getKey)
              .toList(),
          connect,
          saved);
    }
    seal(accepted);
    return true;
  }

  private void readFromAnyTwo(
      List<Endpoint> holders, Function<Endpoint, Source> connect, Position head)
      throws IOException, InterruptedException {
    for (int first = 0; head.isAfter(restore.reached()); first++) {
      try (Source one = connect.apply(holders.get(first));
          Source other = connect.apply(holders.get((first + 1) % holders.size()))) {
        read(one, other, head);
      } catch (IOException e) {
        if (first == holders.size() - 1) {
          throw e;
        }
      }
    }
  }

  private void read(Source one, Source other, Position head)
      throws IOException, InterruptedException {
    if (head.seq() < restore.reached().seq()) {
      throw new IOException("the keepers' log is shorter than the one on this node's disk");
    }
    while (head.isAfter(restore.reached())) {
      List<Position> after = List.of(restore.reached());
      if (!restore.reached().equals(Position.START)
          && one.fetch(after) instanceof Entries these
          && other.fetch(after) instanceof Entries those) {
        applyCommon(these.entries(), those.entries());
      } else {
        copy(one, other, head);
      }
    }
  }

  private void seal(boolean accepted) {
    LOG.info("Sealing the records of an earlier release, which is done once");
    Position old = restore.reached();
    Position first =
        new Position(
            Position.FIRST_SEALED_EPOCH + (old.epoch() >> Start.EPOCH_RANDOM_BITS), old.seq());
    StateDigest digest = new Sealer(key.at(first.epoch()), cache).digestOfStore();
    restore.reach(new Watermark(key.id(), first, 0, digest, Membership.NONE, false), List.of());
    if (accepted) {
      cache.sync();
      cache.noteLastSave(note.with(new Junction(first, 0)).encode());
    }
  }

  private void applyCommon(List<Entry> these, List<Entry> those) throws IOException {
    List<Write> writes = new ArrayList<>();
    Position last = restore.reached();
    for (int i = 0; i < Math.min(these.size(), those.size()); i++) {
      Entry entry = these.get(i);
      Source.requireNext(last, entry);
      last = entry.position();
      requireAlike(
          last.equals(those.get(i).position())
              && Arrays.equals(entry.writes(), those.get(i).writes()));
      writes.addAll(Writes.decode(entry.writes()));
    }
    requireAlike(last.isAfter(restore.reached()) && !last.isSealed());
    restore.reach(Watermark.unsealed(key.id(), last), writes);
  }

  private void copy(Source one, Source other, Position head)
      throws IOException, InterruptedException {
    StateDigest.Total expected;
    try (Spool spool = new Spool(cache)) {
      expected = download(other, head, spool);
    }
    try (Spool spool = new Spool(cache)) {
      requireAlike(download(one, head, spool).equals(expected));
      restore.replace(spool, Watermark.unsealed(key.id(), head), true);
    }
  }

  /** Spools a keeper's records as of the head, and returns their digest. */
  private static StateDigest.Total download(Source keeper, Position head, Spool spool)
      throws IOException, InterruptedException {
    if (!(keeper.fetch(List.of()) instanceof Copy first)) {
      throw new IOException("the keeper sent something else than was asked");
    }
    keeper.readCopy(first, run -> spool.add(Writes.decode(run)));
    Map<Blob, Write> later = new HashMap<>();
    Position last = first.position();
    for (Entry entry : keeper.entriesAfter(first, head, _ -> {})) {
      if (entry.position().isAfter(head)) {
        break;
      }
      Writes.decode(entry.writes()).forEach(write -> later.put(new Blob(write.key()), write));
      last = entry.position();
    }
    requireAlike(last.equals(head));
    StateDigest digest = new StateDigest();
    spool.forEach(
        part ->
            part.stream()
                .filter(each -> !later.containsKey(new Blob(each.key())))
                .forEach(digest::add));
    later.values().stream().filter(write -> write.value() != null).forEach(digest::add);
    spool.add(List.copyOf(later.values()));
    return digest.total();
  }

  private static void requireAlike(boolean alike) throws IOException {
    if (!alike) {
      throw new IOException("two keepers differ on the records of an earlier release");
    }
  }
}
