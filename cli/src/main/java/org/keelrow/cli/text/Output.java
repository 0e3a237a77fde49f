package org.keelrow.cli.text;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.PrintWriter;

/** Standard output, which also takes a file's bytes as they are. */
public final class Output extends PrintWriter {
  private static final int CHUNK = 1 << 16;

  private final PrintStream stream;

  public Output(PrintStream stream) {
    super(stream, true, stream.charset());
    this.stream = stream;
  }

  /** A file that is cut short must not look whole, so a full disk is a failure. */
  public void copy(InputStream in) throws IOException {
    byte[] chunk = new byte[CHUNK];
    for (int length; (length = in.readNBytes(chunk, 0, CHUNK)) > 0; ) {
      stream.write(chunk, 0, length);
      if (stream.checkError()) {
        throw Failure.refused("The output could not be written to its end.");
      }
    }
  }
}
