package org.keelrow.cli.network;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.NodeRecovery;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The one way on for a node whose keepers cannot say that it has all its saves. */
@Command(
    name = "recover",
    description =
        "Show what a node's disk and its keepers hold, and let it go on from the best of them. It"
            + " asks before it accepts any loss")
public final class RecoverCommand implements Runnable {
  @Parameters(paramLabel = "NODE", description = "As 'keelrow status' names it")
  private String name;

  @Option(names = "--show", description = "Only show, and change nothing")
  private boolean onlyShow;

  @Option(
      names = "--without",
      paramLabel = "CARD",
      split = ",",
      description = "Take this keeper's disk to be lost, whatever it says")
  private List<Endpoint> without = List.of();

  @Option(
      names = "--lose-after",
      paramLabel = "CODE",
      description = "In place of a yes: accept the loss that an earlier run showed with this code")
  private Optional<String> loseAfter = Optional.empty();

  @Mixin private SiteOption folder;
  @Mixin private Screen screen;

  @Override
  public void run() {
    Home node = folder.node(name);
    var recovery = new NodeRecovery(node, without.stream().map(Endpoint::fingerprint).toList());
    Recovery found = recovery.survey();
    List<Endpoint> keepers = found.keepers().stream().map(Recovery.Disk::keeper).toList();
    if (!without.stream().allMatch(keeper -> Rewiring.lists(keepers, keeper))) {
      throw Failure.refused("--without takes only keepers of " + name + ". See 'keelrow cards'.");
    }
    screen.show(table(found));
    screen.blank();
    if (!found.isNeeded()) {
      if (found.needsDamagedCopies()) {
        throw Failure.refused(
            name
                + " cannot go on, since every keeper that is ahead of its disk has damaged records. Start a keeper that has a sound copy, or put back the node's latest data.");
      }
      sayNotNeeded();
      return;
    }
    explain(found);
    if (found.mayLoseSaves() && node.config().standby() instanceof ProcessConfig.OtherCopy other) {
      screen.say(
          "Its other copy, at %s, may hold more. Run this with --show there, and recover the copy that is further on."
              .formatted(other.address()));
    }
    if (onlyShow) {
      return;
    }
    Site site = folder.existing();
    requireRunning(site);
    if (found.mayLoseSaves() || !found.absent().isEmpty()) {
      requireConsent(found);
      // The prompt may have been open for long, and a node is not stopped just to be refused.
      if (loseAfter.isEmpty() && !recovery.surveyAgain(found).isNeeded()) {
        sayNotNeeded();
        return;
      }
    }
    apply(site, recovery, found);
  }

  private void sayNotNeeded() {
    screen.say(name + " can go on by itself, so there is nothing to recover.");
  }

  private Table table(Recovery found) {
    Table table = Table.of("disk", "state", "holds", "");
    Position saved = found.lastSave();
    table.row(
        name,
        "the node",
        holds(found.onDisk()),
        saved.equals(Position.START) ? "" : "has saved " + holds(saved));
    for (Recovery.Disk disk : found.keepers()) {
      Summary summary = disk.summary();
      String keeper = disk.keeper().fingerprint().brief() + " at " + disk.keeper().address();
      if (summary == null) {
        table.row(keeper, "absent", "unknown", "");
      } else {
        table.row(
            keeper,
            Words.of(summary.status()),
            holds(summary.head()),
            summary.filesAside() ? "has set damaged files aside" : "");
      }
    }
    return table;
  }

  private static String holds(Position last) {
    return last.equals(Position.START)
        ? "nothing"
        : "entry %s of epoch %x".formatted(Words.number(last.seq()), last.epoch());
  }

  private void explain(Recovery found) {
    screen.say(name + " can go on from " + holds(found.reachable()) + ".");
    if (found.isSuperseded()) {
      screen.say(
          "The ledger shows that it was recovered or restored after that. All that it has saved since would be lost, and that copy would stop.");
      screen.say(
          "If any of that copy's keepers is left, name them with 'keelrow keeper use' instead.");
    } else if (found.lastSave().isAfter(found.reachable())) {
      screen.say("It has saved more than that, and all of the rest would be lost.");
    } else if (found.mayLoseSaves()) {
      screen.say("It may have saved more than that, on disks that are now lost, old or absent.");
    } else if (!found.absent().isEmpty()) {
      screen.say("That loses no save, unless a keeper that answers lies or has an old disk.");
    } else {
      screen.say("That loses no save.");
      return;
    }
    if (!found.absent().isEmpty()) {
      screen.say(
          "Bring these keepers back if you can: "
              + found.absent().stream()
                  .map(keeper -> keeper.address().toString())
                  .collect(joining(", "))
              + ". Going on declares their disks lost.");
      screen.say("If half are gone for good, it also needs new ones: see 'keelrow keeper use'.");
    }
    screen.say(
        "A node that has lost a save may sign from an old version, and lose money or a bond.");
    screen.say(
        found.givesUpSaves()
            ? "A revocation may be lost too, so going on revokes every token and writes a new operator.token."
            : "It may also take a revoked token again, so check 'keelrow token list' afterwards.");
  }

  private void requireConsent(Recovery found) {
    if (!loseAfter
        .map(found::isCoveredBy)
        .or(() -> screen.confirm("Type yes to give up any later save: "))
        .orElse(false)) {
      throw Failure.refused(
          (loseAfter.isPresent() ? "That code is not for the loss that is shown above. " : "")
              + "Nothing was changed. To give up any later save, add --lose-after="
              + found.consent()
              + ".");
    }
  }

  private void requireRunning(Site site) {
    if (RunLock.isHidden(site)) {
      throw Failure.refused(
          "This machine runs in another container or as another user. Run this there.");
    }
    if (!RunLock.isHeld(site)) {
      throw Failure.refused(
          "Nothing was changed, since only a running node takes a yes. Run 'keelrow up' here, and then this again.");
    }
  }

  private void apply(Site site, NodeRecovery recovery, Recovery found) {
    requireRunning(site);
    Home node = recovery.node();
    List<String> before = RunLock.lastStarted(node);
    Optional<ProcessHandle> running = RunLock.process(site, node);
    if (running.isPresent()) {
      RunCommands.end(running.get());
      screen.effects().partlyDone(name + " was stopped, and is started again by itself.");
    }
    recovery.accept(found, () -> RunLock.hurry(node));
    screen
        .effects()
        .sending("The node goes on from there, unless it or one of its keepers restarts first.");
    // The node found that fault before it had the yes, and keeps it until it looks again.
    Background.await(
        () ->
            !found.isSuperseded()
                || !Condition.of(site, node).problems().contains(Problem.SUPERSEDED),
        Background.START_PATIENCE,
        name + " " + Problem.SUPERSEDED.detail() + ".");
    RunCommands.awaitRestart(site, node, before, screen);
  }
}
