package org.keelrow.deploy;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;

/**
 * What a machine tells its operator.
 *
 * @param failure why it could not, in which case there are no processes
 * @param sawLedger as {@link Beginning#hasSeenTheLedger}, and only in the answer to a call to begin
 */
public record MachineReport(
    List<Entry> processes,
    @Nullable String failure,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sawLedger) {
  public MachineReport(List<Entry> processes, @Nullable String failure) {
    this(processes, failure, false);
  }

  /**
   * One process.
   *
   * @param logs those that a keeper serves, or a node's own
   */
  public record Entry(
      String name, Role role, Endpoint card, List<Served> logs, Condition condition) {}

  static MachineReport of(Site site, String host) {
    return new MachineReport(
        site.homes().parallelStream().map(home -> entry(site, home, host)).toList(), null);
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
