package org.keelrow.cli.network;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.keelrow.cli.text.Effects;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.LedgerSeats;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.client.Operator;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.client.Undefended;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Monitor;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Speaks for the replicas on this machine, with their own identities. */
final class ReplicaOperator implements AutoCloseable {
  private static final int KEEPERS_WAIT_S = 15;

  final Operator replicas;

  /** Takes all that have a seat and run, or one if none runs. One that stays does the work. */
  ReplicaOperator(Site site, List<Endpoint> leaving) {
    Seats seats = new LedgerSeats(site).known().seats();
    List<Home> seated =
        site.homes().stream()
            .filter(home -> home.config().role() == ProcessConfig.Role.LEDGER)
            .filter(home -> Rewiring.lists(seats.replicas(), home.endpoint()))
            .sorted(Comparator.comparing(home -> Rewiring.lists(leaving, home.endpoint())))
            .toList();
    if (seated.isEmpty()) {
      throw Failure.refused(
          site.folder() + " has no replica that has a seat. Run it where one is.");
    }
    List<Home> running =
        seated.stream().filter(home -> Monitor.ask(home.config()).isPresent()).toList();
    this.replicas =
        new Operator(
            (running.isEmpty() ? seated.subList(0, 1) : running)
                .stream()
                    .map(
                        home ->
                            new Operator.Key(
                                home.endpoint(), Identity.read(home.config().identity())))
                    .toList(),
            site.genesis().network());
  }

  /** Lets the ledger make blocks again, once all members but these have their keepers back. */
  void liftHold(List<String> forsaken, Effects effects) throws InterruptedException {
    for (int second = 0; ; second++) {
      Undefended others = replicas.ledger().liftHold(List.of()).join();
      if (!others.parties().isEmpty() && !forsaken.isEmpty()) {
        others = forsake(forsaken, effects);
      }
      if (others.parties().isEmpty()) {
        return;
      } else if (second == KEEPERS_WAIT_S) {
        throw Failure.refused(
            "Nothing was changed. The ledger makes no block, and waits for "
                + others.inWords(Integer.MAX_VALUE)
                + ". Upgrade and start them, since only a node can show who its keepers are. To go on without that, name those parties with --undefended. Unless their keepers run this release, a stale claim can then take their money.");
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private Undefended forsake(List<String> parties, Effects effects) {
    effects.sending("The ledger may now make blocks. See 'keelrow status'.");
    Undefended others;
    try {
      others = replicas.ledger().liftHold(parties).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Refused why && !why.code().isTransient()) {
        effects.answered();
      }
      throw e;
    }
    effects.answered();
    if (others.parties().isEmpty()) {
      effects.partlyDone(
          "The ledger now makes blocks, and will not wait again for the keepers of "
              + String.join(", ", parties)
              + ".");
    }
    return others;
  }

  /** Gives keepers that are starting a while to follow the ledger. */
  void awaitKeepers() throws InterruptedException {
    for (int second = 0; ; second++) {
      try {
        replicas.ledger().requireKeepers().join();
        return;
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof Refused why) || why.code() != Refusal.NOT_READY) {
          throw e;
        } else if (second == KEEPERS_WAIT_S) {
          throw Failure.refused(
              "The rules were not changed, since "
                  + why.detail()
                  + ". Upgrade and start them or, if they are gone, give --without-absent.");
        }
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  /** The words say what a final refusal has left as it was. */
  static Failure failure(String unchanged, Refused why) {
    if (why.code() == Refusal.NEEDS_APPROVAL) {
      return new Failure(
          Failure.Exit.PENDING,
          "It is not done yet, since "
              + why.detail()
              + ". Run the same command on other replicas' machines within a day. A replica that restarts forgets its approval.");
    }
    return why.code().isTransient()
        ? new Failure(
            Failure.Exit.UNAVAILABLE,
            "It may not be done, since " + why.detail() + ". It is safe to run this again.")
        : Failure.refused(unchanged + ", since " + why.detail() + ".");
  }

  @Override
  public void close() {
    replicas.close();
  }
}
