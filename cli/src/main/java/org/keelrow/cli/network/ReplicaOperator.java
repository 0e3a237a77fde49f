package org.keelrow.cli.network;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.LedgerSeats;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.client.Census;
import org.keelrow.ledger.client.Operator;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Monitor;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Speaks for the replicas on this machine, with their own identities. */
final class ReplicaOperator implements AutoCloseable {
  private static final int CENSUS_WAIT_S = 5;
  private static final int SETTLING_WAIT_S = 60;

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

  /**
   * Refuses if this edition would leave a process behind, or a member undefended. Those that are
   * starting get a while to show themselves.
   */
  void requireNobodyBehind(int edition) throws InterruptedException {
    for (int second = 0; ; second++) {
      Census census = replicas.ledger().census().join();
      String cost = new Releases(census).costOf(edition);
      if (census.inForce() >= edition || (census.settled() && cost.isEmpty())) {
        return;
      } else if (!cost.isEmpty() && second >= CENSUS_WAIT_S) {
        throw Failure.refused(
            "The rules were not changed. "
                + cost
                + " Upgrade and start them, or give --leave-behind.");
      }
      Refusal.NOT_READY.unless(second < SETTLING_WAIT_S, "a replica keeps restarting");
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
