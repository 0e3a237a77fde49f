package org.keelrow.deploy;

import java.util.Collection;
import java.util.List;
import org.keelrow.net.ConfigException;
import org.keelrow.net.EditionInForce;
import org.keelrow.net.OperatorsWord;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Role;

/** Tells a machine's new nodes and replicas to begin, which no start does by itself. */
public record Beginning(Site site) {
  /** Whom to tell. Replicas are left out if their ledger is known to have run. */
  public static List<Role> roles(boolean hasLedgerRun) {
    return hasLedgerRun ? List.of(Role.NODE) : List.of(Role.NODE, Role.LEDGER);
  }

  /** Returns whether the process has heard it. One that has begun before ignores it. */
  public static boolean tell(ProcessConfig process) {
    return OperatorsWord.tell(process, OperatorsWord.BEGIN).isPresent();
  }

  /** Whether a node or keeper here has ever heard from the ledger. */
  public boolean hasSeenTheLedger() {
    return configsOf(List.of(Role.NODE, Role.KEEPER)).stream()
        .anyMatch(config -> EditionInForce.isNotedIn(config.data()));
  }

  public List<Home> homesOf(Collection<Role> roles) {
    return site.homes().stream().filter(home -> isOneOf(roles, home)).toList();
  }

  void tellAll(Collection<Role> roles) {
    configsOf(roles).parallelStream().forEach(Beginning::tell);
  }

  private List<ProcessConfig> configsOf(Collection<Role> roles) {
    return homesOf(roles).stream().map(Home::config).toList();
  }

  private static boolean isOneOf(Collection<Role> roles, Home home) {
    try {
      return roles.contains(home.config().role());
    } catch (ConfigException shownByStatus) {
      return false;
    }
  }
}
