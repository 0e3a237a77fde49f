package org.keelrow.cli;

import io.grpc.StatusRuntimeException;
import java.io.UncheckedIOException;
import org.keelrow.cli.client.Problems;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.DeployException;
import org.keelrow.net.ConfigException;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.rules.Refused;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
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

  /** Anything else is a bug, and keeps its stack trace. */
  static int explain(Exception error, CommandLine command) throws Exception {
    String message = String.valueOf(error.getMessage());
    Failure failure =
        switch (error) {
          case Failure known -> known;
          case StatusRuntimeException call -> Problems.of(call);
          case UncheckedIOException io -> Failure.refused(message + ": " + io.getCause());
          case DeployException _, ConfigException _ -> Failure.refused(message);
          case Malformed _, Refused _ -> Failure.usage(message);
          default -> throw error;
        };
    command.getErr().println(failure.getMessage());
    return failure.exit().ordinal();
  }
}
