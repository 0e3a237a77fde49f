package org.keelrow.ledger.archive;

import java.util.List;
import org.keelrow.ledger.history.Step;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** What a record of the stream holds. Offsets depend on these bytes, so they never change. */
sealed interface Archived extends Writable {
  static Archived read(In in) {
    return switch (in.u8()) {
      case 1 -> new Input(Blob.read(in, RecordFrames.MAX_BYTES));
      case 2 -> {
        if (!(Step.read(in) instanceof Step.BlockEnd end)) {
          throw new Malformed("not the end of a block");
        }
        yield new BlockEnd(end, in.list(Long.SIZE, In::count));
      }
      case 3 -> new Posted(Cursor.read(in), Blob.read(in, RecordFrames.MAX_BYTES));
      default -> throw new Malformed("this kind of archived record needs a newer release");
    };
  }

  /** An encoded {@link Step} that does not end a block. */
  record Input(Blob step) implements Archived {
    @Override
    public void write(Out out) {
      out.u8(1).put(step);
    }
  }

  /**
   * The end of a block, as a node of a skip list.
   *
   * @param back for each power of two that divides its height, the distance in bytes to the end of
   *     the block that many before it
   */
  record BlockEnd(Step.BlockEnd step, List<Long> back) implements Archived {
    @Override
    public void write(Out out) {
      out.u8(2).put(step).counts(back);
    }
  }

  /**
   * An account's posting, in a list that is linked from its latest.
   *
   * @param posting empty if it was too large for a record
   */
  record Posted(Cursor previous, Blob posting) implements Archived {
    @Override
    public void write(Out out) {
      out.u8(3).put(previous).put(posting);
    }
  }
}
