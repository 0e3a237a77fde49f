package org.keelrow.ledger.archive;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.raft.Call;
import org.keelrow.ledger.raft.Peers;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/** Reads the other replicas' archives, and lets them read this one's files. */
final class Copies {
  /** About the most that one reply holds. */
  static final int PAGE_BYTES = 1 << 20;

  /** A call has one of these, a segment, an offset and a number of bytes. */
  private enum Kind {
    STREAM,
    STATE,
    LAST_STATE,
    /** The reply has one empty record if the archive has a gap, and otherwise none. */
    FILLING
  }

  /** No replica that answered has what was asked for. */
  static final class Missing extends IOException {
    /** Whether all answered, so that it is lost for good or was deleted for its age. */
    final boolean everywhere;

    Missing(boolean everywhere) {
      super(
          everywhere
              ? "no replica has that part of the archive"
              : "that part of the archive is not at any replica within reach");
      this.everywhere = everywhere;
    }
  }

  private final Peers peers;
  private final StreamFiles stream;
  private final StreamWriter writer;
  private final StateFiles states;
  private final LongSupplier agreed;

  /** It is asked first, so that a silent one is not waited for each time. */
  private volatile int lastHelpful;

  Copies(
      Peers peers,
      StreamFiles stream,
      StreamWriter writer,
      StateFiles states,
      LongSupplier agreed) {
    this.peers = peers;
    this.stream = stream;
    this.writer = writer;
    this.states = states;
    this.agreed = agreed;
  }

  List<Integer> others() {
    List<Integer> others = new ArrayList<>(peers.others());
    Collections.rotate(others, -Math.max(0, others.indexOf(lastHelpful)));
    return others;
  }

  /** At least one record of the stream, from this disk or else from another's. */
  List<Blob> read(long offset, int bytes) throws Missing {
    try {
      List<Blob> own = readOwn(offset, bytes);
      return own.isEmpty() ? fetch(offset, bytes, true) : own;
    } catch (FileSystemException unopened) {
      return fetch(offset, bytes, false);
    }
  }

  List<Blob> readOwn(long offset, int bytes) throws FileSystemException {
    return stream.read(offset, Math.min(offset + bytes, agreed.getAsLong()));
  }

  private List<Blob> fetch(long offset, int bytes, boolean isLackedHere) throws Missing {
    // Another replica may be ahead, and those bytes are not yet this one's to show.
    int most = Math.clamp(agreed.getAsLong() - offset, 0, bytes);
    boolean allAnswered = isLackedHere;
    for (int peer : others()) {
      try {
        List<Blob> records = ask(peer, Kind.STREAM, 0, offset, most);
        if (!records.isEmpty()) {
          lastHelpful = peer;
          return records;
        }
      } catch (IOException silent) {
        allAnswered = false;
      }
    }
    throw new Missing(allAnswered);
  }

  /** Whether some other replicas answer, and each of those has yet to copy part of the archive. */
  boolean othersAreFilling() {
    boolean answered = false;
    for (int peer : others()) {
      try {
        if (ask(peer, Kind.FILLING, 0, 0, 0).isEmpty()) {
          return false;
        }
        answered = true;
      } catch (Missing silent) {
        continue;
      }
    }
    return answered;
  }

  /** That replica's last state in this segment or an earlier one. */
  @Nullable SavedState lastStateAt(int peer, long segment) throws IOException {
    List<Blob> found = ask(peer, Kind.LAST_STATE, segment, 0, 0);
    return found.isEmpty() ? null : In.decode(found.getFirst().bytes(), SavedState::read);
  }

  /**
   * Copies a segment's state from the first replica that has it whole, and says whether one had.
   */
  synchronized boolean copyState(long segment) throws IOException {
    for (int peer : others()) {
      try {
        SavedState state = lastStateAt(peer, segment);
        if (state != null && state.segment() == segment) {
          var at = new Cursor(state.height(), state.offset());
          states.write("copy", segment, at, state.epochMs(), out -> readState(peer, state, out));
          return true;
        }
      } catch (Missing there) {
        continue;
      }
    }
    return false;
  }

  private void readState(int peer, SavedState state, Consumer<byte[]> out) throws Missing {
    for (long at = SavedState.BODY; at < state.bytes(); ) {
      List<Blob> records = ask(peer, Kind.STATE, state.segment(), at, PAGE_BYTES);
      if (records.isEmpty()) {
        throw new Missing(false);
      }
      records.forEach(record -> out.accept(record.bytes()));
      at += RecordFrames.size(records);
    }
  }

  private List<Blob> ask(int peer, Kind kind, long segment, long offset, int bytes) throws Missing {
    byte[] call = new Out().choice(kind).count(segment).count(offset).count(bytes).toBytes();
    try {
      return In.decode(
          peers.call(peer, Call.ARCHIVE.with(call)).get(),
          in -> in.list(Integer.MAX_VALUE, each -> Blob.read(each, RecordFrames.MAX_BYTES)));
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new Missing(false);
    } catch (ExecutionException silent) {
      throw new Missing(false);
    }
  }

  /** Answers another replica from this disk alone. */
  byte[] serve(byte[] call, boolean filling) throws IOException {
    In in = new In(call);
    Kind kind = in.choice(Kind.values());
    long segment = Math.min(in.count(), stream.segmentOf(agreed.getAsLong()));
    long offset = in.count();
    int bytes = (int) in.upTo(PAGE_BYTES);
    if ((kind == Kind.STREAM ? offset : 0) >= agreed.getAsLong()) {
      throw new IOException("this replica has not come so far");
    }
    writer.flush();
    List<Blob> records =
        switch (kind) {
          case STREAM -> readOwn(offset, bytes);
          case STATE -> states.read(segment, offset, offset + bytes);
          case FILLING -> filling ? List.of(Blob.EMPTY) : List.of();
          case LAST_STATE ->
              Stream.ofNullable(states.lastUpTo(segment))
                  .map(state -> new Blob(state.encode()))
                  .toList();
        };
    return new Out().list(records).toBytes();
  }
}
