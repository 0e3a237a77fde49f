package org.keelrow.cli.client;

import java.util.List;
import org.keelrow.api.v1.Dispute;
import org.keelrow.api.v1.Lease;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;

/** Leases and disputes in words. */
final class LeaseText {
  private LeaseText() {}

  static Table list(List<Lease> leases, Times times) {
    Table table = Table.of("id", "path", ">size", ">term", "deadline", ">locked", "stage");
    for (Lease lease : leases) {
      table.row(
          Words.id(lease.getId()),
          Words.path(lease.getPathList()),
          Dollars.of(size(lease)),
          lease.getTerm(),
          isRunning(lease) ? times.relative(lease.getDeadline()) : "",
          Dollars.of(lease.getLocked()),
          stage(lease));
    }
    return table;
  }

  static void show(Lease lease, Times times, Screen screen) {
    Table facts =
        Table.facts().row("Lease", lease.getId()).row("Path", Words.path(lease.getPathList()));
    facts.row("Stage", stage(lease)).any("Reason", lease.getReason());
    facts.row("Size", Dollars.of(size(lease)));
    if (isRunning(lease)) {
      facts.row("Term", lease.getTerm() + ", which ends " + times.when(lease.getDeadline()));
      if (lease.getMandatedUntil() > 0) {
        facts.row("Mandates end", times.when(lease.getMandatedUntil()));
      }
    }
    if (lease.hasPot()) {
      int hop = lease.getPot().getHop();
      facts.row(
          "Handed off",
          times.when(lease.getPot().getHeight())
              + ", from the channel "
              + Words.path(lease.getPathList().subList(hop, hop + 2))
              + (lease.getPot().getUnjudged() ? "; its pot is not judged yet" : ""));
    }
    if (lease.getLeft().getStub() || lease.getRight().getStub()) {
      facts.row("Repaid", "the stakes; the interest waits for the verdict");
    }
    if (lease.hasDispute()) {
      facts.row("Dispute", dispute(lease.getDispute(), times));
    }
    if (lease.getLocked() > 0) {
      facts
          .row("Yours in it", Dollars.of(lease.getLocked()))
          .any("Waiting for", lease.getWaitingFor());
      facts.any("Free at the latest", lease.getBackBy() == 0 ? "" : times.when(lease.getBackBy()));
    }
    for (int hub = 0; hub < lease.getRatesPpmCount(); hub++) {
      facts.row(
          "Hub " + lease.getPath(hub + 1).getName(),
          Percent.of(lease.getRatesPpm(hub))
              + " a year, "
              + Dollars.of(lease.getInterest(hub))
              + " earned");
    }
    screen.show(facts);
  }

  static String dispute(Dispute dispute, Times times) {
    return "%s by %s; its window ends %s"
        .formatted(
            switch (dispute.getKind()) {
              case HAND_OFF -> "hand-off";
              case LONE_WITHDRAWAL -> "lone withdrawal";
              default -> "claim";
            },
            dispute.getSender().getName(),
            times.when(dispute.getEnd()));
  }

  private static boolean isRunning(Lease lease) {
    return lease.getStage() == Lease.Stage.ACTIVE || lease.getStage() == Lease.Stage.LEAVING;
  }

  private static long size(Lease lease) {
    return lease.getStakes().getFirst() + lease.getStakes().getSecond();
  }

  private static String stage(Lease lease) {
    return Words.of(lease.getStage())
        + (lease.getVerdict() == Lease.Verdict.NO_VERDICT
            ? ""
            : ", " + Words.of(lease.getVerdict()));
  }
}
