package org.keelrow.ledger.raft;

import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Names the log's whole history in little room, so that a bookmark of any age can be checked.
 *
 * <p>An era is a run of entries in one term, and is named after its first. A log can go back only
 * across an election, so what it then holds in the place of a lost entry is in another era. An era
 * also ends at each checkpoint, so that a replica can name every entry after any snapshot.
 */
final class Eras {
  private static final long NO_TERM = -1;

  /** By the index after the last entry of the era before. */
  private final NavigableMap<Long, Hash> names = new TreeMap<>();

  private long term = NO_TERM;
  private long next;

  /**
   * Counts an entry in, before any checkpoint at it.
   *
   * @param incarnation with the serial, tells it from any entry that a lost log had in its place
   */
  synchronized void applied(TermIndex at, long incarnation, long serial) {
    if (at.getTerm() != term) {
      term = at.getTerm();
      Out first = new Out().i64(term).i64(at.getIndex()).i64(incarnation).i64(serial);
      names.put(next, Hash.of(first.toBytes()));
    }
    next = at.getIndex() + 1;
  }

  /** The state is now that of a snapshot at this entry. */
  synchronized void restoredAt(long index) {
    term = NO_TERM;
    next = index + 1;
  }

  /** It is unknown for an entry in a snapshot that a release without eras wrote. */
  synchronized Optional<Hash> of(long index) {
    return Optional.ofNullable(names.floorEntry(index)).map(Map.Entry::getValue);
  }

  private synchronized byte[] endAtCheckpoint() {
    term = NO_TERM;
    Out out = new Out();
    names.forEach((start, name) -> out.count(start).put(name));
    return out.toBytes();
  }

  private synchronized void replace(In saved) {
    names.clear();
    while (!saved.isDone()) {
      names.put(saved.count(), Hash.read(saved));
    }
  }

  /** The same machine, whose snapshots have the eras as their first note. */
  <R> Machine<R> keptWith(Machine<R> machine) {
    return new Machine<>() {
      @Override
      public R apply(byte[] entry) {
        return machine.apply(entry);
      }

      @Override
      public byte[] outcome(R result) {
        return machine.outcome(result);
      }

      @Override
      public Frozen freeze() {
        return new Noted(endAtCheckpoint(), machine.freeze());
      }

      @Override
      public void restore(Iterator<byte[]> chunks) {
        machine.restore(chunks);
      }

      @Override
      public void restoreNotes(Iterator<byte[]> notes) {
        replace(new In(notes.hasNext() ? notes.next() : new byte[0]));
        machine.restoreNotes(notes);
      }
    };
  }

  private record Noted(byte[] eras, Machine.Frozen state) implements Machine.Frozen {
    @Override
    public void write(Consumer<byte[]> chunks) {
      state.write(chunks);
    }

    @Override
    public int layout() {
      return state.layout();
    }

    @Override
    public void writeNotes(Consumer<byte[]> notes) {
      notes.accept(eras);
      state.writeNotes(notes);
    }

    @Override
    public void beforePurge() throws IOException {
      state.beforePurge();
    }
  }
}
