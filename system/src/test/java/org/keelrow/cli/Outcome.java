package org.keelrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.keelrow.cli.text.Output;

/** What a command printed, and how it ended. */
public record Outcome(int exit, String out, String err) {
  /** Runs a command line whose words hold no spaces. */
  public static Outcome of(String line) {
    String[] words = line.strip().split(" +");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    StringWriter err = new StringWriter();
    int exit =
        Keelrow.commandLine(words)
            .setOut(new Output(new PrintStream(out, true, UTF_8)))
            .setErr(new PrintWriter(err))
            .execute(words);
    return new Outcome(exit, out.toString(UTF_8), err.toString());
  }

  /** The output of a command that must have succeeded. */
  public String done() {
    assertThat(exit).as("%s%s", out, err).isZero();
    return out;
  }

  /** The message of a command that must have ended with this code. */
  public String failed(int code) {
    assertThat(exit).as("%s%s", out, err).isEqualTo(code);
    return err;
  }
}
