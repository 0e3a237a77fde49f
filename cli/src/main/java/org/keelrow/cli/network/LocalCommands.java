package org.keelrow.cli.network;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Inventory;
import org.keelrow.deploy.LocalApi;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Readiness;
import org.keelrow.deploy.Roster;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.client.Census;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.net.ConfigException;
import org.keelrow.net.OperatorsWord;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Params;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starting, stopping and looking at this machine's processes. */
public final class LocalCommands {
  private static final int PARTIES_NAMED = 5;

  /** One line of the status. The pid is 0 while it is down, and only a replica has a height. */
  record State(
      String name,
      String role,
      String state,
      boolean ready,
      long pid,
      long height,
      String edition,
      String card,
      String api,
      List<String> parties,
      String version,
      List<Problem> problems) {
    boolean isServingReplica(Home home) {
      return name.equals(home.name()) && !edition.isEmpty();
    }

    boolean holdsUpAll() {
      return role.equals(Words.of(Role.LEDGER))
          && problems.stream().anyMatch(one -> one.cause().equals(OperatorsWord.NOT_BEGUN));
    }

    boolean waits() {
      return problems.stream().anyMatch(problem -> problem.kind() == Problem.Kind.WAITING);
    }
  }

  private LocalCommands() {}

  @Command(
      description =
          "Start a network in the background. With no --dir, make one with play money if need be")
  static int up(
      @Option(
              names = "--new",
              description = "Make a small network with play money in --dir, if it holds none")
          boolean make,
      @Option(
              names = "--fast",
              description = "As --new, with a fast clock: terms of 5 minutes, not 48 hours")
          boolean fast,
      @Option(
              names = "--begin",
              description =
                  "Tell new nodes and replicas to begin with no records. Give it once, and never in"
                      + " a script that runs at each boot")
          boolean begin,
      @Option(
              names = "--all",
              paramLabel = "DIR",
              description =
                  "With --begin: tell every running machine of this operator's folder, from"
                      + " 'keelrow plan', and start nothing here")
          Optional<Path> all,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    if (all.isPresent()) {
      if (!begin || make || fast) {
        throw Failure.usage("--all goes only with --begin.");
      }
      NetworkStatus network = Begin.everywhere(Inventory.open(all.get()));
      network.show(screen);
      return exit(network.canWork());
    }
    Site site = folder.any();
    if (!site.exists() && !make && !fast && !folder.isUsual()) {
      throw Failure.refused(
          "There is no network in %s. Check the path, or add --new to make one with play money."
              .formatted(site.folder()));
    }
    boolean isNew = !site.exists();
    try (Ports ports = Ports.reserve()) {
      if (isNew) {
        LocalNetwork.write(site, fast ? LocalNetwork.FAST : Params.DEFAULT, ports);
        screen.effects().partlyDone("The network's files were made.");
        screen.note("Made a new network with play money.");
      } else if (fast && !site.genesis().params().equals(LocalNetwork.FAST)) {
        throw Failure.refused(
            "This network's clock was set when it was made. For a fast one, choose another --dir.");
      }
      screen.note(
          !RunLock.isHeld(site)
              ? "Starting the network in " + site.folder()
              : site.folder()
                  + " is already running, and keeps the release and environment that it was started with. To change those, run 'keelrow down' first.");
      if (begin || isNew) {
        Begin.on(site, screen);
      }
      Background.start(site);
    }
    List<State> states = settled(() -> states(site), Background.START_PATIENCE);
    show(states, screen);
    return exit(states);
  }

  /**
   * A process that was ready may wait again while later ones start, so it looks until none does. An
   * upgrade's hold then gets an eighth of that time, to hear of the nodes that have just started.
   */
  static List<State> settled(Supplier<List<State>> look, Duration patience) {
    List<State> started =
        lookWhile(
            state -> !Background.waitsAtMostForMembers(state.problems()),
            look.get(),
            look,
            patience);
    return lookWhile(State::waits, started, look, patience.dividedBy(8));
  }

  private static List<State> lookWhile(
      Predicate<State> waits, List<State> first, Supplier<List<State>> look, Duration patience) {
    long started = System.nanoTime();
    List<State> states = first;
    while (states.stream().anyMatch(waits)
        && states.stream().noneMatch(State::holdsUpAll)
        && System.nanoTime() - started < patience.toNanos()) {
      LockSupport.parkNanos(Background.POLL.toNanos());
      states = look.get();
    }
    return states;
  }

  @Command(description = "Stop this machine's processes. Their state is kept")
  static void down(
      @Option(names = "--delete", description = "Also delete a network that 'up' or 'demo' made")
          boolean delete,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Site site = folder.existing();
    if (delete && !LocalNetwork.isIn(site)) {
      throw Failure.refused(
          site.folder()
              + " may hold keys to real money, so it is left as it is. Leave out --delete.");
    }
    screen.say(Background.stop(site) ? "Stopped." : "It was not running.");
    if (delete) {
      Folders.delete(site.folder());
      screen.say("Deleted " + site.folder() + ".");
    }
  }

  @Command(
      description =
          "Show this machine's processes and, where a replica runs, the network's releases. Exits with 4 unless all can do their job")
  static int status(
      @Option(names = "--json", description = "Print JSON") boolean json,
      @Option(
              names = "--all",
              paramLabel = "DIR",
              arity = "0..1",
              fallbackValue = ".",
              description =
                  "Ask every machine of this operator's folder, from 'keelrow plan'. Default: .")
          Optional<Path> all,
      @Mixin SiteOption folder,
      @Mixin Screen screen)
      throws JsonProcessingException {
    if (all.isPresent()) {
      NetworkStatus network = NetworkStatus.ask(Inventory.open(all.get()));
      if (json) {
        printJson(network, screen);
      } else {
        network.show(screen);
      }
      return exit(network.canWork());
    }
    Site site = folder.existing();
    List<State> states = states(site);
    Optional<Home> replica = servingReplica(site, states);
    Optional<Census> census = replica.flatMap(own -> Releases.ask(site, own));
    if (json) {
      Map<String, Object> report = new LinkedHashMap<>(Map.of("processes", states));
      census.ifPresent(known -> report.put("releases", known));
      printJson(report, screen);
    } else {
      show(states, screen);
      census.ifPresent(
          known -> new Releases(known).show(screen, seatsKnownTo(replica.orElseThrow())));
    }
    return exit(states);
  }

  private static Optional<Home> servingReplica(Site site, List<State> states) {
    return site.homes().stream()
        .filter(home -> states.stream().anyMatch(state -> state.isServingReplica(home)))
        .findFirst();
  }

  private static int seatsKnownTo(Home replica) {
    return KnownSeats.of(replica.config()).seats().replicas().size();
  }

  private static void printJson(Object value, Screen screen) throws JsonProcessingException {
    screen.raw(new ObjectMapper().writeValueAsString(value) + "\n");
  }

  private static int exit(List<State> states) {
    return exit(states.stream().allMatch(State::ready));
  }

  private static int exit(boolean ready) {
    return (ready ? Failure.Exit.DONE : Failure.Exit.UNAVAILABLE).ordinal();
  }

  private static List<State> states(Site site) {
    return new Roster(site).expected().stream().map(home -> state(site, home)).toList();
  }

  private static State state(Site site, Home home) {
    Optional<ProcessConfig> config = ifReadable(home::config);
    Condition condition = Condition.of(site, home);
    long pid = condition.pid();
    boolean ready = condition.isReady();
    Optional<ReplicaState> replica = Optional.empty();
    Optional<Edition> edition = Optional.empty();
    if (ready && config.filter(own -> own.role() == Role.LEDGER).isPresent()) {
      try (Readiness readiness =
          new Readiness(site, KnownSeats.of(config.get()).seats().replicas())) {
        replica = readiness.describe(config.get());
        edition = replica.flatMap(_ -> readiness.edition(config.get()));
      }
    }
    String state = replica.map(known -> Words.of(known.role())).orElse(inAWord(condition));
    return new State(
        home.name(),
        config.map(own -> Words.of(own.role())).orElse(""),
        state,
        ready,
        pid,
        replica.map(ReplicaState::height).orElse(0L),
        edition.map(String::valueOf).orElse(""),
        ifReadable(home::card).map(Cards::of).orElse(""),
        config.map(ProcessConfig::node).map(node -> new LocalApi(node).uri().toString()).orElse(""),
        home.parties(),
        condition.version(),
        condition.problems());
  }

  static String inAWord(Condition condition) {
    if (condition.isReady()) {
      return condition.standsBy() ? "standby" : "ready";
    }
    return !condition.runs() ? "down" : condition.isSettled() ? "not ready" : "starting";
  }

  static String line(String process, Problem problem) {
    return "%s %s. [%s]".formatted(process, problem.detail(), problem.cause());
  }

  /** A wrong file is among its own process's problems, and must not hide the other processes. */
  private static <T> Optional<T> ifReadable(Supplier<T> reader) {
    try {
      return Optional.of(reader.get());
    } catch (ConfigException reported) {
      return Optional.empty();
    }
  }

  private static void show(List<State> states, Screen screen) {
    screen.show(table(states), "This machine has no process.");
    for (State state : states) {
      for (Problem problem : state.problems) {
        screen.say(line(state.name, problem));
      }
    }
  }

  private static Table table(List<State> states) {
    Table table = Table.of("process", "state", ">pid", "version", "API and console", "");
    for (State state : states) {
      List<String> parties = state.parties;
      String detail =
          !state.edition.isEmpty()
              ? "block " + Words.number(state.height) + ", " + state.edition
              : parties.size() > PARTIES_NAMED
                  ? Words.number(parties.size()) + " parties"
                  : String.join(", ", parties);
      table.row(
          state.name,
          state.state,
          state.pid == 0 ? "" : state.pid,
          state.version,
          state.api,
          detail);
    }
    return table;
  }
}
