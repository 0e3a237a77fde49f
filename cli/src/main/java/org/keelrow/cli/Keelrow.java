package org.keelrow.cli;

import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_COMMAND_LIST;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING;

import java.lang.reflect.Method;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.keelrow.check.CheckCommand;
import org.keelrow.cli.client.BlotterCommands;
import org.keelrow.cli.client.BookCommands;
import org.keelrow.cli.client.BulkCommands;
import org.keelrow.cli.client.ChannelCommands;
import org.keelrow.cli.client.ContractCommands;
import org.keelrow.cli.client.DeskCommands;
import org.keelrow.cli.client.FixingCommands;
import org.keelrow.cli.client.HubCommands;
import org.keelrow.cli.client.IssuerCommands;
import org.keelrow.cli.client.LeaseCommands;
import org.keelrow.cli.client.LedgerCommands;
import org.keelrow.cli.client.MoneyCommands;
import org.keelrow.cli.client.PolicyCommand;
import org.keelrow.cli.client.PortfolioCommands;
import org.keelrow.cli.client.ProposalCommands;
import org.keelrow.cli.client.SwitchoverCommand;
import org.keelrow.cli.client.TokenCommands;
import org.keelrow.cli.client.VitalsCommand;
import org.keelrow.cli.demo.DemoCommand;
import org.keelrow.cli.network.BackupCommands;
import org.keelrow.cli.network.CustodianCommands;
import org.keelrow.cli.network.JoinCommands;
import org.keelrow.cli.network.KeeperCommands;
import org.keelrow.cli.network.KeyCommands;
import org.keelrow.cli.network.LocalCommands;
import org.keelrow.cli.network.PlanCommand;
import org.keelrow.cli.network.RecoverCommand;
import org.keelrow.cli.network.ReplanCommand;
import org.keelrow.cli.network.ReplicaCommands;
import org.keelrow.cli.network.RunCommands;
import org.keelrow.cli.network.StandbyCommand;
import org.keelrow.cli.network.TreasuryCommands;
import org.keelrow.cli.text.Effects;
import org.keelrow.cli.text.Output;
import org.keelrow.drill.DrillCommand;
import org.keelrow.drill.TrainCommand;
import org.keelrow.net.Version;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root of the command line: finds the command that is named, and runs it. */
@Command(
    name = "keelrow",
    description = "Freight forwards through state-channel hubs. Start with 'keelrow demo'.",
    synopsisSubcommandLabel = "COMMAND",
    footer =
        "%nExit codes: 0 done, 1 refused, 2 wrong usage, 3 pending, 4 node unavailable, 5 done in part.")
public final class Keelrow implements Effects.Owner {
  /** What picocli's annotation holds when it is given no name. */
  private static final String UNNAMED = "<main class>";

  /** A class with no name of its own gives a command for each method. */
  private record Group(String heading, List<Class<?>> types) {
    Group(String heading, Class<?>... types) {
      this(heading, List.of(types));
    }
  }

  /** In the order of the help. */
  private static final List<Group> GROUPS =
      List.of(
          new Group("To begin with", DemoCommand.class, LocalCommands.class),
          new Group(
              "For desks and hubs",
              DeskCommands.class,
              BookCommands.class,
              ContractCommands.class,
              PortfolioCommands.class,
              BulkCommands.class,
              BlotterCommands.class,
              ChannelCommands.class,
              LeaseCommands.class,
              HubCommands.class,
              VitalsCommand.class,
              PolicyCommand.class,
              ProposalCommands.class,
              MoneyCommands.class),
          new Group(
              "For issuers, publishers, sponsors and auditors",
              IssuerCommands.class,
              FixingCommands.class,
              LedgerCommands.class),
          new Group(
              "For operators",
              TokenCommands.class,
              PlanCommand.class,
              ReplanCommand.class,
              RunCommands.class,
              StandbyCommand.class,
              SwitchoverCommand.class,
              JoinCommands.class,
              BackupCommands.class,
              CustodianCommands.class,
              TreasuryCommands.class,
              KeyCommands.class,
              KeeperCommands.class,
              RecoverCommand.class,
              ReplicaCommands.class,
              TrainCommand.class),
          new Group("For testers", DrillCommand.class, CheckCommand.class));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      order = 99,
      description = "Show this help")
  boolean help;

  @Option(names = "--version", versionHelp = true, order = 98, description = "Show the version")
  boolean version;

  private final Effects effects = new Effects();

  @Override
  public Effects effects() {
    return effects;
  }

  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT); // Some locales have digits of their own.
    // A supervisor's log says what it does; any other command's libraries speak only of trouble.
    System.setProperty("org.slf4j.simpleLogger.log.org.keelrow.deploy", "info");
    if (args.length == 0 || !args[0].equals("drill")) {
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
    }
    if (args.length > 0 && args[0].equals("demo")) {
      // It dials its replicas while they are still starting.
      System.setProperty("org.slf4j.simpleLogger.log.org.keelrow.net.Reachability", "error");
    }
    // Looking for Groovy would open every jar, and no option is a database's.
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    System.exit(commandLine(args).execute(args));
  }

  static CommandLine commandLine(String... args) {
    CommandLine root = new CommandLine(new Keelrow());
    root.getCommandSpec().version("keelrow " + Version.CURRENT);
    addCommands(root, args);
    keepOrder(root);
    Converters.addTo(root);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setOut(new Output(System.out))
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setExecutionStrategy(Errors::run)
        .setParameterExceptionHandler((wrong, _) -> Errors.explainUsage(wrong))
        .setExecutionExceptionHandler((error, command, _) -> Errors.explain(error, command));
  }

  /** Reading every command's options takes most of a second, so only the one named is read. */
  private static void addCommands(CommandLine root, String[] args) {
    Map<String, Object> commands = new LinkedHashMap<>();
    for (Class<?> type : GROUPS.stream().flatMap(group -> group.types().stream()).toList()) {
      commands.putAll(commandsOf(type));
      Object found = args.length == 0 ? null : commands.get(args[0]);
      if (found != null) {
        root.addSubcommand(args[0], args.length > 1 ? narrowed(found, args[1]) : found);
        return;
      }
    }
    commands.forEach(root::addSubcommand);
    root.getHelpSectionMap().remove(SECTION_KEY_COMMAND_LIST_HEADING);
    root.getHelpSectionMap().put(SECTION_KEY_COMMAND_LIST, Keelrow::listByGroup);
  }

  private static Map<String, ?> commandsOf(Class<?> type) {
    Command named = type.getAnnotation(Command.class);
    return named == null ? methodsOf(type) : Map.of(named.name(), type);
  }

  private static String listByGroup(Help help) {
    var text = new StringBuilder();
    for (Group group : GROUPS) {
      Map<String, Help> members = new LinkedHashMap<>(help.subcommands());
      members
          .keySet()
          .removeIf(
              name -> group.types().stream().noneMatch(type -> commandsOf(type).containsKey(name)));
      text.append(help.createHeading("%n%s:%n", group.heading())).append(help.commandList(members));
    }
    return text.toString();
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
}
