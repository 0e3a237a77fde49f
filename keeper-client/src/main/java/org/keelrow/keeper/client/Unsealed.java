package org.keelrow.keeper.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over a log that release 0.4 or an earlier one wrote. Nothing in it is signed, so only what
 * two keepers send alike is believed, and only if the node's disk or its operator says that there
 * is such a log. It cannot be used to go back: every sealed position is after every unsealed one.
 */
record Unsealed(Identity node, Cache cache, Restore restore) {
  private static final Logger LOG = LoggerFactory.getLogger(Unsealed.class);

  /** An unsealed epoch is a time in milliseconds and this many random bits. */
  private static final int RANDOM_BITS = 20;

  /** Reads up to where both keepers say that the log ends. */
  void from(Source one, Source other, Position head) throws IOException, InterruptedException {
    if (!isInCache() && !cache.acceptsUnsealed()) {
      throw new IOException(
          "it offers unsigned records of release 0.4, and this disk has none. Only if this node last"
              + " ran 0.4, create the file data/accept-unsealed");
    }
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

  /** Whether the cache holds a log that has yet to be sealed. */
  boolean isInCache() {
    return !restore.reached().isSealed() && !restore.reached().equals(Position.START);
  }

  /**
   * Makes the cache's records the first state of a sealed log, which no keeper holds yet.
   *
   * @param claims where the keepers' logs end
   */
  void seal(List<Position> claims) {
    if (claims.stream().allMatch(restore.reached()::isAfter)
        && claims.stream().filter(claim -> !claim.equals(Position.START)).count() > 1) {
      throw new StartRefused(
          "this disk is of an earlier release and is ahead of its keepers, so it may be another"
              + " node's. Nothing was changed. If it is this node's, empty all three keepers");
    }
    LOG.info("Sealing the records of an earlier release, which is done once");
    Position old = restore.reached();
    long epoch = Position.FIRST_SEALED_EPOCH + (old.epoch() >> RANDOM_BITS);
    restore.sealAs(new Position(epoch, old.seq()), 0);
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
    restore.reach(Watermark.unsealed(node.fingerprint(), last), writes);
  }

  private void copy(Source one, Source other, Position head)
      throws IOException, InterruptedException {
    StateDigest.Total expected;
    try (Spool spool = new Spool(cache)) {
      expected = download(other, head, spool);
    }
    try (Spool spool = new Spool(cache)) {
      requireAlike(download(one, head, spool).equals(expected));
      restore.replace(spool, Watermark.unsealed(node.fingerprint(), head), true);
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
    for (Entry entry : keeper.entriesAfter(first, head)) {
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
