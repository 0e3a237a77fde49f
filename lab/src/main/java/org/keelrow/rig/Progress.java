package org.keelrow.rig;

import java.io.PrintWriter;

/** Prints each line with the seconds since this object was made. */
public final class Progress {
  private final long started = System.nanoTime();

  public void print(PrintWriter out, String line) {
    out.printf("%6.1f  %s%n", (System.nanoTime() - started) / 1e9, line).flush();
  }
}
