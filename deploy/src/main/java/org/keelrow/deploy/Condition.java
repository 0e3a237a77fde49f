package org.keelrow.deploy;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.admission.Guest;
import org.keelrow.keeper.admission.OfferSettings;
import org.keelrow.net.ConfigException;
import org.keelrow.net.DiskSpace;
import org.keelrow.net.Identity;
import org.keelrow.net.Monitor;
import org.keelrow.net.OperatorsWord;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.Standing;
import org.keelrow.node.NodeData;
import org.keelrow.node.NodeSettingsCheck;

/**
 * How one of a supervisor's processes is doing, in its own words if it answers.
 *
 * @param pid 0 while it is down, or runs in another container
 * @param version empty unless it answers
 * @param standing null unless it is a node of 0.10.0 or later that answers
 */
public record Condition(
    boolean runs,
    long pid,
    String version,
    List<Problem> problems,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Standing standing) {
  public Condition(boolean runs, long pid, String version, List<Problem> problems) {
    this(runs, pid, version, problems, null);
  }

  public static Condition of(Site site, Home home) {
    if (Files.notExists(home.configFile()) && new Roster(site).missing().contains(home)) {
      return new Condition(false, 0, "", List.of(Roster.MISSING));
    }
    Condition own = own(site, home);
    return new StartObstacle(site).problem().map(own::with).orElse(own);
  }

  private static Condition own(Site site, Home home) {
    long pid = RunLock.process(site, home).map(ProcessHandle::pid).orElse(0L);
    ProcessConfig config;
    try {
      config = readWhatAStartNeeds(home);
    } catch (ConfigException e) {
      boolean runs = pid != 0 || RunLock.runsHidden(site, home.data());
      return new Condition(runs, pid, "", List.of(Problem.cannotStart(e)));
    }
    boolean runs = pid != 0 || RunLock.runsHidden(site, config.data());
    Optional<Problem> obstacle = obstacleInFilesOfRole(home, config);
    if (runs) {
      String silence =
          pid != 0
              ? "does not answer"
              : "runs in another container or as another user, and does not answer here";
      Condition told =
          Monitor.ask(config)
              .map(
                  report ->
                      new Condition(
                          true, pid, report.version(), report.problems(), report.standing()))
              .orElseGet(() -> silent(true, pid, config, silence));
      return obstacle.map(told::with).orElse(told);
    }
    if (obstacle.isPresent()) {
      return new Condition(false, 0, "", List.of(obstacle.get()));
    }
    Condition down =
        silent(false, 0, config, "is down" + (RunLock.isHeld(site) ? lastWords(home) : ""));
    NodeData data = new NodeData(config.data());
    if (config.role() != Role.NODE || !data.wasFenced()) {
      return down;
    }
    Problem fenced = Problem.fault("fenced", "has stopped, as a newer copy of it has started");
    // A supervisor that has started since then will try it again, so that is worth waiting for.
    boolean staysDown =
        RunLock.holder(site)
            .flatMap(supervisor -> supervisor.info().startInstant())
            .filter(data::wasFencedSince)
            .isPresent();
    return staysDown ? new Condition(false, 0, "", List.of(fenced)) : down.with(fenced);
  }

  public boolean isReady() {
    return problems.stream()
        .filter(Problem::preventsReadiness)
        .allMatch(problem -> problem.kind() == Problem.Kind.STANDBY);
  }

  /** Whether a node says that it is the standby, and ready to take over. */
  public boolean standsBy() {
    return problems.stream().anyMatch(problem -> problem.kind() == Problem.Kind.STANDBY);
  }

  /** Whether it waits for {@code up --begin}. */
  public boolean waitsToBegin() {
    return has(OperatorsWord.NOT_BEGUN);
  }

  boolean has(String cause) {
    return problems.stream().anyMatch(problem -> problem.cause().equals(cause));
  }

  /** Whether it waits for nothing, so that only an operator would change its condition. */
  public boolean isSettled() {
    return problems.stream().noneMatch(problem -> problem.kind() == Problem.Kind.WAITING);
  }

  /** What would keep it down, if it stopped now. */
  public List<Problem> obstaclesToAStart() {
    return problems.stream()
        .filter(problem -> problem.cause().equals(Problem.CANNOT_START))
        .toList();
  }

  /** All of its problems, as words that follow its name. */
  public String why() {
    return problems.stream().map(Problem::detail).collect(joining("; "));
  }

  private Condition with(Problem more) {
    return new Condition(
        runs, pid, version, Stream.concat(problems.stream(), Stream.of(more)).toList(), standing);
  }

  Condition withoutStanding() {
    return new Condition(runs, pid, version, problems);
  }

  /** What any process needs. Only a node's own environment may be able to read its keys. */
  private static ProcessConfig readWhatAStartNeeds(Home home) {
    ProcessConfig config = home.config();
    home.resources();
    Identity.read(config.identity());
    if (!Files.isReadable(config.genesis())) {
      throw new ConfigException(config.genesis(), "cannot be read");
    }
    return config;
  }

  private static Optional<Problem> obstacleInFilesOfRole(Home home, ProcessConfig config) {
    try {
      if (config.role() == Role.NODE) {
        NodeSettingsCheck.check(config.nodeSettings());
      } else if (config.role() == Role.KEEPER) {
        var _ = OfferSettings.in(home.folder());
        var _ = Guest.allIn(home.folder());
      }
      return Optional.empty();
    } catch (ConfigException e) {
      return Optional.of(Problem.cannotStart(e));
    }
  }

  private static Condition silent(boolean runs, long pid, ProcessConfig config, String detail) {
    Problem silence = new Problem(Problem.Kind.WAITING, runs ? "silent" : "down", detail);
    return new Condition(
        runs,
        pid,
        "",
        Stream.of(silence, DiskSpace.problem(config)).filter(Objects::nonNull).toList());
  }

  /** The last line that is not a frame of a stack trace names the root cause. */
  private static String lastWords(Home home) {
    return TextFiles.lastLines(home.log()).reversed().stream()
        .filter(line -> !line.isBlank() && !line.startsWith("\t"))
        .findFirst()
        .map(line -> ", and its log ends with: " + line)
        .orElse("");
  }
}
