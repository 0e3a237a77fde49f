package org.keelrow.cli.network;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.EarlierReplicas;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.LedgerSeats;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Monitor;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.rules.Refused;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changing the replicas, and upgrading the ledger's rules, while the network runs. */
@Command(
    name = "replica",
    subcommands = {SeatCommands.Admit.class, SeatCommands.Remove.class},
    description = "Add, remove or replace replicas of the ledger, or upgrade its rules")
public final class ReplicaCommands {
  private static final String SAME_RULES = "The rules were not changed";

  @Command(description = "Make a replica on this machine, and print its card")
  void add(
      @Mixin NewProcess process,
      @Option(
              names = "--replaces",
              paramLabel = "CARD",
              description =
                  "The replica whose seat it takes, from 'keelrow cards'. Default: it waits for 'keelrow replica admit'")
          @Nullable Endpoint old,
      @Mixin Screen screen) {
    screen.say(Cards.of(process.newcomers().addReplica(process.server(), old)));
  }

  @Command(
      description =
          "Swap a replica for a new one in this machine's configs. Run it on every replica's machine")
  void replace(
      @Parameters(paramLabel = "OLD", description = "Its card, from 'keelrow cards'") Endpoint old,
      @Parameters(paramLabel = "NEW", description = "The card that 'keelrow replica add' printed")
          Endpoint next,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Site site = folder.existing();
    if (site.homes().stream()
        .map(home -> KnownSeats.of(home.config()).seats().replicas())
        .noneMatch(ledger -> ledger.contains(old) || ledger.contains(next))) {
      throw Failure.refused("The ledger has no such replica. See 'keelrow cards'.");
    }
    for (Home home : site.homes()) {
      if (home.config().role() == ProcessConfig.Role.LEDGER
          && Rewiring.lists(List.of(old), home.endpoint())
          && hasLastCopy(home)) {
        throw Failure.refused(
            "Nothing was changed, since "
                + home.name()
                + " has the only whole archive. Wait until another replica has copied it.");
      }
    }
    if (!old.fingerprint().equals(next.fingerprint())
        && site.homes().stream().anyMatch(home -> home.config().role() == ProcessConfig.Role.LEDGER)
        && new LedgerSeats(site).isNeeded(old)) {
      throw Failure.refused(
          "Nothing was changed, since most of the replicas would then be down or yet to catch up. Replace one at a time, while the others serve.");
    }
    EarlierReplicas.note(site);
    swap(site, old, next, screen);
  }

  private static boolean hasLastCopy(Home replica) {
    return Monitor.ask(replica.config()).stream()
        .flatMap(report -> report.problems().stream())
        .anyMatch(problem -> problem.cause().equals(Archive.LAST_COPY));
  }

  @Command(
      description =
          "Finalise an upgrade: put this release's edition in force, for good. Run it on a replica's machine,"
              + " once every replica has this release. With --issuer, run it on those of a majority")
  void upgrade(
      @Option(
              names = "--leave-behind",
              description =
                  "Go on though some nodes or keepers still run an earlier release. 'keelrow status' shows them")
          boolean leaveBehind,
      @Mixin IssuerOption issuers,
      @Mixin SiteOption folder,
      @Mixin Screen screen)
      throws InterruptedException {
    try (var operator = new ReplicaOperator(folder.existing(), List.of())) {
      List<NamedIssuer> named = issuers.named();
      if (!leaveBehind) {
        operator.requireNobodyBehind(Edition.LATEST);
      }
      Status.Rules rules = operator.replicas.upgrade(named);
      screen.say(
          "The ledger follows %s from block %s on."
              .formatted(rules.edition(), Words.number(rules.from())));
      if (!rules.edition().issuers().isEmpty()) {
        screen.say("'keelrow issuer list' shows its issuers.");
      }
    } catch (Refused why) {
      throw ReplicaOperator.failure(SAME_RULES, why);
    } catch (CompletionException e) {
      if (e.getCause() instanceof Refused why) {
        throw ReplicaOperator.failure(SAME_RULES, why);
      }
      throw e;
    }
  }

  /** Returns the processes whose configs changed. */
  static List<Home> swap(Site site, Endpoint old, Endpoint next, Screen screen) {
    Rewiring rewiring = new Rewiring(site);
    List<Home> changed = rewiring.replace(old, next);
    screen.effects().sending("The configs here are changed. Put that right, and run it again.");
    rewiring
        .retire(old, next)
        .ifPresent(
            home ->
                screen.say(
                    "Retired " + home.name() + ". Its data stays in " + home.folder() + "."));
    screen.say(
        changed.isEmpty()
            ? "No config here names it."
            : "Changed the configs of "
                + changed.stream().map(Home::name).collect(joining(", "))
                + ".");
    return changed;
  }
}
