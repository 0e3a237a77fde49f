package org.keelrow.cli.network;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.client.Census;
import org.keelrow.ledger.client.Operator;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Role;

/** Who runs what across the network, in words. */
record Releases(Census census) {
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  /** Asks a replica of this machine. It is empty if that cannot tell in good time. */
  static Optional<Census> ask(Site site, Home replica) {
    var key = new Operator.Key(replica.endpoint(), Identity.read(replica.config().identity()));
    try (var operator = new Operator(List.of(key), site.genesis().network())) {
      return operator
          .ledger()
          .census()
          .handle((census, _) -> Optional.ofNullable(census))
          .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
  }

  /**
   * It says nothing while all run one release, whose edition is in force.
   *
   * @param seats how many replicas the ledger has
   */
  void show(Screen screen, int seats) {
    int next =
        census.groups().stream()
            .filter(group -> group.role() == Role.LEDGER)
            .mapToInt(Census.Group::edition)
            .max()
            .orElse(0);
    if (next <= census.inForce()
        && census.groups().stream().map(Census.Group::release).distinct().count() == 1) {
      return;
    }
    Table table = Table.of("in the network", "release", ">its edition", "such as");
    for (Census.Group group : census.groups()) {
      table.row(counted(group), group.release(), group.edition(), group.processes().inWords());
    }
    screen.say("");
    screen.show(table, "");
    List<Census.Group> tooOld = census.lacking(census.inForce());
    if (!tooOld.isEmpty()) {
      screen.say(
          "Too old for edition %d, and so must upgrade: %s."
              .formatted(census.inForce(), listed(tooOld)));
    }
    if (next > census.inForce()) {
      screen.say("Edition %d is in force. %s".formatted(census.inForce(), outlook(next, seats)));
      if (census.away().count() > 0 && !census.mayBeUndefended()) {
        screen.say(
            "Members whose nodes are off, or do not serve yet: %s. One that is off can upgrade when it is back."
                .formatted(census.away().inWords()));
      }
    }
  }

  /** The census lacks a replica that does not answer, and all that follow only that one. */
  String outlook(int edition, int seats) {
    int heard =
        census.groups().stream()
            .filter(group -> group.role() == Role.LEDGER)
            .mapToInt(group -> group.processes().count())
            .sum();
    String cost = costOf(edition);
    if (heard < seats) {
      return "Only %d of %d replicas say what they run, so some processes may be missing here. Edition %d cannot be finalised until all do. %s"
          .formatted(heard, seats, edition, cost)
          .strip();
    } else if (!cost.isEmpty()) {
      return cost;
    }
    return census.settled()
        ? "Finalising edition %d with 'keelrow replica upgrade' would leave nobody behind that runs."
            .formatted(edition)
        : "A replica has just started, so some processes may be missing here.";
  }

  /** What it would cost to put this edition in force now, in whole sentences. It may be empty. */
  String costOf(int edition) {
    List<Census.Group> behind =
        census.lacking(edition).stream()
            .filter(group -> group.edition() >= census.inForce())
            .toList();
    StringBuilder cost = new StringBuilder();
    if (behind.stream().anyMatch(group -> group.role() == Role.LEDGER)) {
      cost.append("Edition %d cannot be finalised until every replica has it. ".formatted(edition));
    }
    if (!behind.isEmpty()) {
      cost.append(
          "Finalising edition %d would leave behind %s. ".formatted(edition, listed(behind)));
    }
    if (behind.stream().anyMatch(group -> group.edition() < Census.OLDEST_SERVED)) {
      cost.append(
          "Those of 0.7.0 or earlier answer no dispute, so a stale claim could take their members' money. ");
    }
    if (census.mayBeUndefended()) {
      cost.append(
          "Some members' nodes are off or do not serve yet (%s), and unless their keepers run 0.8.0 or later, a stale claim could take their money."
              .formatted(census.away().inWords()));
    }
    return cost.toString().strip();
  }

  private static String listed(List<Census.Group> groups) {
    return groups.stream()
        .map(
            group ->
                "%s of %s (%s)"
                    .formatted(counted(group), group.release(), group.processes().inWords()))
        .collect(joining(" and "));
  }

  private static String counted(Census.Group group) {
    int count = group.processes().count();
    String kind = group.role() == Role.LEDGER ? "replica" : Words.of(group.role());
    return Words.number(count) + " " + kind + (count == 1 ? "" : "s");
  }
}
