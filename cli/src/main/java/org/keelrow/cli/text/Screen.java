package org.keelrow.cli.text;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.JsonFormat;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command's standard output. */
@Command
public final class Screen {
  private static final JsonFormat.Printer JSON =
      JsonFormat.printer()
          .preservingProtoFieldNames()
          .alwaysPrintFieldsWithNoPresence()
          .omittingInsignificantWhitespace();

  @Spec private CommandSpec command;

  public void say(String line) {
    out().println(Words.plain(line));
    out().flush();
  }

  public void blank() {
    say("");
  }

  public void show(Table table) {
    PrintWriter out = out();
    // println would flush each line.
    table.lines().forEach(line -> out.append(line).append(System.lineSeparator()));
    out.flush();
  }

  public void show(Table table, String ifEmpty) {
    if (table.isEmpty()) {
      say(ifEmpty);
    } else {
      show(table);
    }
  }

  /** One line, as the HTTP API would send it. */
  public void json(MessageOrBuilder message) {
    try {
      raw(JSON.print(message) + "\n");
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Text that is already in a format of its own. */
  public void raw(String text) {
    out().print(text);
    out().flush();
  }

  /** A file's bytes, whatever the terminal's encoding. */
  public void copy(InputStream file) throws IOException {
    ((Output) out()).copy(file);
  }

  /** Goes to standard error, so that it is never taken for a result. */
  public void note(String line) {
    PrintWriter err = command.commandLine().getErr();
    err.println(Words.plain(line));
    err.flush();
  }

  /** Whether a person answers yes. Empty if there is no terminal to ask at. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  public Optional<Boolean> confirm(String prompt) {
    return Optional.ofNullable(System.console())
        .filter(Console::isTerminal)
        .map(terminal -> "yes".equalsIgnoreCase(terminal.readLine("%s", prompt)));
  }

  /** What the user typed after {@code keelrow}. */
  public List<String> arguments() {
    return command.root().commandLine().getParseResult().originalArgs();
  }

  public Effects effects() {
    return Effects.of(command.commandLine().getCommandSpec());
  }

  private PrintWriter out() {
    return command.commandLine().getOut();
  }
}
