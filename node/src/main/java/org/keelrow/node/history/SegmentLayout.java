package org.keelrow.node.history;

import com.google.common.primitives.Ints;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.RecordCipher;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * A segment's bytes: the format, blocks, a table of contents, and that table's length in four
 * bytes. Each block, and the table, is deflated and then sealed like a record whose key says where
 * it belongs. So a read checks just what it reads.
 */
record SegmentLayout(LogKey key, long epoch, long number) {
  private static final int FORMAT = 1;
  private static final int BLOCK_BYTES = 32 << 10;

  /** In place of a block's offset. */
  private static final int TABLE = -1;

  /** A run and its bytes, which go whole into one block. */
  record Piece(Run run, Blob bytes) {}

  /** A row of the table: where a run's block is in the file, and where the run is in that. */
  record Place(Run run, int offset, int length, int start) implements Writable {
    static Place read(In in) {
      return new Place(Run.read(in), in.id(), in.id(), in.id());
    }

    @Override
    public void write(Out out) {
      out.put(run).count(offset).count(length).count(start);
    }
  }

  static SegmentLayout of(LogKey key, Segment segment) {
    return new SegmentLayout(key, segment.epoch(), segment.name().number());
  }

  byte[] seal(List<Piece> pieces) {
    Out file = new Out().u8(FORMAT);
    List<Place> table = new ArrayList<>();
    for (int from = 0, to = 0; from < pieces.size(); from = to) {
      Out block = new Out();
      while (to < pieces.size() && block.size() < BLOCK_BYTES) {
        block.raw(pieces.get(to++).bytes.bytes());
      }
      byte[] sealed = seal(file.size(), block);
      int start = 0;
      for (Piece piece : pieces.subList(from, to)) {
        table.add(new Place(piece.run, file.size(), sealed.length, start));
        start += piece.bytes.size();
      }
      file.raw(sealed);
    }
    byte[] sealed = seal(TABLE, new Out().list(table));
    return file.raw(sealed).raw(Ints.toByteArray(sealed.length)).toBytes();
  }

  /** Throws {@link Malformed} if the file is missing or damaged, as {@link #read} does. */
  List<Place> table(SegmentFiles files, SegmentName name) {
    int end = name.size() - Integer.BYTES;
    int length = Ints.fromByteArray(bytes(files, name, end, Integer.BYTES));
    Malformed.unless(length > 0 && length < end, "a segment's table has a wrong length");
    byte[] table = open(TABLE, bytes(files, name, end - length, length));
    return In.decode(table, in -> in.list(Integer.MAX_VALUE, Place::read));
  }

  /** A reader at the start of the run. */
  In read(SegmentFiles files, SegmentName name, Place place) {
    In in = new In(open(place.offset, bytes(files, name, place.offset, place.length)));
    var _ = in.raw(place.start);
    return in;
  }

  private static byte[] bytes(SegmentFiles files, SegmentName name, int offset, int length) {
    byte[] bytes = files.read(name, offset, length);
    if (bytes == null) {
      throw new Malformed("a segment is missing or cut short");
    }
    return bytes;
  }

  private byte[] seal(int offset, Out block) {
    var deflated = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(deflated)) {
      out.write(block.toBytes());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    Write plain = new Write(keyOf(offset), deflated.toByteArray());
    return Objects.requireNonNull(key.at(epoch).cipher().seal(plain).value());
  }

  private byte[] open(int offset, byte[] sealed) {
    RecordCipher cipher = key.at(epoch).cipher();
    Write opened =
        cipher.open(new Write(cipher.seal(new Write(keyOf(offset), null)).key(), sealed));
    byte[] deflated = Objects.requireNonNull(opened.value());
    try (var inflater = new Inflater()) {
      return new InflaterInputStream(new ByteArrayInputStream(deflated), inflater, deflated.length)
          .readAllBytes();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private byte[] keyOf(int offset) {
    byte[] id = new Out().count(epoch).count(number).signed(offset).toBytes();
    return Records.key(Records.LOG_ACCOUNT, Records.Kind.EVENTS, id);
  }
}
