package org.keelrow.deploy;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Greeting;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;

/**
 * What a machine tells its operator.
 *
 * @param failure why it could not, or why some process may be missing from it
 * @param sawLedger as {@link Beginning#hasSeenTheLedger}, and only in the answer to a call to begin
 */
public record MachineReport(
    List<Entry> processes,
    @Nullable String failure,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sawLedger) {
  private static final int FIRST_WITH_STANDINGS = 6;

  public MachineReport(List<Entry> processes, @Nullable String failure) {
    this(processes, failure, false);
  }

  /**
   * One process.
   *
   * @param logs those that a keeper serves, or a node's own
   */
  public record Entry(
      String name, Role role, Endpoint card, List<Served> logs, Condition condition) {
    private Entry withoutStanding() {
      return new Entry(name, role, card, logs, condition.withoutStanding());
    }
  }

  static MachineReport of(Site site, String host) {
    String missing =
        new Roster(site)
            .missing().stream()
                .map(home -> home.name() + " " + Roster.MISSING.detail())
                .collect(joining("; "));
    return new MachineReport(
        site.homes().parallelStream().map(home -> entry(site, home, host)).toList(),
        missing.isEmpty() ? null : missing);
  }

  /** The tools of 0.9.0 and earlier refuse a field that they do not know. */
  MachineReport readableBy(Greeting caller) {
    return caller.highest() >= FIRST_WITH_STANDINGS
        ? this
        : new MachineReport(
            processes.stream().map(Entry::withoutStanding).toList(), failure, sawLedger);
  }

  Stream<Entry> all(Role role) {
    return processes.stream().filter(process -> process.role == role);
  }

  private static Entry entry(Site site, Home home, String host) {
    ProcessConfig config = home.config();
    return new Entry(
        home.name(),
        config.role(),
        home.cardOn(host),
        config.role() == Role.NODE ? List.of(home.asServed()) : config.serves(),
        Condition.of(site, home));
  }
}
