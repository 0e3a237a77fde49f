package org.keelrow.keeper.disk;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;

/** One node's part of the {@link Vault}: its replica, and what has changed since a checkpoint. */
final class Shelf implements Replica.Storage {
  final Fingerprint node;
  final Replica replica;
  final EntryIndex index = new EntryIndex();

  private final Vault vault;
  private final long checkpointed;
  private boolean changed;
  private boolean asCopied;
  private List<Entry> shared = List.of();
  private volatile Map<Blob, byte[]> sharedValues = Map.of();
  private volatile int space;

  Shelf(Vault vault, long incarnation, Checkpoint start) {
    this.vault = vault;
    this.node = start.node();
    this.space = start.space();
    this.checkpointed = start.address();
    this.asCopied = start.asCopied();
    this.replica = new Replica(incarnation, start.replica(), this);
  }

  int space() {
    return space;
  }

  /** Whether its records came in a copy, and no entry has been committed since. */
  boolean isAsCopied() {
    return asCopied;
  }

  /** A key's value in the part of the tail that is {@link Replica#shown}. From any thread. */
  byte @Nullable [] sharedValue(byte[] key) {
    return sharedValues.isEmpty() ? null : sharedValues.get(new Blob(key));
  }

  /** Brings {@link #sharedValue} up to date, and says whether any of the tail is shared. */
  boolean publishShared() {
    List<Entry> now = replica.shown();
    if (!now.equals(shared)) {
      Map<Blob, byte[]> values = new HashMap<>();
      for (Entry entry : now) {
        for (Writes each = new Writes(entry.writes()); each.next(); ) {
          byte[] value = each.value();
          if (value != null) {
            values.put(new Blob(each.key()), value);
          }
        }
      }
      shared = now;
      sharedValues = values;
      now.forEach(entry -> vault.announce(this, entry));
    }
    return !now.isEmpty();
  }

  @Override
  public void promise(Promise promise) {
    changed = true;
    vault.log(new Change.Promised(node, promise));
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
  public void share() {
    vault.onShared(this);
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
          replica.restartFrom(installed.position());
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
