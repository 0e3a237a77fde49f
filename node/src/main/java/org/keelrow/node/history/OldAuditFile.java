package org.keelrow.node.history;

import com.google.common.io.CountingInputStream;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AuditEntry;

/**
 * Reads an audit file of release 0.6 or earlier, which has no checksum. A crash can leave the start
 * of one entry at its end, and then zeros. Whatever else is no entry is damage.
 */
final class OldAuditFile implements Closeable {
  private static final byte[] HEADER = "keelrow-audit 1\n".getBytes(StandardCharsets.US_ASCII);

  /** Far more than any request, so that a damaged length cannot fill the heap. */
  private static final int MOST_ENTRY_BYTES = 16 << 20;

  private final CountingInputStream in;

  OldAuditFile(Path file) throws IOException {
    in = new CountingInputStream(new BufferedInputStream(Files.newInputStream(file)));
  }

  /** Throws unless all of it can be read. */
  static void check(Path file) throws IOException {
    try (var entries = new OldAuditFile(file)) {
      while (entries.next() != null) {}
    }
  }

  /**
   * Gives null at the end, and throws at damage. Protobuf's own reader takes zeros for empty
   * entries, and one that is cut between two fields for whole.
   */
  @Nullable AuditEntry next() throws IOException {
    if (in.getCount() == 0) {
      byte[] header = in.readNBytes(HEADER.length);
      if (header.length > 0 && !Arrays.equals(header, HEADER)) {
        throw damagedFrom(0);
      }
    }
    long start = in.getCount();
    int length = readLength();
    if (length < 0 || length > MOST_ENTRY_BYTES) {
      throw damagedFrom(start);
    }
    byte[] bytes = in.readNBytes(length);
    if (length > 0 && bytes.length == length && parse(bytes) instanceof AuditEntry whole) {
      return whole;
    } else if (beginsAnEntry(bytes) && onlyZerosFollow()) {
      return null;
    }
    throw damagedFrom(start);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  /** Gives 0 if the file ends first, and less if the bytes are no length. */
  private int readLength() throws IOException {
    long start = in.getCount();
    try {
      int first = in.read();
      return first < 0 ? 0 : CodedInputStream.readRawVarint32(first, in);
    } catch (InvalidProtocolBufferException cutOrTooLong) {
      return in.getCount() - start < Integer.BYTES ? 0 : -1;
    }
  }

  private boolean onlyZerosFollow() throws IOException {
    int next = in.read();
    while (next == 0) {
      next = in.read();
    }
    return next < 0;
  }

  private static @Nullable AuditEntry parse(byte[] bytes) {
    try {
      AuditEntry entry = AuditEntry.parseFrom(bytes);
      return entry.getUnknownFields().asMap().isEmpty() ? entry : null;
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  /**
   * Whether, but for zeros at the end, these are an entry's fields in order, the last maybe cut.
   */
  private static boolean beginsAnEntry(byte[] bytes) throws IOException {
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] == 0) {
      end--;
    }
    var fields = CodedInputStream.newInstance(bytes, 0, end);
    for (int last = 0; !fields.isAtEnd(); ) {
      int tag = fields.readRawByte();
      FieldDescriptor field =
          AuditEntry.getDescriptor().findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null
          || field.getNumber() <= last
          || field.getLiteType().getWireType() != WireFormat.getTagWireType(tag)) {
        return false;
      }
      last = field.getNumber();
      try {
        var _ = fields.skipField(tag);
      } catch (InvalidProtocolBufferException cut) {
        return true;
      }
    }
    return true;
  }

  private static IOException damagedFrom(long offset) {
    return new IOException("it is damaged after its first " + offset + " bytes");
  }
}
