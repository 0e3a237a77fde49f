package org.keelrow.keeper.disk;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.watch.Watchtower;

/** One node's part of the {@link Vault}: its replica, and what has changed since a checkpoint. */
final class Shelf implements Replica.Storage, Watchtower.Holdings {
  final Fingerprint node;
  final Replica replica;
  EntryIndex index = new EntryIndex();

  private final Vault vault;
  private final long checkpointed;
  private boolean changed;
  private boolean asCopied;
  private Position headAtLastTick = Position.START;
  private Position announced = Position.START; // On the intake's thread.
  private List<Entry> published = List.of();
  private volatile TailIndex tailValues = TailIndex.EMPTY;
  private volatile boolean publishing;
  private volatile int space;

  Shelf(Vault vault, Checkpoint start, boolean blank) {
    this.vault = vault;
    this.node = start.node();
    this.space = start.space();
    this.checkpointed = start.address();
    this.asCopied = start.asCopied();
    this.replica = new Replica(start.replica(blank), this);
  }

  int space() {
    return space;
  }

  /** Whether its records came in a copy, and no entry has been committed since. */
  boolean isAsCopied() {
    return asCopied;
  }

  /** A key's values in the tail, since any may be the last that is saved. From any thread. */
  List<byte[]> tailValues(byte[] key) {
    return tailValues.values(key);
  }

  /** From any thread. */
  TailIndex tail() {
    return tailValues;
  }

  /**
   * Has the entries {@link #publish published} that have been in the tail since the last tick.
   * Nearly all are committed sooner, and so are never indexed.
   */
  void tick() {
    List<Entry> lingering =
        replica.tail().stream().filter(entry -> !entry.position().isAfter(headAtLastTick)).toList();
    headAtLastTick = replica.head();
    if (!publishing && !lingering.equals(published)) {
      publishing = true;
      published = lingering;
      vault.afterCommits(() -> publish(lingering));
    }
  }

  private void publish(List<Entry> tail) {
    tailValues = new TailIndex(tail);
    tail.forEach(this::announce);
    publishing = false;
  }

  /** Only once, though it is both published and committed, or it would be answered from twice. */
  void announce(Entry entry) {
    if (entry.position().isAfter(announced)) {
      announced = entry.position();
      vault.announce(this, entry);
    }
  }

  @Override
  public List<byte[]> values(byte[] key) {
    List<byte[]> values = new ArrayList<>(tailValues(key));
    values.replaceAll(Records::answerPart);
    if (vault.answerPart(space, key) instanceof byte[] committed) {
      values.add(committed);
    }
    return values;
  }

  @Override
  public void promise(Promise promise) {
    changed = true;
    vault.log(new Change.Promised(node, promise));
  }

  @Override
  public boolean defend(Entry entry) {
    return vault.defend(this, entry);
  }

  @Override
  public boolean hasJustRefused() {
    return vault.wasJustRefused(node);
  }

  @Override
  public void append(Entry entry, long committedSeq) {
    changed = true;
    vault.logEntry(this, new Change.Appended(node, committedSeq, entry));
  }

  @Override
  public void drop(List<Entry> entries) {
    vault.keepDropped(node, entries);
  }

  @Override
  public void commit(Entry entry) {
    changed = true;
    asCopied = false;
    vault.onCommitted(this, entry);
  }

  @Override
  public void blank(boolean blank) {
    vault.noteBlank(node, blank);
  }

  @Override
  public Membership membersIn(Entry entry) {
    return Seal.membersIn(entry);
  }

  /** Takes the records in another space as its own. The replica has already agreed. */
  void install(int newSpace, Position position) {
    changed = true;
    asCopied = position.isSealed();
    vault.log(new Change.Installed(node, newSpace, position));
    if (newSpace != space) {
      vault.drop(space);
    }
    space = newSpace;
    if (!published.isEmpty() && !published.getLast().position().isAfter(position)) {
      published = List.of();
      tailValues = TailIndex.EMPTY;
      vault.afterCommits(() -> publish(List.of())); // The old tail may still be on its way.
    }
    vault.afterCommits(() -> announced = position);
  }

  /** It has voted on nothing since it held this, so with this it is no longer blank. */
  void takeBack(Replica.Stored old, Runnable useRecords) {
    if (replica.isBlank()) {
      replica.promise(old.promise());
      Position head = old.tail().isEmpty() ? old.committed() : old.tail().getLast().position();
      if (head.isAfter(replica.head())) {
        replica.restartFrom(old.committed(), old.members());
        useRecords.run();
        old.tail().forEach(entry -> replica.replay(entry, old.committed().seq()));
      }
      replica.setBlank(false);
    }
  }

  void replay(Change change, long address) {
    if (change instanceof Change.Appended appended) {
      index.add(appended.entry(), address);
    }
    if (address >= checkpointed) {
      switch (change) {
        case Change.Promised promised -> replica.promise(promised.promise());
        case Change.Appended appended -> replica.replay(appended.entry(), appended.committed());
        case Change.Committed committed -> replica.replayCommit(committed.position());
        case Change.Installed installed -> {
          Seal seal = vault.seal(installed.space());
          replica.restartFrom(
              installed.position(), seal == null ? Membership.NONE : seal.members());
          install(installed.space(), installed.position());
        }
      }
    }
  }

  /** The replica as it is now, unless the last checkpoint still describes it. */
  @Nullable Checkpoint takeCheckpoint(long logEnd) {
    Checkpoint checkpoint =
        changed ? new Checkpoint(node, logEnd, space, replica.stored(), asCopied) : null;
    changed = false;
    return checkpoint;
  }
}
