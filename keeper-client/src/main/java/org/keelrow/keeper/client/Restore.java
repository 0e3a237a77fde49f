package org.keelrow.keeper.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;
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

  private final Identity node;
  private final Cache cache;
  private final RecordCipher cipher;
  private final Proofs proofs;
  private Watermark at;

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
    } else if (!at.node().equals(node.fingerprint())) {
      LOG.warn(
          "This disk was written under identity {}, so it begins a new log", at.node().brief());
      sealAs(reached(), reached().epoch());
    }
  }

  /** Where the log in the cache ends. */
  public Position reached() {
    return at.position();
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
   * @throws IllegalStateException if that log is later but was begun without the cache's records
   */
  public void from(Source keeper, Position claim) throws IOException, InterruptedException {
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
    StateDigest digest = new StateDigest();
    cache.scan(
        new byte[0],
        new byte[0],
        (key, value) -> {
          digest.add(cipher.seal(new Write(key, value)));
          return true;
        });
    reach(new Watermark(node.fingerprint(), position, origin, digest), List.of());
  }

  Watermark watermark() {
    return at;
  }

  void reach(Watermark next, List<Write> writes) {
    cache.apply(writes, next.encode());
    at = next;
  }

  void replace(Spool copy, Watermark next) throws IOException {
    copy.replaceCache(next);
    at = next;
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
        LOG.error("This node's disk is not as it was saved, so a full copy will replace it");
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
    if (reached().equals(Position.START)) {
      try {
        StateDigest digest = proofs.readCopy(keeper, first, part -> cache.apply(open(part), null));
        reach(at.movedTo(first.position(), origin, digest), List.of());
      } catch (IOException | Malformed e) {
        cache.clear();
        throw e;
      }
      return;
    }
    LOG.info("This node's disk is too old, so all records are copied from a keeper");
    try (Spool spool = new Spool(cache)) {
      StateDigest digest = proofs.readCopy(keeper, first, part -> spool.add(open(part)));
      Position beyondOurs = new Position(reached().epoch(), reached().seq() + 1);
      List<Entry> entries = keeper.entriesAfter(first, beyondOurs);
      for (Entry entry : entries) {
        origin = sealOf(entry).origin();
      }
      requireSameLog(origin);
      replace(spool, at.movedTo(first.position(), origin, digest));
      if (!entries.isEmpty() && !apply(entries)) {
        throw new IOException("the copy changed on this node's disk");
      }
    }
  }

  private void requireSameLog(long origin) {
    boolean holdsRecords = !reached().isSealed() || at.digest().bytes() > 0;
    if (holdsRecords && origin != at.origin()) {
      throw new IllegalStateException(
          "a keeper holds a later log of this node, begun on an empty disk without this disk's"
              + " records. Nothing was changed. To keep this disk's, empty all three keepers; to"
              + " keep the keepers', move this node's data away");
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
