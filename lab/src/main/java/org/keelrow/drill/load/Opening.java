package org.keelrow.drill.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.RouteChoice;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.run.Contract;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.NodeApi;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;

/** Opens the book, before time 0. */
public final class Opening {
  private static final int ATTEMPTS = 3;

  /** An open missed its arm-by, or a hub kept declining it because it would have. */
  private static final Set<ErrorCode> TOO_BUSY = Set.of(ErrorCode.EXPIRED, ErrorCode.NO_CAPACITY);

  /** With too few opens to measure, it expects this many a second. */
  private static final double CAUTIOUS_RATE = 200;

  /** For whatever else must be done between the last open and time 0. */
  private static final double SPARE_SECONDS = 8;

  private final Run run;
  private final Complaints complaints;
  private final List<Contract> opened = new ArrayList<>();
  private final Portfolios portfolios;
  private int retried;
  private long startHeight;
  private long firstHeight;
  private long sharedDeadline;
  private double seconds;

  public Opening(Run run) {
    this.run = run;
    this.complaints = new Complaints(run);
    this.portfolios = new Portfolios(run);
  }

  public Portfolios portfolios() {
    return portfolios;
  }

  public void open() {
    startHeight = run.chain().height();
    Map<Boolean, List<Deal>> deals =
        run.market().book().stream().collect(Collectors.partitioningBy(Deal::sharesDeadline));

    List<Deal> ordinary = deals.getOrDefault(false, List.of());
    List<Deal> sharing = deals.getOrDefault(true, List.of());
    portfolios.startCurves();
    openAll(ordinary.stream().filter(deal -> !deal.portfolio()).toList());
    if (run.scenario().book().portfolios() > 0) {
      portfolios.awaitTheFirstCurve();
      openAll(ordinary.stream().filter(Deal::portfolio).toList());
    }
    Scenario.SharedDeadline shared = run.scenario().book().sharedDeadline();
    if (shared != null) {
      chooseDeadline(shared, sharing.size() / Math.max(CAUTIOUS_RATE, ordinary.size() / seconds));
      openAll(sharing);
    }
    portfolios.takePositions();
    if (run.scenario().book().startAtRenewal()) {
      firstHeight = startHeight + run.scenario().book().renewAfterBlocks();
    }
    int count =
        run.driver()
            .call(
                () -> {
                  // In the order of the plan, so that the seed decides which contracts are busiest.
                  opened.sort(Comparator.comparingInt(contract -> contract.deal().number()));
                  opened.forEach(run.contracts()::add);
                  return opened.size() + portfolios.count();
                });
    run.log("opened %d contracts in %.1f s".formatted(count, seconds));
  }

  /** Waits for the block from which a shared deadline was counted, or for that of the renewals. */
  public void awaitFirstHeight() {
    if (firstHeight > 0 && run.chain().height() > firstHeight) {
      run.log(
          "time 0 is "
              + (run.chain().height() - firstHeight)
              + " blocks later than the shared deadline or the renewals were planned for");
    }
    if (run.awaitNone(
            "blocks before time 0", () -> (int) Math.max(0, firstHeight - run.chain().height()))
        > 0) {
      throw new DrillException("The ledger has stopped making blocks.");
    }
  }

  public void report(ObjectNode book) {
    book.put("contracts", opened.size() + portfolios.count())
        .put("portfolios", portfolios.count())
        .put("seconds", Math.round(seconds * 10) / 10.0)
        .put("retried", retried);
  }

  /** A lease's deadline is fixed when it is opened, so time 0 must be chosen before that. */
  private void chooseDeadline(Scenario.SharedDeadline shared, double expectedSeconds) {
    Params params = run.network().params();
    long now = run.chain().height();
    long ahead = run.scenario().blocksIn(shared.atS());
    long ready = now + 1 + run.scenario().blocksIn(2 * expectedSeconds + SPARE_SECONDS);
    // A first deadline is more than two windows after arm-by, which is a window after the open.
    long wanted = ready + Math.max(ahead, 3L * params.window() + 2);
    sharedDeadline = Math.min(wanted, now + params.lease() - 1);
    firstHeight = sharedDeadline - ahead;
  }

  private void openAll(List<Deal> deals) {
    long started = System.nanoTime();
    int left =
        run.forAll("opening the book", deals, this::nodesOf, (deal, done) -> open(deal, 1, done));
    if (left > 0) {
      throw new DrillException(left + " of the book's opens had no outcome.");
    }
    seconds += (System.nanoTime() - started) / 1e9;
  }

  private Set<NodeApi> nodesOf(Deal deal) {
    return Stream.concat(Stream.of(deal.first(), deal.second()), deal.hubs().stream())
        .map(run::nodeOf)
        .collect(Collectors.toSet());
  }

  private void open(Deal deal, int attempt, Runnable done) {
    RouteChoice.Builder route = Requests.via(deal.hubs());
    if (deal.sharesDeadline()) {
      route.setDeadline(sharedDeadline).setRenewAt(firstHeight).setStay(true);
    } else if (run.scenario().book().renewAfterBlocks() > 0) {
      route.setRenewAt(startHeight + run.scenario().book().renewAfterBlocks());
    }
    long from = run.scenario().book().lifeFromStart() ? startHeight : run.chain().height();
    long cutOff = (deal.sharesDeadline() ? sharedDeadline : from) + deal.life();
    Driver.Callback next =
        (result, _) -> {
          complaints.note("an open of the book", result);
          if (Requests.isDone(result)) {
            if (!deal.portfolio()) {
              opened.add(new Contract(deal, Hash.parse(result.getId()), cutOff));
            }
            decline(deal, deal.sharesDeadline() ? 0 : deal.hubs().size(), result, done);
          } else if (TOO_BUSY.contains(result.getCode()) && attempt < ATTEMPTS) {
            // On a fast clock, processes that have only just started can miss an arm-by.
            retried++;
            open(deal, attempt + 1, done);
          } else {
            done.run();
          }
        };
    if (deal.portfolio()) {
      portfolios.open(deal, route, next);
    } else {
      run.driver().send(deal.first(), Requests.open(run.market(), deal, cutOff, route), deal, next);
    }
  }

  /** Has each hub from this place on the path decline to renew. */
  private void decline(Deal deal, int place, Result open, Runnable done) {
    if (place == deal.hubs().size()) {
      done.run();
      return;
    }
    run.driver()
        .send(
            deal.hubs().get(place),
            Requests.declineRenewal(open.getState().getLease()),
            deal,
            (result, _) -> {
              complaints.note("declining a renewal", result);
              decline(deal, place + 1, open, done);
            });
  }
}
