package org.keelrow.keeper.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a cache forward from keepers that may lie. Whatever they send, the cache only ever moves
 * to a later state that this node wrote, and to all of it.
 */
public final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);
  private static final int ENTRIES_A_PART = 16;
  private static final int WRITES_A_PART = 64;
  private static final String FORGED = "an entry is not one that this node wrote";
  private static final String OTHER_DIGEST = "its entries do not lead to the digest that they name";
  private static final String CHOICE =
      "To go on from the keepers' records, move this node's data away. To go on from this disk's,"
          + " move the data of all its keepers away, and run keelrow recover. Keep what you move";

  /** Hears of each change to the cache's records, on the thread that makes it. */
  public interface Observer {
    /** It must run the second argument, which gives the cache these writes. */
    default void onWrites(List<Write> writes, Runnable apply) {
      apply.run();
    }

    /** All records are about to be replaced. */
    default void onReplaced() {}
  }

  private final LogKey key;
  private final Cache cache;
  private Watermark at;

  /** Where the records passed a comparison, after entries from there had led to another digest. */
  private @Nullable Position atOdds;

  private Observer observer = new Observer() {};

  /**
   * @throws StartRefused if the cache is of another log
   */
  public Restore(LogKey key, Cache cache) {
    this.key = key;
    this.cache = cache;
    try {
      Spool.resume(cache);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + cache.spareFile(), e);
    }
    at = Watermark.decode(key.id(), cache.watermark());
    if (key.firstEpoch() < Position.FIRST_REKEYED_EPOCH
        && (at.position().isRekeyed() || cache.lastEpoch() >= Position.FIRST_REKEYED_EPOCH)) {
      throw new StartRefused(
          "this node has run under a later identity.pem and party.keys than it has now. Nothing was"
              + " changed. Restore those files");
    }
    if (reached().equals(Position.START)) {
      cache.clear(); // It may hold part of a copy that was never proven.
    } else if (at.position().isSealed()) {
      checkCache();
    }
  }

  /** Where the log in the cache ends. */
  public Position reached() {
    return at.position();
  }

  /** Whether the cache is sound, and the log goes on from it under a wrong digest. */
  boolean isAtOdds() {
    return reached().equals(atOdds);
  }

  /**
   * Reads a sealed log up to where its keeper says that it ends. After a failure the cache is still
   * whole, and another keeper can go on.
   *
   * @throws StartRefused if that log is later but was begun without the cache's records
   */
  public void from(Source keeper, Position claim) throws IOException, InterruptedException {
    from(keeper, claim, () -> true);
  }

  /**
   * @param mayCopy is asked all through a full copy that is to replace the cache's records
   */
  void from(Source keeper, Position claim, BooleanSupplier mayCopy)
      throws IOException, InterruptedException {
    boolean needsCopy = !reached().isSealed();
    boolean hasCopied = false;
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
            Source.requireFirstCopy(hasCopied);
            copy(keeper, first, mayCopy);
            hasCopied = true;
            needsCopy = false;
          }
          default -> throw new IOException("the keeper sent something else than was asked");
        }
      }
    } catch (Malformed e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  public void observe(Observer next) {
    observer = next;
  }

  /** Applies the next entries, which are known to be saved. */
  void follow(List<Entry> saved) throws IOException {
    try {
      if (!apply(saved, true)) {
        throw new IOException(OTHER_DIGEST);
      }
    } catch (Malformed e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  Watermark watermark() {
    return at;
  }

  void reach(Watermark next, List<Write> writes) {
    observer.onWrites(writes, () -> cache.apply(writes, next.encode()));
    at = next;
  }

  /**
   * Moves the cache to the log's second key. That is like an epoch's first entry which rewrites
   * every record, so keepers can take it only as a full copy.
   */
  void reseal(Junction junction, boolean afterALoss) {
    LOG.info("Sealing this node's records under its second key, which is done once");
    List<Write> writes = List.of(junction.write(afterALoss));
    Sealer sealer = new Sealer(key, cache);
    StateDigest digest = sealer.digestOfStore().add(sealer.seal(writes).change());
    Position next = new Position(junction.epoch(), junction.from().seq() + 1);
    reach(new Watermark(key.id(), next, at.origin(), digest, at.members(), false), writes);
  }

  /** Sets the cache's records aside, unless the copy is known to have all that they were. */
  void replace(Cache.Staged copy, Watermark next, boolean continues) throws IOException {
    observer.onReplaced();
    copy.replaceCache(
        next.encode(),
        () -> {
          if (!continues) {
            cache.setAside(null);
          }
        });
    at = next;
  }

  /** A database can lose whole tables and keep a later watermark, and no checksum shows that. */
  private void checkCache() {
    if (!at.log().equals(key.id())) {
      throw new StartRefused(
          "this disk holds the log "
              + at.log().brief()
              + ", and this node's key is that of "
              + key.id().brief()
              + ", so it may be another node's disk. Nothing was changed. Restore the right keys or"
              + " disk. To go on from the keepers' records, move this node's data away, and keep it");
    }
    if (!cache.passes(this::matches)) {
      setAsideDamaged();
    }
  }

  /** On any thread. */
  private boolean matches(Store records, byte[] watermark) {
    Watermark then = Watermark.decode(key.id(), watermark);
    return new Sealer(key.at(then.position().epoch()), records)
        .digestOfStore()
        .total()
        .equals(then.digest().total());
  }

  /** Either these records are wrong or those of the entry's writer, and these may be the last. */
  private void onOtherDigest() {
    if (isAtOdds()) {
      return;
    }
    if (matches(cache, at.encode())) {
      atOdds = reached();
      LOG.error(
          "This disk is sound, but the log goes on from {} under a wrong digest, so another copy has"
              + " served from damaged records. This disk is kept as it is. Keep a copy of it, and"
              + " see 'A log under a wrong digest' in the runbook",
          atOdds);
    } else {
      setAsideDamaged();
    }
  }

  /** The note then remembers how far those records were saved. */
  private void setAsideDamaged() {
    LOG.error("This node's disk is not as it was saved, so a full copy will replace it");
    LastSave note = LastSave.decode(key.id(), cache.lastSave());
    if (at.savedOr(note).isAfter(note.position())) {
      cache.noteLastSave(LastSave.running(key.id(), at.position()).encode());
    }
    observer.onReplaced();
    cache.setAside("its records are not those that it saved");
    at = Watermark.unsealed(key.id(), Position.START);
  }

  private boolean apply(List<Entry> unproven) throws IOException {
    return apply(unproven, false);
  }

  /** Returns false if they do not lead to their digest, so that only a full copy can help. */
  private boolean apply(List<Entry> entries, boolean areSaved) throws IOException {
    if (entries.isEmpty()) {
      return true;
    }
    var _ = Source.endOf(reached(), entries);
    Seal seal = sealOf(entries.getLast());
    requireSigned(entries.subList(0, entries.size() - 1));
    LogKey under = key.at(entries.getFirst().epoch());
    // Most records are written several times in a row, and only the last value matters.
    Map<Blob, Write> latest = new LinkedHashMap<>();
    entries.forEach(
        entry ->
            Writes.decode(entry.writes())
                .forEach(write -> latest.put(new Blob(write.key()), write)));
    List<Write> writes =
        inParts(List.copyOf(latest.values()), WRITES_A_PART)
            .flatMap(part -> open(under, part).stream())
            .toList();
    StateDigest digest =
        inParts(writes, WRITES_A_PART)
            .map(part -> new Sealer(under, cache).seal(part).change())
            .collect(StateDigest::new, StateDigest::add, StateDigest::add)
            .add(at.digest());
    if (!digest.total().equals(seal.state())) {
      onOtherDigest();
      return false;
    }
    Watermark next = watermarkOf(seal, digest);
    reach(areSaved ? next.asSaved() : next, writes);
    return true;
  }

  private void requireSigned(List<Entry> entries) throws IOException {
    if (inParts(entries, ENTRIES_A_PART)
        .anyMatch(part -> part.stream().anyMatch(entry -> key.proofs().sealOf(entry) == null))) {
      throw new IOException(FORGED);
    }
  }

  private static void requireUseful(BooleanSupplier mayCopy) throws IOException {
    if (!mayCopy.getAsBoolean()) {
      throw new IOException("it offers only a full copy, and other keepers may do without one");
    }
  }

  /** A standby that has fallen behind must read several times as fast as its node writes. */
  private static <T> Stream<List<T>> inParts(List<T> all, int size) {
    return all.stream().gather(Gatherers.windowFixed(size)).toList().parallelStream();
  }

  private void copy(Source keeper, Copy first, BooleanSupplier mayCopy)
      throws IOException, InterruptedException {
    Seal seal = key.proofs().sealOf(first);
    LogKey under = key.at(first.position().epoch());
    if (reached().equals(Position.START)) {
      try {
        reach(
            watermarkOf(
                seal,
                key.proofs().readCopy(keeper, first, part -> cache.apply(open(under, part), null))),
            List.of());
      } catch (IOException | InterruptedException | Malformed e) {
        cache.clear();
        throw e;
      }
      if (seal == null) { // Or a liar could offer an empty copy for ever.
        var _ = apply(keeper.entriesAfter(first, Position.START.next(), _ -> {}));
      }
      return;
    }
    requireUseful(mayCopy);
    LOG.info("A keeper cannot go on from this node's disk, so all records are copied from it");
    try (Cache.Staged staged = cache.stage()) {
      Lineage lineage = new Lineage(reached());
      StateDigest digest =
          key.proofs()
              .readCopy(
                  keeper,
                  first,
                  part -> {
                    requireUseful(mayCopy);
                    lineage.see(part);
                    staged.add(open(under, part));
                  });
      Watermark copied = watermarkOf(seal, digest);
      List<Entry> entries =
          keeper.entriesAfter(
              first,
              reached().next(),
              next -> {
                requireUseful(mayCopy);
                requireSigned(next);
              });
      long origin = entries.isEmpty() ? copied.origin() : sealOf(entries.getLast()).origin();
      boolean sealed = reached().isSealed();
      if (sealed) {
        trace(lineage, keeper, first, entries);
      }
      // What was only read under a replaced key may be a thief's, and must not stop the start.
      if (at.saved() || reached().isRekeyed() || !first.position().isRekeyed()) {
        requireSameLog(origin, sealed && lineage.isForked());
      }
      replace(staged, copied, sealed && lineage.continues() && !isAtOdds());
      if (!entries.isEmpty() && !apply(entries)) {
        throw new IOException(OTHER_DIGEST);
      }
    }
  }

  private void trace(Lineage lineage, Source keeper, Copy first, List<Entry> after)
      throws IOException, InterruptedException {
    lineage.see(first.position());
    after.forEach(lineage::see);
    if (!lineage.isForked()
        && !lineage.continues()
        && keeper.fetch(List.of(Position.anyAt(reached().seq() - 1))) instanceof Entries retained
        && !retained.entries().isEmpty()) {
      var _ = sealOf(retained.entries().getFirst());
      lineage.see(retained.entries().getFirst());
    }
  }

  private void requireSameLog(long origin, boolean forked) {
    if (reached().isSealed() && at.digest().bytes() == 0) {
      return;
    }
    if (origin != at.origin()) {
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

  /** Only an empty log has no seal. */
  private Watermark watermarkOf(@Nullable Seal seal, StateDigest digest) {
    return seal == null
        ? Watermark.unsealed(key.id(), Position.START)
        : new Watermark(key.id(), seal.position(), seal.origin(), digest, seal.members(), false);
  }

  private Seal sealOf(Entry entry) throws IOException {
    Seal seal = key.proofs().sealOf(entry);
    if (seal == null) {
      throw new IOException(FORGED);
    }
    return seal;
  }

  private static List<Write> open(LogKey under, List<Write> sealed) {
    return sealed.stream()
        .filter(write -> !Seal.isKey(write.key()))
        .map(under.cipher()::open)
        .toList();
  }
}
