package org.keelrow.cli;

import com.google.common.base.Throwables;
import io.grpc.StatusRuntimeException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import org.keelrow.cli.client.Problems;
import org.keelrow.cli.network.KeyCommands;
import org.keelrow.cli.text.Effects;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.DeployException;
import org.keelrow.net.ConfigException;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.rules.Refused;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints why a command ended badly, and gives its exit code. */
final class Errors {
  private Errors() {}

  static int explainUsage(ParameterException wrong) {
    CommandLine command = wrong.getCommandLine();
    if (!command.getSubcommands().isEmpty()
        && "Missing required subcommand".equals(wrong.getMessage())) {
      command.usage(command.getErr());
    } else {
      command.getErr().println(wrong.getMessage());
      UnmatchedArgumentException.printSuggestions(wrong, command.getErr());
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return Failure.Exit.USAGE.ordinal();
  }

  /** Runs the command, unless its words were not text. Output that is lost is a failure. */
  static int run(ParseResult parsed) {
    CommandLine root = parsed.commandSpec().commandLine();
    // Bytes that cannot be decoded all become this character, so two names would become one.
    if (parsed.originalArgs().stream().anyMatch(word -> word.contains("\uFFFD"))) {
      return print(Failure.usage("The command line must be text in UTF-8."), root);
    }
    Effects effects = Effects.of(root.getCommandSpec());
    ParseResult last = parsed.asCommandLineList().getLast().getParseResult();
    if (last.hasMatchedOption("--request-id")) {
      if (last.matchedOptionValue("--request-id", "").isEmpty()) {
        return print(Failure.usage("--request-id is empty, so a repeat would not be safe."), root);
      }
      effects.repeats();
    }
    int exit;
    try {
      exit = new CommandLine.RunLast().execute(parsed);
    } catch (Error broken) {
      return explain(broken, root);
    }
    if (exit != 0 || !root.getOut().checkError()) {
      return exit;
    }
    if (isOperators(last.commandSpec())) {
      effects.allDone();
    }
    return print(effects.outputLost(), root);
  }

  /** These change files and processes, and say what they did only at their end. */
  private static boolean isOperators(CommandSpec command) {
    Object object = command.userObject();
    Class<?> type =
        object instanceof Method method ? method.getDeclaringClass() : object.getClass();
    return type.getPackage().equals(KeyCommands.class.getPackage());
  }

  static int explain(Throwable error, CommandLine command) {
    String message = String.valueOf(error.getMessage());
    Failure failure =
        switch (error) {
          case Failure known -> known;
          case StatusRuntimeException call -> Problems.of(call);
          case UncheckedIOException io -> Failure.refused(message + ": " + io.getCause());
          case DeployException _, ConfigException _ -> Failure.refused(message);
          case Malformed _, Refused _ -> Failure.usage(message);
          // Anything else is a bug, and keeps its stack trace.
          default -> Failure.refused(Throwables.getStackTraceAsString(error).strip());
        };
    Effects effects = Effects.of(command.getCommandSpec());
    if (error instanceof UncheckedIOException && isOperators(command.getCommandSpec())) {
      effects.sending("Some files may have been changed. Put that right, and run it again.");
    }
    return print(effects.judge(failure), command);
  }

  private static int print(Failure failure, CommandLine command) {
    command.getErr().println(failure.getMessage());
    return failure.exit().ordinal();
  }
}
