package org.keelrow.ledger.proof;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.protocol.codec.Out;

/**
 * The layout of an export: a line of text, and then records, each of which starts with its part.
 */
public final class ExportFile {
  private static final String NAME = "keelrow ledger export ";
  private static final String FIRST_LINE = NAME + "1\n";

  /** In their order in the file. */
  public enum Part {
    MANIFEST,
    /** The genesis, in pieces. */
    GENESIS,
    /** The head of the chain, and then the chunks of the ledger's image. */
    STATE,
    /** The files of the segments that the image lists, in pieces. A short piece ends each. */
    FINISHED,
    STEP
  }

  private ExportFile() {}

  /** Writes one to a stream, which stays the caller's to close. */
  public static final class Writer {
    private final OutputStream out;
    private long offset = FIRST_LINE.length();

    public Writer(OutputStream out) throws IOException {
      this.out = out;
      out.write(FIRST_LINE.getBytes(US_ASCII));
    }

    public void add(Part part, byte[] content) throws IOException {
      byte[] record = new Out(content.length + 1).choice(part).raw(content).toBytes();
      out.write(RecordFrames.frame(offset, record));
      offset += RecordFrames.size(record);
    }
  }

  /** Reads one. It throws at a damaged record, but not before that record's turn. */
  public static final class Reader {
    private final BufferedInputStream in;
    private long offset = FIRST_LINE.length();
    private byte @Nullable [] ahead;

    public Reader(InputStream file) throws IOException {
      in = new BufferedInputStream(file, 1 << 16);
      String line = new String(in.readNBytes(FIRST_LINE.length()), US_ASCII);
      if (!line.equals(FIRST_LINE)) {
        throw new IOException(
            line.matches("(?s)" + NAME + "[2-9].")
                ? "its format needs a newer release"
                : "it does not begin as a file of 'keelrow ledger export' does");
      }
    }

    /** The next record's content, or null if there is none of this part. */
    public byte @Nullable [] next(Part part) throws IOException {
      if (ahead == null && !isAtEnd()) {
        ahead = RecordFrames.read(in, offset);
        offset += RecordFrames.size(ahead);
      }
      if (ahead == null || ahead[0] != part.ordinal()) {
        return null;
      }
      byte[] content = Arrays.copyOfRange(ahead, 1, ahead.length);
      ahead = null;
      return content;
    }

    boolean isAtEnd() throws IOException {
      in.mark(1);
      boolean ended = ahead == null && in.read() < 0;
      in.reset();
      return ended;
    }
  }
}
