package org.keelrow.keeper.disk;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Fingerprint;

/** One node's part of the {@link Vault}: its replica, and what has changed since a checkpoint. */
final class Shelf implements Replica.Storage {
  final Fingerprint node;
  final Replica replica;
  final EntryIndex index = new EntryIndex();
  final Set<Integer> accounts = new HashSet<>();

  private final Vault vault;
  private final long checkpointed;
  private List<Entry> committed = new ArrayList<>();
  private List<Integer> dropped = new ArrayList<>();
  private boolean changed;

  /** Where the tail starts, if the last checkpoint left it in the append log. */
  private long tailAddress = Long.MAX_VALUE;

  private volatile int space;

  Shelf(Vault vault, long incarnation, Checkpoint start) {
    this.vault = vault;
    this.node = start.node();
    this.space = start.space();
    this.checkpointed = start.address();
    this.replica = new Replica(incarnation, start.replica(), this);
  }

  int space() {
    return space;
  }

  /** The saved entries that are not yet on their way to the database. */
  List<List<Entry>> recent() {
    return List.of(List.copyOf(committed), replica.shared());
  }

  @Override
  public void promise(long epoch) {
    changed = true;
    vault.log(new Change.Promised(node, epoch));
  }

  @Override
  public void append(Entry entry, long committedSeq) {
    changed = true;
    vault.logEntry(this, new Change.Appended(node, committedSeq, entry));
  }

  @Override
  public void commit(Entry entry) {
    changed = true;
    committed.add(entry);
    vault.onCommitted(entry);
  }

  @Override
  public void share() {
    vault.onShared();
  }

  /** Takes the records in another space as its own. The replica has already agreed. */
  void install(int newSpace, Position position) {
    changed = true;
    vault.log(new Change.Installed(node, newSpace, position));
    if (newSpace != space) {
      dropped.add(space);
    }
    committed.clear();
    space = newSpace;
  }

  void replay(Change change, long address) {
    if (change instanceof Change.Appended appended) {
      index.add(appended.entry(), address);
    }
    if (address >= checkpointed) {
      switch (change) {
        case Change.Promised promised -> replica.promise(promised.epoch());
        case Change.Appended appended -> replica.replay(appended.entry(), appended.committed());
        case Change.Installed installed -> {
          replica.onCopy(installed.position());
          install(installed.space(), installed.position());
        }
      }
    }
  }

  /**
   * Hands over what has changed, if anything has.
   *
   * @param neededFrom the lowest address of the append log that a checkpoint may rely on
   */
  WriteBehind.@Nullable Update takeUpdate(long neededFrom, long logEnd) {
    if (!changed && tailAddress >= neededFrom) {
      return null;
    }
    // A busy node's tail is read back from the log. Only one that outlasts its file is copied.
    Replica.Stored state = replica.stored();
    long first = state.tail().isEmpty() ? -1 : index.address(state.tail().getFirst().position());
    boolean inLog = first >= neededFrom;
    tailAddress = inLog ? first : Long.MAX_VALUE;
    Checkpoint checkpoint =
        inLog
            ? new Checkpoint(
                node,
                first,
                space,
                new Replica.Stored(state.promised(), state.committed(), List.of()))
            : new Checkpoint(node, logEnd, space, state);
    var update = new WriteBehind.Update(checkpoint, committed, dropped);
    committed = new ArrayList<>();
    dropped = new ArrayList<>();
    changed = false;
    return update;
  }
}
