package org.keelrow.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Result;
import org.keelrow.drill.run.Threads;

/** Desks that open, update and settle all through the upgrade, and what they were told. */
final class Trading implements AutoCloseable {
  private static final long PRICE = 200_000;
  private static final long FAR_OFF = 1_000_000;

  /** A contract, and what its confirmed commands add up to. One thread at a time uses it. */
  static final class Deal {
    final Desk first;
    final Desk second;
    final boolean forward;
    final String id;
    long version;
    long gain;
    boolean settled;

    Deal(Desk first, Desk second, boolean forward, String id) {
      this.first = first;
      this.second = second;
      this.forward = forward;
      this.id = id;
    }
  }

  final Queue<Deal> deals = new ConcurrentLinkedQueue<>();

  /**
   * How often each command had each outcome, by the stage in which it was sent. It is "at home" if
   * both ends are on one node.
   */
  final Map<String, Integer> outcomes = new ConcurrentSkipListMap<>();

  /** The longest that a command took, by the stage in which it was sent. */
  final Map<String, Duration> slowest = new ConcurrentSkipListMap<>();

  volatile String stage = "0 old";
  private final List<CompletableFuture<Void>> workers = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean stopping;

  /** Approves every ask, until this is closed. */
  void approveFor(Desk desk) {
    var waiting = ContractQuery.newBuilder().setParty(desk.name()).setNeedsDecision(true).build();
    var _ =
        threads.submit(
            () -> {
              while (true) {
                for (Contract c :
                    desk.ask(node -> node.listContracts(waiting)).getContractsList()) {
                  for (ContractAsk ask : c.getAsksList()) {
                    if (ask.getNeedsDecision()) {
                      desk.run(
                          "decide: {contract: '%s', ask: '%d', approve: true}"
                              .formatted(c.getId(), ask.getId()));
                    }
                  }
                }
                Threads.sleep(Duration.ofMillis(200));
              }
            });
  }

  Deal open(Desk first, Desk second, boolean forward, String hub) {
    String terms =
        forward
            ? """
              forward: {buyer: FIRST, index: C5, publisher: publisher, month: '2026-03', lots: 10,
                cut_off: %d, price: %d, buyer_collateral: 600000, seller_collateral: 600000}"""
                .formatted(FAR_OFF, PRICE)
            : "balance: {stakes: {first: 500000, second: 500000}, maturity: %d}".formatted(FAR_OFF);
    String command =
        "open: {peer: '%s', terms: {%s}, route: {via: [%s]}}".formatted(second.name(), terms, hub);
    while (true) {
      Result result = count(forward ? "open forward" : "open balance", first, second, command);
      if (Desk.isDone(result)) {
        Deal deal = new Deal(first, second, forward, result.getId());
        deals.add(deal);
        return deal;
      }
      Threads.sleep(Duration.ofSeconds(2));
    }
  }

  /** Updates one contract from both ends until the end, across its renewals. */
  void keepUpdating(Deal deal) {
    repeat(() -> update(deal, 2));
  }

  void keepOpeningAndSettling(Desk first, Desk second, boolean forward) {
    repeat(
        () -> {
          Deal deal = open(first, second, forward, "");
          update(deal, 4);
          settle(deal);
        });
  }

  void stop() {
    stopping = true;
    workers.forEach(CompletableFuture::join);
  }

  void settle(Deal deal) {
    long gain = deal.forward ? 12_345 : deal.gain;
    String price = deal.forward ? ", gain: " + gain : "";
    long seen = deal.first.contract(deal.id).getState().getVersion();
    String command = "seen_version: %d, settle: {contract: '%s'%s}".formatted(seen, deal.id, price);
    Result result = count("settle", deal.first, deal.second, command);
    if (Desk.isDone(result)) {
      deal.gain = gain;
      deal.settled = true;
    }
  }

  void update(Deal deal, int times) {
    for (int i = 0; i < times; i++) {
      boolean byFirst = i % 2 == 0;
      long cents = byFirst ? 3 : 7;
      String operation = deal.forward ? "mark: " + (PRICE + deal.version % 99) : "pay: " + cents;
      Result result =
          count(
              deal.forward ? "mark" : "pay",
              byFirst ? deal.first : deal.second,
              byFirst ? deal.second : deal.first,
              "update: {contract: '%s', operation: {%s}}".formatted(deal.id, operation));
      if (Desk.isDone(result)) {
        assertThat(result.getState().getVersion()).as(deal.id).isGreaterThan(deal.version);
        deal.version = result.getState().getVersion();
        if (!deal.forward) {
          deal.gain += byFirst ? -cents : cents;
          assertThat(result.getState().getBalance()).as(deal.id).isEqualTo(deal.gain);
        }
      }
      Threads.sleep(Duration.ofMillis(Desk.isDone(result) ? 50 : 1000));
    }
  }

  private Result count(String kind, Desk desk, Desk peer, String command) {
    String what = kind + (desk.node().equals(peer.node()) ? " at home" : "");
    String sent = stage;
    long began = System.nanoTime();
    Result result = desk.run(command);
    slowest.merge(sent, Duration.ofNanos(System.nanoTime() - began), Comparators::max);
    assertThat(result.getCode()).as(command).isNotEqualTo(ErrorCode.REQUEST_REUSED);
    String outcome =
        Desk.isDone(result)
            ? "done" + (sent.equals(stage) ? "" : " later")
            : result.getCode() + ": " + result.getDetail().replaceAll("\\b[0-9a-f]*\\d\\w*", "N");
    outcomes.merge("%-12s %-20s %s".formatted(sent, what, outcome), 1, Integer::sum);
    return result;
  }

  /** How many of these commands were both sent and done in a stage. */
  int doneIn(String stage, String what) {
    return outcomes.getOrDefault("%-12s %-20s done".formatted(stage, what), 0);
  }

  private void repeat(Runnable work) {
    workers.add(
        CompletableFuture.runAsync(
            () -> {
              while (!stopping) {
                work.run();
              }
            },
            threads));
  }

  @Override
  public void close() {
    stopping = true;
    threads.shutdownNow();
  }
}
