package org.keelrow.keeper.client;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches what a keeper's replica lacks from a peer that is ahead, or takes a copy from its node.
 * It keeps only what the node is proven to have written. It blocks, so it needs a thread of its
 * own.
 */
public final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  /** Where the keeper holds one log. */
  public interface Disk {
    /** Runs a task on the thread that owns the replica, and waits for its result. */
    <T> T call(Function<Replica, T> task);

    /** Within a call: the seal of the committed records, if they have one. */
    @Nullable Seal seal();

    /** Within a call: the last committed position that is known to be saved. A copy may not be. */
    Position saved();

    /** Within a call. */
    boolean hasRoomFor(List<Entry> entries);

    /** Keeps the records for the operator, since a copy that lacks some will replace them. */
    void keepRecordsAside() throws IOException;

    /** Throws if there is no room for the size that the node has signed. */
    Incoming beginCopy(long bytes) throws IOException;
  }

  /** A full copy on its way in. Closing drops it, unless it was installed. */
  public interface Incoming extends AutoCloseable {
    void add(byte[] run) throws InterruptedException;

    /** Puts it on disk. */
    void finish();

    /** Within a call: takes on the defence of its accounts and the entries', if it can. */
    default boolean defend(List<Entry> after) {
      return true;
    }

    /** Within a call: makes these the log's records. The replica has agreed. */
    void install(Position at, Membership members);

    @Override
    void close();
  }

  /** The other log lacks saves that this keeper holds, so only an operator can choose. */
  public static final class Forked extends IOException {
    private static final long serialVersionUID = 1;

    Forked(String message) {
      super(message);
    }
  }

  private final Disk disk;
  private final Proofs proofs;
  private final Source peer;

  public CatchUp(Disk disk, Proofs proofs, Source peer) {
    this.disk = disk;
    Proofs known = proofs.knowing(disk.call(replica -> replica.promise()));
    // A blank keeper has no later state that would outrank a forged one.
    this.proofs = disk.call(Replica::isBlank) ? known.withoutReplacedKey() : known;
    this.peer = peer;
  }

  public void run() throws IOException, InterruptedException {
    if (disk.call(Replica::condition) == Replica.Condition.DAMAGED) {
      mend();
      return;
    }
    boolean hasCopied = false;
    List<Position> after = disk.call(replica -> replica.fetchAfter(null));
    while (after != null) {
      switch (peer.fetch(after)) {
        case Entries claimed -> after = take(claimed, after).orElse(null);
        case Copy first -> {
          Source.requireFirstCopy(hasCopied);
          hasCopied = copy(first) || goBackTo(first, disk.call(Replica::head).next());
          after = hasCopied ? disk.call(replica -> replica.fetchAfter(null)) : null;
        }
        default -> throw new IOException("the keeper sent something else than was asked");
      }
    }
  }

  /** Returns whether the copy has replaced the replica's records. */
  public boolean copy(Copy first) throws IOException, InterruptedException {
    if (!disk.call(replica -> replica.wantsCopy(first.position(), List.of()))) {
      return false;
    }
    requireSameOrigin(proofs.sealOf(first));
    return download(first, List.of());
  }

  /**
   * Takes an earlier copy and the entries up to a goal, since our records are damaged or were never
   * saved.
   */
  private boolean goBackTo(Copy offered, Position goal) throws IOException, InterruptedException {
    if (!goal.isSealed()) {
      return false;
    }
    List<Entry> after = peer.entriesAfter(offered, goal, this::requireSigned);
    if (after.isEmpty() || !disk.call(replica -> replica.wantsCopy(offered.position(), after))) {
      return false;
    }
    requireSameOrigin(proofs.sealOf(after.getLast()));
    return peer.fetch(List.of()) instanceof Copy first
        && first.position().equals(offered.position())
        && download(first, after);
  }

  private void requireSigned(List<Entry> entries) throws IOException {
    if (entries.stream().anyMatch(entry -> proofs.sealOf(entry) == null)) {
      throw new IOException("the keeper sent entries that are not the node's");
    }
  }

  /** A peer that is asked for a copy makes a fresh one, so a later try may do. */
  private void mend() throws IOException, InterruptedException {
    if (!(peer.fetch(List.of()) instanceof Copy first
        && (copy(first) || (isFresh(first) && goBackTo(first, disk.call(Replica::head)))))) {
      throw new IOException("its copy is older than the damaged records here");
    }
  }

  private boolean isFresh(Copy copy) throws IOException, InterruptedException {
    return peer.fetch(List.of(copy.position())) instanceof Entries next
        && next.committed() == copy.position().seq();
  }

  private boolean download(Copy first, List<Entry> after) throws IOException, InterruptedException {
    Position at = first.position();
    Seal seal = proofs.sealOf(first);
    Membership members = seal == null ? Membership.NONE : seal.members();
    boolean holdsRecords = holdsRecords();
    Lineage ofSaved = new Lineage(holdsRecords ? disk.call(_ -> disk.saved()) : Position.START);
    Lineage ofHeld = new Lineage(holdsRecords ? disk.call(Replica::committed) : Position.START);
    Lineage ofTail = new Lineage(disk.call(Replica::head));
    ofSaved.see(at);
    after.forEach(ofSaved::see);
    after.forEach(ofHeld::see);
    requireNoFork(ofSaved);
    try (Incoming copy = disk.beginCopy(seal == null ? 0 : seal.state().bytes())) {
      LOG.info("Copying all records of node {}", proofs.log().brief());
      proofs.readCopy(
          peer,
          first,
          records -> {
            ofSaved.see(records);
            ofHeld.see(records);
            ofTail.see(records);
            requireNoFork(ofSaved);
            copy.add(Writes.encode(records));
          });
      copy.finish();
      if (!disk.call(_ -> copy.defend(after))) {
        throw new IOException("it has more parties than it may have at this keeper");
      }
      if (ofHeld.isForked()) {
        disk.keepRecordsAside();
      }
      return disk.call(
          replica -> {
            if (ofTail.isForked()) {
              replica.keepTail();
            }
            Position saved = disk.saved();
            boolean installed =
                replica.install(at, members, after, () -> copy.install(at, members));
            replica.replayCommit(saved); // An earlier copy must not make it forget what is saved.
            return installed;
          });
    }
  }

  /**
   * Returns what to ask for next, if anything. Only a later seal shows that an entry is saved, so a
   * keeper that has no room for more needs a full copy.
   */
  private Optional<List<Position>> take(Entries claimed, List<Position> asked) throws IOException {
    if (claimed.entries().isEmpty()) {
      return Optional.empty();
    }
    Position from = claimed.entries().getFirst().previous();
    Position last = Source.endOf(from, claimed.entries());
    Entries fetched = proofs.proven(claimed);
    if (fetched.entries().isEmpty() || !asked.contains(from)) {
      throw new IOException("the keeper sent entries that are not the node's next ones");
    }
    return disk.call(
        replica -> {
          boolean isHeld = replica.holds(last);
          if (!isHeld
              && !(replica.hasRoomFor(fetched.entries()) && disk.hasRoomFor(fetched.entries()))) {
            return Optional.of(List.of());
          }
          boolean isFedByNode = isHeld && last.epoch() == fetched.head().epoch();
          return replica.onEntries(fetched) && !isFedByNode
              ? Optional.of(replica.fetchAfter(last))
              : Optional.empty();
        });
  }

  /** A node that once ran on empty or old disks has two logs, and only its operator can choose. */
  private void requireSameOrigin(@Nullable Seal theirs) throws IOException {
    if (theirs != null
        && holdsRecords()
        && theirs.origin() != ourSeal().map(Seal::origin).orElse(0L)) {
      throw new Forked(
          "that log was begun without the records that this keeper holds, so they are kept. To"
              + " give them up, move this keeper's data away");
    }
  }

  private static void requireNoFork(Lineage ofSaved) throws IOException {
    if (ofSaved.isForked()) {
      throw new Forked(
          "that log lacks saves that this keeper holds, as when the node has run on keepers with"
              + " old disks, so they are kept. To go on from them, move away the data that holds"
              + " that log. To give them up, move this keeper's data away");
    }
  }

  private boolean holdsRecords() {
    return ourSeal()
        .map(ours -> ours.state().records() > 0)
        .orElseGet(() -> Unsealed.isLog(disk.call(Replica::committed)));
  }

  private Optional<Seal> ourSeal() {
    return disk.call(_ -> Optional.ofNullable(disk.seal()));
  }
}
