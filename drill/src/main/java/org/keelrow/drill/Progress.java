package org.keelrow.drill;

import java.io.PrintWriter;
import java.util.function.Consumer;

/** Prints each line with the seconds since this object was made. */
public final class Progress implements Consumer<String> {
  private final long started = System.nanoTime();
  private final PrintWriter out;

  public Progress(PrintWriter out) {
    this.out = out;
  }

  @Override
  public void accept(String line) {
    out.printf("%6.1f  %s%n", (System.nanoTime() - started) / 1e9, line).flush();
  }
}
