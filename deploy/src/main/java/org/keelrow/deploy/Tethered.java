package org.keelrow.deploy;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;

/** Starts processes that never outlive this JVM, however that ends. */
public final class Tethered {
  /**
   * Kills process $0 when this JVM's end of the pipe closes with nothing written. It is a process
   * of its own so that it works after a SIGKILL of this JVM, and on a child that is paused.
   */
  private static final String TETHER = "trap '' INT TERM HUP; read -r _ || kill -KILL \"$0\"";

  private Tethered() {}

  /**
   * @param folder where it may unpack a native library
   */
  public static Process start(List<String> command, Redirect output, Path folder) {
    var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output);
    // Else every SIGKILL leaves a copy of the native library in the temporary folder.
    builder.environment().put("ROCKSDB_SHAREDLIB_DIR", folder.toString());
    Process started = launch(builder);
    Process tether = shell(TETHER, started.pid());
    started.onExit().thenRun(() -> release(tether));
    return started;
  }

  static Process shell(String script, long pid) {
    return launch(
        new ProcessBuilder(List.of("sh", "-c", script, Long.toString(pid)))
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD));
  }

  private static Process launch(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + builder.command().getFirst(), e);
    }
  }

  private static void release(Process tether) {
    try (OutputStream pipe = tether.getOutputStream()) {
      pipe.write('\n');
    } catch (IOException e) {
      tether.destroyForcibly();
    }
  }
}
