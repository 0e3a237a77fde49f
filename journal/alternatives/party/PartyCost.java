package org.keelrow.sim;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.*;

/**
 * Bytes allocated and CPU time for an open, an update and an exit, with no real signatures. Compile
 * it against the simulator's test classes. It prints the least of 16 rounds.
 */
public final class PartyCost {
  static final int TRADERS = 40, LEASES = 2000;
  static final com.sun.management.ThreadMXBean THREAD =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final long[][] LEAST = new long[3][2];

  public static void main(String[] args) {
    for (int round = 0; round < 16; round++) {
      BareParties parties = new BareParties(TRADERS, 3, Stamps::keyOf, _ -> Stamps.SCHEME);
      var terms = new BalanceTerms(new Amounts(100_00, 100_00), 1_000_000).toBlob();
      Route route = Route.via(List.of(TRADERS, TRADERS + 1, TRADERS + 2));
      List<Hash> contracts = new ArrayList<>();
      for (int i = 0; i < LEASES; i++) {
        var open = new Command.Open(2 * i % TRADERS + 1, BalanceRules.NAME, terms, "", route);
        parties.get(2 * i % TRADERS).party().onCommand(i, "open-" + i, open);
        contracts.add(open.terms(2 * i % TRADERS, "open-" + i).address());
      }
      measure(0, parties::settle);
      for (int i = 0; i < LEASES; i++) {
        var update = new Command.Update(contracts.get(i), new BalancePayment(7).toBlob());
        parties.get(2 * i % TRADERS).party().onCommand(i, "pay-" + i, update);
      }
      measure(1, parties::settle);
      if (parties.done != 2 * LEASES) throw new AssertionError(parties.done);
      run(parties, 2 * parties.network.params().window());
      parties.stop(TRADERS + 1);
      for (int hub : List.of(TRADERS, TRADERS + 2)) {
        int channel = parties.get(hub).directory().neighbours(hub).get(TRADERS + 1);
        parties.get(hub).party().onCommand(0, "close", new Command.CloseChannel(channel, ""));
      }
      measure(2, () -> run(parties, 8));
    }
    System.out.printf(
        "open %d B %.1f us, update %d B %.1f us, exit %d B %.1f us%n",
        LEAST[0][0] / LEASES, LEAST[0][1] / 1e3 / LEASES,
        LEAST[1][0] / LEASES, LEAST[1][1] / 1e3 / LEASES,
        LEAST[2][0] / LEASES, LEAST[2][1] / 1e3 / LEASES);
  }

  static void run(BareParties parties, int blocks) {
    for (int block = 0; block < blocks; block++) {
      parties.nextBlock();
      parties.settle();
    }
  }

  static void measure(int what, Runnable work) {
    long[] before = {THREAD.getCurrentThreadAllocatedBytes(), THREAD.getCurrentThreadCpuTime()};
    work.run();
    long[] after = {THREAD.getCurrentThreadAllocatedBytes(), THREAD.getCurrentThreadCpuTime()};
    for (int i = 0; i < 2; i++) {
      long spent = after[i] - before[i];
      LEAST[what][i] = LEAST[what][i] == 0 ? spent : Math.min(LEAST[what][i], spent);
    }
  }
}
