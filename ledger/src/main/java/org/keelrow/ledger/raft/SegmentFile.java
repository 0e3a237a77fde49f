package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * The whole entries at the start of one of Ratis's log files. Ratis's own reader throws the same
 * exception for a torn entry and for a read that failed, and only the first may be cut off.
 *
 * @param bytes where the last of them ends
 */
record SegmentFile(List<TermIndex> entries, int bytes) {
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

  /** After the header, each entry has its length before it, and a checksum of both after it. */
  static SegmentFile read(Path file, Reads reads) throws IOException {
    byte[] all = reads.all(file);
    List<TermIndex> entries = new ArrayList<>();
    int end = HEADER.length;
    if (all.length < end || !ByteBuffer.wrap(all, 0, end).equals(ByteBuffer.wrap(HEADER))) {
      return new SegmentFile(entries, 0);
    }
    try {
      while (end < all.length && all[end] != 0) {
        CodedInputStream in = CodedInputStream.newInstance(all, end, all.length - end);
        byte[] entry = in.readByteArray();
        var checksum = new CRC32C();
        checksum.update(all, end, in.getTotalBytesRead());
        if (Integer.reverseBytes(in.readFixed32()) != (int) checksum.getValue()) {
          break;
        }
        entries.add(TermIndex.valueOf(LogEntryProto.parseFrom(entry)));
        end += in.getTotalBytesRead();
      }
    } catch (InvalidProtocolBufferException torn) {
      return new SegmentFile(entries, end);
    }
    return new SegmentFile(entries, end);
  }
}
