package org.keelrow.cli;

import io.grpc.StatusRuntimeException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.YearMonth;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.keelrow.api.sheet.Dates;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Lease;
import org.keelrow.check.CheckCommand;
import org.keelrow.cli.client.BlotterCommands;
import org.keelrow.cli.client.ChannelCommands;
import org.keelrow.cli.client.ContractCommands;
import org.keelrow.cli.client.DeskCommands;
import org.keelrow.cli.client.FixingCommands;
import org.keelrow.cli.client.HubCommands;
import org.keelrow.cli.client.LeaseCommands;
import org.keelrow.cli.client.LedgerCommands;
import org.keelrow.cli.client.MoneyCommands;
import org.keelrow.cli.client.PolicyCommand;
import org.keelrow.cli.client.Problems;
import org.keelrow.cli.client.TokenCommands;
import org.keelrow.cli.demo.DemoCommand;
import org.keelrow.cli.network.Cards;
import org.keelrow.cli.network.JoinCommands;
import org.keelrow.cli.network.KeeperCommands;
import org.keelrow.cli.network.LocalCommands;
import org.keelrow.cli.network.PlanCommand;
import org.keelrow.cli.network.ReplicaCommands;
import org.keelrow.cli.network.RunCommands;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Output;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.DeployException;
import org.keelrow.drill.DrillCommand;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.rules.Refused;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The root of the command line: its commands, how values are read, and how errors end it. */
@Command(
    name = "keelrow",
    description = "Freight forwards through state-channel hubs. Start with 'keelrow demo'.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nExit codes: 0 done, 1 refused, 2 wrong usage, 3 pending, 4 node unavailable.")
public final class Keelrow {
  /** What picocli's annotation holds when it is given no name. */
  private static final String UNNAMED = "<main class>";

  /** In the order of the help. A class with no name of its own gives a command for each method. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          LocalCommands.class,
          DeskCommands.class,
          ContractCommands.class,
          BlotterCommands.class,
          ChannelCommands.class,
          LeaseCommands.class,
          HubCommands.class,
          PolicyCommand.class,
          MoneyCommands.class,
          FixingCommands.class,
          LedgerCommands.class,
          TokenCommands.class,
          PlanCommand.class,
          RunCommands.class,
          JoinCommands.class,
          KeeperCommands.class,
          ReplicaCommands.class,
          DrillCommand.class,
          CheckCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      order = 99,
      description = "Show this help")
  boolean help;

  public static void main(String[] args) {
    // A supervisor's log says what it does; any other command's libraries speak only of trouble.
    System.setProperty("org.slf4j.simpleLogger.log.org.keelrow.deploy", "info");
    if (args.length == 0 || !args[0].equals("drill")) {
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
    }
    // Looking for Groovy would open every jar, and no option is a database's.
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    System.exit(commandLine(args).execute(args));
  }

  static CommandLine commandLine(String... args) {
    CommandLine root = new CommandLine(new Keelrow());
    addCommands(root, args);
    keepOrder(root);
    return root.registerConverter(Dollars.class, Dollars::parse)
        .registerConverter(Percent.class, Percent::parse)
        .registerConverter(Duration.class, Times::parseSpan)
        .registerConverter(YearMonth.class, explained(Dates::month))
        .registerConverter(Address.class, explained(Address::parse))
        .registerConverter(Endpoint.class, explained(Cards::parse))
        .registerConverter(Fingerprint.class, explained(Fingerprint::parse))
        .registerConverter(Forward.Unit.class, choice(Forward.Unit.values()))
        .registerConverter(Contract.Phase.class, choice(Contract.Phase.values()))
        .registerConverter(Lease.Stage.class, choice(Lease.Stage.values()))
        .registerConverter(AccessToken.Role.class, choice(AccessToken.Role.values()))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOut(new Output(System.out))
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setParameterExceptionHandler((wrong, _) -> explainUsage(wrong))
        .setExecutionExceptionHandler((error, command, _) -> explain(error, command));
  }

  /** Reading every command's options takes most of a second, so only the one named is read. */
  private static void addCommands(CommandLine root, String[] args) {
    Map<String, Object> commands = new LinkedHashMap<>();
    for (Class<?> type : COMMANDS) {
      Command named = type.getAnnotation(Command.class);
      commands.putAll(named == null ? methodsOf(type) : Map.of(named.name(), type));
      Object found = args.length == 0 ? null : commands.get(args[0]);
      if (found != null) {
        root.addSubcommand(args[0], args.length > 1 ? narrowed(found, args[1]) : found);
        return;
      }
    }
    commands.forEach(root::addSubcommand);
  }

  /** A group of commands with only the named one in it. Anything else stays as it is. */
  private static Object narrowed(Object command, String name) {
    Method method = command instanceof Class<?> group ? methodsOf(group).get(name) : null;
    return method == null
        ? command
        : new CommandLine(CommandSpec.wrapWithoutInspection(command)).addSubcommand(name, method);
  }

  private static Map<String, Method> methodsOf(Class<?> type) {
    Map<String, Method> byName = new LinkedHashMap<>();
    for (Method method : CommandLine.getCommandMethods(type, null)) {
      String name = method.getAnnotation(Command.class).name();
      byName.put(name.equals(UNNAMED) ? method.getName() : name, method);
    }
    return byName;
  }

  private static void keepOrder(CommandLine command) {
    command
        .getCommandSpec()
        .usageMessage()
        .sortOptions(false)
        .abbreviateSynopsis(true)
        .requiredOptionMarker('*');
    command.getSubcommands().values().forEach(Keelrow::keepOrder);
  }

  private static int explainUsage(ParameterException wrong) {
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
  private static int explain(Exception error, CommandLine command) throws Exception {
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

  private static <T> ITypeConverter<T> explained(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (SheetException e) {
        throw new TypeConversionException("'" + text + "' " + e.getMessage());
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  /** Takes read-only for READ_ONLY, and none of the constants that protobuf adds. */
  private static <E extends Enum<E>> ITypeConverter<E> choice(E[] constants) {
    Map<String, E> byWord = new LinkedHashMap<>();
    Stream.of(constants)
        .filter(constant -> !constant.name().matches(".*_UNSPECIFIED|UNRECOGNIZED"))
        .forEach(constant -> byWord.put(Words.of(constant).replace(' ', '-'), constant));
    return text -> {
      E constant = byWord.get(text.toLowerCase(Locale.ROOT));
      if (constant == null) {
        throw new TypeConversionException(
            "'" + text + "' is not one of " + String.join(", ", byWord.keySet()));
      }
      return constant;
    };
  }
}
