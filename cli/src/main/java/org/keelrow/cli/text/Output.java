package org.keelrow.cli.text;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** Standard output in UTF-8, which also takes a file's bytes as they are. */
public final class Output extends PrintWriter {
  static final String LOST = "The output could not be written to its end.";

  private static final int CHUNK = 1 << 16;

  private final PrintStream stream;

  public Output(PrintStream stream) {
    super(stream, true, StandardCharsets.UTF_8);
    this.stream = stream;
  }

  @Override
  public boolean checkError() {
    return super.checkError() || stream.checkError();
  }

  /** A file that is cut short must not look whole, so a full disk is a failure. */
  public void copy(InputStream in) throws IOException {
    byte[] chunk = new byte[CHUNK];
    for (int length; (length = in.readNBytes(chunk, 0, CHUNK)) > 0; ) {
      stream.write(chunk, 0, length);
      if (stream.checkError()) {
        throw Failure.refused(LOST);
      }
    }
  }
}
