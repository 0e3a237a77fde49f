package org.keelrow.cli.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.keelrow.api.v1.DeclineLease;
import org.keelrow.api.v1.HandOffLease;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.cli.text.Times;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The locks that carry contracts through hubs. */
@Command(name = "lease", description = "See and end the locks that carry contracts through hubs")
public final class LeaseCommands {
  private static final List<Lease.Stage> NOT_ENDED =
      List.of(
          Lease.Stage.INSTALLING, Lease.Stage.ACTIVE, Lease.Stage.LEAVING, Lease.Stage.RECOVERING);

  @Command(description = "List leases")
  void list(
      @Option(
              names = "--through",
              paramLabel = "PARTY",
              defaultValue = "",
              description = "Only with this party on the path")
          String through,
      @Option(
              names = "--stage",
              paramLabel = "STAGE",
              description =
                  "installing, active, leaving, recovering or ended. Default: all but ended")
          Optional<Lease.Stage> stage,
      @Option(
              names = "--due-in",
              paramLabel = "TIME",
              description = "Only with a deadline this near, such as 6h")
          Optional<Duration> due,
      @Mixin Pages pages,
      @Mixin Session session) {
    Times times = session.times();
    var query = LeaseQuery.newBuilder().setParty(session.party()).setThrough(through);
    query.addAllStages(stage.map(List::of).orElse(NOT_ENDED));
    due.ifPresent(span -> query.setDeadlineBefore(times.heightAt(times.now().plus(span))));
    LeasePage page = pages.fetch(query.build(), session.calls()::listLeases);
    session.print(
        page, screen -> screen.show(LeaseText.list(page.getLeasesList(), times), "No leases."));
  }

  @Command(description = "Show a lease")
  void show(
      @Parameters(paramLabel = "LEASE", description = Lookup.LEASE) String name,
      @Mixin Session session) {
    Lease lease = Lookup.lease(session, name);
    session.print(lease, screen -> LeaseText.show(lease, session.times(), screen));
  }

  @Command(description = "As a hub, decline a lease's next renewal")
  void decline(
      @Parameters(paramLabel = "LEASE", description = Lookup.LEASE) String name,
      @Mixin Order order) {
    Session session = order.session();
    String lease = Lookup.leaseId(order, name);
    order.send(
        Request.newBuilder().setDeclineRenewal(DeclineLease.newBuilder().setLease(lease)),
        _ ->
            "It will not be renewed. Its term ends "
                + session.times().when(Lookup.lease(session, lease).getDeadline())
                + ".");
  }

  @Command(name = "hand-off", description = "Leave a lease now, by putting its money on the ledger")
  void handOffLease(
      @Parameters(paramLabel = "LEASE", description = Lookup.LEASE) String name,
      @Mixin Order order) {
    handOff(order, Lookup.leaseId(order, name));
  }

  static void handOff(Order order, String leaseOrContract) {
    order.send(
        Request.newBuilder().setHandOff(HandOffLease.newBuilder().setId(leaseOrContract)),
        _ -> "Handed off. The collateral is on the ledger, and the contract goes on.");
  }
}
