package org.keelrow.keeper.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.keeper.seal.Notary;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.RecordCipher;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a cache forward from keepers that may lie. Whatever they send, the cache only ever moves
 * to a later state that this node wrote, and to all of it.
 */
public final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);

  private static final String CHOICE =
      "To go on from the keepers' records, move this node's data away. To go on from this disk's,"
          + " move the data of all three keepers away. Keep what you move";
  private static final String DAMAGE = "its records are not those that it saved";

  private final Identity node;
  private final Cache cache;
  private final RecordCipher cipher;
  private final Proofs proofs;
  private Watermark at;

  /** Whether the cache was written under another identity, and nothing of this one is in it yet. */
  private boolean foreign;

  /** Whether the cache differs from its watermark. It then stays until a copy is proven. */
  private boolean damaged;

  public Restore(Identity node, Cache cache) {
    this.node = node;
    this.cache = cache;
    this.cipher = new RecordCipher(node);
    this.proofs = new Proofs(node.fingerprint(), new Notary(node).promise(0), false);
    try {
      Spool.resume(cache);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + cache.spareFile(), e);
    }
    byte[] stored = cache.watermark();
    at =
        stored == null
            ? Watermark.unsealed(node.fingerprint(), Position.START)
            : Watermark.decode(node.fingerprint(), stored);
    if (stored == null) {
      cache.clear(); // It may hold part of a copy that was never proven.
    } else if (at.position().isSealed()) {
      checkCache();
    }
  }

  /** Where the log in the cache ends. A damaged cache is worth no more than an empty one. */
  public Position reached() {
    return damaged ? Position.START : at.position();
  }

  public StateDigest digest() {
    return at.digest().copy();
  }

  /** The log's origin; an empty log takes the epoch that begins it. */
  public long originOr(long epoch) {
    return reached().equals(Position.START) ? epoch : at.origin();
  }

  /**
   * Reads a sealed log up to where its keeper says that it ends. After a failure the cache is still
   * whole, and another keeper can go on.
   *
   * @throws StartRefused if that log is later but was begun without the cache's records
   */
  public void from(Source keeper, Position claim) throws IOException, InterruptedException {
    if (damaged && at.saved() && at.position().isAfter(claim)) {
      throw new IOException(lessThanDamaged());
    }
    boolean needsCopy = !reached().isSealed();
    try {
      while (claim.isAfter(reached())) {
        switch (keeper.fetch(needsCopy ? List.of() : List.of(reached()))) {
          case Entries next -> {
            if (needsCopy || next.entries().isEmpty()) {
              throw new IOException("the keeper does not have what it said");
            }
            needsCopy = !apply(next.entries());
          }
          case Copy first -> {
            copy(keeper, first);
            needsCopy = false;
          }
          default -> throw new IOException("the keeper sent something else than was asked");
        }
      }
    } catch (Malformed e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Makes the cache's records, as they are, a state of this identity's log. */
  void sealAs(Position position, long origin) {
    reach(at.movedTo(position, origin, new Sealer(node, cache).digestOfStore()), List.of());
  }

  /**
   * Throws {@link StartRefused} unless the log may go on from the cache.
   *
   * @param claims where the keepers' logs end
   */
  void requireAdoptable(List<Position> claims) {
    if (damaged) {
      throw new StartRefused(lessThanDamaged());
    }
    if (reached().equals(Position.START) && cache.hasDamagedRecords()) {
      throw new StartRefused(
          "this node has set damaged records aside, and its keepers have none, so it begins no empty"
              + " log. Put back the files in data/damaged, here or at the keepers, or restore a"
              + " backup. To begin with nothing, move data/damaged away");
    }
    if (reached().equals(Position.START) && Files.exists(Spool.givenUp(cache))) {
      throw new StartRefused(
          "this node's keepers have no records, so it begins no empty log. Restore their disks, or"
              + " to begin with nothing, move away "
              + Spool.givenUp(cache));
    }
    if (LastSave.read(cache, node.fingerprint()).isAfter(reached())) {
      throw new StartRefused(
          "this node has confirmed saves that neither its disk nor any of its keepers holds."
              + " Nothing was changed. Restore the keepers' disks. To go on without those saves, and"
              + " risk signing from old versions, delete this node's data/last-save");
    }
    if (foreign
        && claims.stream()
                .filter(end -> !end.equals(Position.START) && reached().isAfter(end))
                .filter(end -> !isRefillFromThisDisk(end))
                .count()
            > 1) {
      throw new StartRefused(
          "this disk was written under another identity and is ahead of keepers that have records,"
              + " so it may be another node's. Nothing was changed. "
              + CHOICE);
    }
  }

  /**
   * Whether a keeper's log ends where this disk's once stood, or with the first entry of a start
   * from there. A start under a new identity that was cut short leaves that.
   */
  private boolean isRefillFromThisDisk(Position end) {
    boolean[] found = {false};
    cache.scan(
        Junction.prefix(),
        Junction.prefix(),
        (key, _) -> {
          Junction own = Junction.of(key);
          found[0] =
              own != null
                  && (own.follows(end) || (own.passesBy(end) && end.seq() == own.from().seq() + 1));
          return !found[0];
        });
    return found[0];
  }

  Watermark watermark() {
    return at;
  }

  void reach(Watermark next, List<Write> writes) {
    cache.apply(writes, next.encode());
    at = next;
    foreign = false;
  }

  /** Sets the cache's records aside, unless the copy is known to have all that they were. */
  void replace(Spool copy, Watermark next, boolean continues) throws IOException {
    if (damaged && !next.position().isSealed()) {
      throw new IOException(lessThanDamaged());
    }
    copy.replaceCache(
        next,
        () -> {
          if (damaged || (!continues && !reached().equals(Position.START))) {
            cache.setAside(damaged ? DAMAGE : null);
          }
        });
    at = next;
    foreign = false;
    damaged = false;
  }

  /**
   * A database can lose whole tables and keep a later watermark, and no checksum shows that. The
   * digest of another identity was made with other keys, so only its sizes can be compared.
   */
  private void checkCache() {
    StateDigest found = new Sealer(node, cache).digestOfStore();
    StateDigest.Total is = found.total();
    StateDigest.Total was = at.digest().total();
    foreign = !at.node().equals(node.fingerprint());
    if (foreign) {
      LOG.warn("This disk was written under identity {}, so it is sealed anew", at.node().brief());
    }
    if (foreign ? is.records() != was.records() || is.bytes() != was.bytes() : !is.equals(was)) {
      onDamage();
    }
    at =
        new Watermark(
            node.fingerprint(),
            at.position(),
            at.origin(),
            damaged ? at.digest() : found,
            at.saved());
  }

  private void onDamage() {
    LOG.error("This node's disk is not as it was saved, so a full copy will replace it");
    damaged = true;
  }

  private static String lessThanDamaged() {
    return "this node's disk is damaged, and its keepers have less than it had. Nothing was changed."
        + " Restore the keepers' disks, or move this node's data away to go on from what they have";
  }

  /** Returns false, and changes nothing, if the cache is not what its watermark says. */
  private boolean apply(List<Entry> entries) throws IOException {
    Sealer sealer = new Sealer(node, cache);
    Watermark next = at.movedTo(reached(), at.origin(), digest());
    List<Write> writes = new ArrayList<>();
    for (Entry entry : entries) {
      Source.requireNext(next.position(), entry);
      Seal seal = sealOf(entry);
      List<Write> opened = open(Writes.decode(entry.writes()));
      next.digest().add(sealer.seal(opened).change());
      if (!next.digest().total().equals(seal.state())) {
        onDamage();
        return false;
      }
      writes.addAll(opened);
      next = at.movedTo(entry.position(), seal.origin(), next.digest());
    }
    reach(next, writes);
    return true;
  }

  private void copy(Source keeper, Copy first) throws IOException, InterruptedException {
    Seal seal = proofs.sealOf(first);
    long origin = seal == null ? 0 : seal.origin();
    if (at.position().equals(Position.START)) {
      try {
        StateDigest digest = proofs.readCopy(keeper, first, part -> cache.apply(open(part), null));
        reach(at.movedTo(first.position(), origin, digest), List.of());
      } catch (IOException | Malformed e) {
        cache.clear();
        throw e;
      }
      return;
    }
    LOG.info("A keeper cannot go on from this node's disk, so all records are copied from it");
    try (Spool spool = new Spool(cache)) {
      Lineage lineage = new Lineage(at.position());
      StateDigest digest =
          proofs.readCopy(
              keeper,
              first,
              part -> {
                lineage.see(part);
                spool.add(open(part));
              });
      List<Entry> entries = keeper.entriesAfter(first, leastToReplace());
      for (Entry entry : entries) {
        origin = sealOf(entry).origin();
      }
      boolean sealed = at.position().isSealed();
      if (sealed) {
        trace(lineage, keeper, first, entries);
      }
      requireSameLog(origin, sealed && lineage.isForked());
      replace(spool, at.movedTo(first.position(), origin, digest), sealed && lineage.continues());
      if (!entries.isEmpty() && !apply(entries)) {
        throw new IOException("the copy changed on this node's disk");
      }
    }
  }

  /** How far a keeper's log must reach to take the place of the cache's. */
  private Position leastToReplace() {
    Position ours = at.position();
    if (damaged) {
      return at.saved() ? ours : Position.START;
    }
    return new Position(ours.epoch(), ours.seq() + 1);
  }

  private void trace(Lineage lineage, Source keeper, Copy first, List<Entry> after)
      throws IOException, InterruptedException {
    lineage.see(first.position());
    after.forEach(lineage::see);
    if (!lineage.isForked()
        && !lineage.continues()
        && keeper.fetch(List.of(Position.anyAt(at.position().seq() - 1)))
            instanceof Entries retained
        && !retained.entries().isEmpty()) {
      var _ = sealOf(retained.entries().getFirst());
      lineage.see(retained.entries().getFirst());
    }
  }

  private void requireSameLog(long origin, boolean forked) {
    if (at.position().isSealed() && at.digest().bytes() == 0) {
      return;
    }
    // At a change of identity, release 0.5 made the disk's last epoch the origin.
    if (origin != at.origin() && !(foreign && origin == at.position().epoch())) {
      throw new StartRefused(
          "a keeper holds a later log of this node, begun on an empty disk or from other records"
              + " than this disk's. Nothing was changed. "
              + CHOICE);
    }
    if (forked && at.saved()) {
      throw new StartRefused(
          "a keeper holds a later log of this node that lacks this disk's last saves, as when the"
              + " node has run on keepers with old disks. Nothing was changed. "
              + CHOICE);
    }
  }

  private Seal sealOf(Entry entry) throws IOException {
    Seal seal = proofs.sealOf(entry);
    if (seal == null) {
      throw new IOException("an entry is not one that this node wrote");
    }
    return seal;
  }

  private List<Write> open(List<Write> sealed) {
    return sealed.stream().filter(write -> !Seal.isKey(write.key())).map(cipher::open).toList();
  }
}
