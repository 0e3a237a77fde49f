package org.keelrow.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.upgrade.Machines.await;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.InterestReport;
import org.keelrow.api.v1.LedgerAccount;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.upgrade.Trading.Deal;

/** Checks every contract, and every party's money to the cent, against what was confirmed. */
final class Books {
  private final List<Desk> everyone;
  private final Trading trading;
  private final Map<Desk, Long> before = new HashMap<>();

  /** Before any trade. */
  Books(List<Desk> everyone, Trading trading) {
    this.everyone = everyone;
    this.trading = trading;
    everyone.forEach(desk -> before.put(desk, worth(desk.summary())));
  }

  void cashOut() {
    for (int round = 0; round < 5; round++) {
      inParallel(trading.deals.stream().filter(deal -> !deal.settled).toList(), trading::settle);
    }
    assertThat(trading.deals.stream().filter(deal -> !deal.settled).map(deal -> deal.id)).isEmpty();
    for (Desk desk : everyone) {
      await(desk.name() + " to have nothing locked", () -> locked(desk.summary()) == 0);
    }
    for (Deal deal : trading.deals) {
      for (Desk end : List.of(deal.first, deal.second)) {
        Contract held = end.contract(deal.id);
        assertThat(held.getState().getVersion()).as("%s", held).isGreaterThan(deal.version);
        assertThat(held.getState().getGain()).as("%s", held).isEqualTo(deal.gain);
      }
    }
  }

  void checkMoney(Predicate<Desk> cheats) {
    long interest = 0;
    for (Desk desk : everyone) {
      long gains =
          trading.deals.stream()
              .mapToLong(d -> d.first.equals(desk) ? d.gain : d.second.equals(desk) ? -d.gain : 0)
              .sum();
      await("interest", () -> desk.ask(node -> node.getInterest(desk.itself())).getComplete());
      InterestReport report = desk.ask(node -> node.getInterest(desk.itself()));
      long net = report.getEarned() - report.getPaid();
      interest += net;
      PartySummary summary = desk.summary();
      assertThat(worth(summary) - requireNonNull(before.get(desk)))
          .as("%s, with gains of %d and interest of %d", desk.name(), gains, net)
          .isEqualTo(gains + net);
      assertThat(summary.getLedger().getBondsLost() > 0)
          .as("only cheats lose a bond: " + desk.name())
          .isEqualTo(cheats.test(desk));
    }
    assertThat(interest).isZero();
  }

  static <T> void inParallel(List<T> items, Consumer<T> job) {
    items.stream()
        .map(item -> CompletableFuture.runAsync(() -> job.accept(item), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** What a party has, with what it has paid the ledger. */
  private static long worth(PartySummary party) {
    LedgerAccount account = party.getLedger();
    return party.getFree() + account.getFree() + account.getFeesPaid() + account.getBondsLost();
  }

  private static long locked(PartySummary party) {
    return party.getInstalling()
        + party.getLent()
        + party.getRecovering()
        + party.getReserved()
        + party.getInPots()
        + party.getLedger().getBonded();
  }
}
