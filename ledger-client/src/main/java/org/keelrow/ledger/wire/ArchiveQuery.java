package org.keelrow.ledger.wire;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** What an export asks of a replica's archive. Each kind names what its reply holds. */
public sealed interface ArchiveQuery extends Writable {
  static ArchiveQuery read(In in) {
    return switch (in.u8()) {
      case 1 -> new StateBefore(in.count());
      case 2 -> new StateRecords(in.count(), Hash.read(in), in.count());
      case 3 -> new Steps(in.count());
      case 4 -> new Attest(in.count(), Hash.read(in), in.count());
      case 5 -> new Finished(Hash.read(in), in.id());
      default -> throw new Malformed("unknown question about the archive");
    };
  }

  /** The description of the last state before this block. For block 0, that of the oldest. */
  record StateBefore(long height) implements ArchiveQuery {
    @Override
    public void write(Out out) {
      out.u8(1).count(height);
    }
  }

  /** Some records of a state from this offset in its file, and the offset of the next. */
  record StateRecords(long segment, Hash state, long offset) implements ArchiveQuery {
    @Override
    public void write(Out out) {
      out.u8(2).count(segment).put(state).count(offset);
    }
  }

  /** Up to 1 MiB of a segment of finished leases and contracts. Replicas ask each other too. */
  record Finished(Hash segment, int offset) implements ArchiveQuery {
    @Override
    public void write(Out out) {
      out.u8(5).put(segment).count(offset);
    }
  }

  /** Some steps of the history from this offset, and the offset to ask for next. */
  record Steps(long offset) implements ArchiveQuery {
    @Override
    public void write(Out out) {
      out.u8(3).count(offset);
    }
  }

  /** The hash of the block at this height, and the replica's signature of that and of the state. */
  record Attest(long segment, Hash state, long height) implements ArchiveQuery {
    @Override
    public void write(Out out) {
      out.u8(4).count(segment).put(state).count(height);
    }
  }
}
