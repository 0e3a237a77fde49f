package org.keelrow.cli.network;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.LedgerSeats;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.SeatChange;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.rules.Refused;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keelrow replica admit} and {@code keelrow replica remove}. */
abstract class SeatCommands implements Callable<Integer> {
  @Mixin private SiteOption folder;
  @Mixin private Screen screen;

  @Command(
      name = "admit",
      description =
          "Give seats to new replicas that run. Run it on the machines of a majority of the present ones")
  static final class Admit extends SeatCommands {
    @Parameters(
        paramLabel = "CARD",
        arity = "1..*",
        description = "What 'keelrow replica add' printed")
    private List<Endpoint> cards;

    @Override
    SeatChange changeAt(Site site) {
      return SeatChange.admitting(cards);
    }
  }

  @Command(
      name = "remove",
      description =
          "Take replicas' seats away. Run it on the machines of a majority of the present ones")
  static final class Remove extends SeatCommands {
    @Parameters(paramLabel = "CARD", arity = "1..*", description = "From 'keelrow cards'")
    private List<Endpoint> cards;

    @Option(
        names = "--without-absent",
        description = "Go on even if a member that has been off for 14 days then knows no replica")
    private boolean forsakeAbsent;

    @Override
    SeatChange changeAt(Site site) {
      KnownSeats known = new LedgerSeats(site).known();
      for (Endpoint card : cards) {
        if (known.seats().of(card.fingerprint()).isEmpty() && !known.hasLeft(card.fingerprint())) {
          throw Failure.refused("The ledger has no replica " + card + ". See 'keelrow cards'.");
        }
      }
      return SeatChange.removing(cards, forsakeAbsent);
    }
  }

  abstract SeatChange changeAt(Site site);

  @Override
  public Integer call() throws InterruptedException {
    Site site = folder.existing();
    SeatChange change = changeAt(site);
    Set<String> said = new HashSet<>();
    try (var operator = new ReplicaOperator(site, change.leaving())) {
      Seats seats =
          change.carryOut(
              operator.replicas,
              why -> {
                if (said.add(why)) {
                  screen.note("Waiting, since " + why + ".");
                }
              });
      screen.say("The ledger has " + Words.count(seats.seats().size(), "replica") + ":");
      seats.replicas().forEach(card -> screen.say("  " + Cards.of(card)));
      return 0;
    } catch (Refused why) {
      throw ReplicaOperator.failure("Nothing was changed", why);
    }
  }
}
