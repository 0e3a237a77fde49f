package org.keelrow.ledger.cold;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.ColdStore;

/**
 * A segment, and its place in the ledger's list. Its file is a format byte and then its rows in
 * order of address, each in a {@linkplain RecordFrames frame}.
 *
 * @param hash of that file. It is part of the ledger's state, so those bytes are fixed.
 */
record Segment(int number, Hash hash) {
  private static final int FORMAT = 1;

  /** Takes a row, and where its frame starts. */
  interface Visitor {
    void visit(ColdStore.Row row, int offset);
  }

  static Segment of(List<Hash> segments, int number) {
    return new Segment(number, segments.get(number));
  }

  /** Null if that id is of a later segment, or of one that only a wrong state had. */
  static @Nullable Segment withId(List<Hash> segments, long id) {
    int number = (int) (id >>> Integer.SIZE);
    return number < segments.size() && of(segments, number).id() == id
        ? of(segments, number)
        : null;
  }

  /** Its short name in the index. */
  long id() {
    return (long) number << Integer.SIZE | hash.w0() >>> Integer.SIZE;
  }

  static byte[] encode(List<ColdStore.Row> rows) {
    Out out = new Out(rows.size() * 256).u8(FORMAT);
    for (ColdStore.Row row : rows) {
      out.raw(RecordFrames.frame(out.size(), new Out(256).put(row).toBytes()));
    }
    return out.toBytes();
  }

  /** Goes through a file that has the right hash. */
  static void visit(byte[] file, Visitor visitor) {
    new In(file).format(FORMAT);
    var in = new ByteArrayInputStream(file, 1, file.length - 1);
    try {
      while (in.available() > 0) {
        int offset = file.length - in.available();
        visitor.visit(readRow(in, offset), offset);
      }
    } catch (IOException e) {
      throw new Malformed("a segment of finished records is wrong: " + e.getMessage());
    }
  }

  static ColdStore.Row readRow(InputStream in, int offset) throws IOException {
    return In.decode(RecordFrames.read(in, offset), ColdStore.Row::read);
  }
}
