package org.keelrow.drill.load;

import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.RouteChoice;
import org.keelrow.drill.market.CurvePlan;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;
import org.keelrow.protocol.crypto.Hash;

/**
 * The book's portfolios, with the drill as the owner of both ends. Each takes a position at its
 * open, and later trades keep near that, so that its stakes need to follow only the curve. For the
 * driver's thread, unless a method says otherwise.
 */
public final class Portfolios {
  /** A month's lots stay within this part below those of the first trade. */
  private static final int LEEWAY = 8;

  /** A trade's price is within this part of the curve's. */
  private static final int SPREAD = 1000;

  /** One that is open. */
  static final class Held {
    final Deal deal;
    final Hash id;

    /** What its buyer holds of each month. */
    final long[] lots = new long[CurvePlan.MONTHS];

    /** A portfolio takes one trade at a time. */
    boolean busy;

    Held(Deal deal, Hash id) {
      this.deal = deal;
      this.id = id;
    }
  }

  private final Run run;
  private final CurvePlan plan;
  private final PortfolioRequests requests;
  private final CurvePublisher publisher;
  private final Complaints complaints;
  private final List<Held> open = new ArrayList<>();
  private long countedSeal;
  private long trades;

  public Portfolios(Run run) {
    this.run = run;
    this.plan = run.market().curves();
    this.requests = new PortfolioRequests(run.market());
    this.publisher = new CurvePublisher(run);
    this.complaints = new Complaints(run);
  }

  /** For other threads. It does nothing in a scenario that needs no curve. */
  void startCurves() {
    if (run.scenario().book().portfolios() > 0 || !plan.moves().isEmpty()) {
      run.driver().submit(() -> run.driver().add(publisher));
    }
  }

  /** For other threads. Returns once every node must have seen the first curve count. */
  void awaitTheFirstCurve() {
    run.awaitNone("sealing the first curve", () -> run.chain().lastSeal() > 0 ? 0 : 1);
    long seal = run.chain().lastSeal();
    long counts = seal + plan.correction() + 2;
    if (seal == 0
        || run.awaitNone(
                "blocks until the first curve counts",
                () -> (int) Math.max(0, counts - run.chain().height()))
            > 0) {
      throw new DrillException("The first curve did not come to count.");
    }
    run.driver().call(() -> countedSeal = seal);
  }

  /** For other threads. */
  public void stopCurves() {
    run.driver().submit(publisher::stop);
  }

  void moveCurve() {
    publisher.move();
  }

  /** The busiest first. */
  List<Held> all() {
    return open;
  }

  public int count() {
    return open.size();
  }

  void open(Deal deal, RouteChoice.Builder route, Driver.Callback done) {
    // A later curve than the first may count by now, if the book is slow to open.
    long last = run.chain().lastSeal();
    countedSeal = run.chain().height() >= last + plan.correction() + 2 ? last : countedSeal;
    ask(
        deal,
        deal.first(),
        requests.open(deal, countedSeal, route),
        OptionalLong.empty(),
        (result, at) -> {
          if (Requests.isDone(result)) {
            open.add(new Held(deal, Hash.parse(result.getId())));
          }
          done.onResult(result, at);
        });
  }

  /** For other threads. Gives each its first trade, of all its months at their mean price. */
  void takePositions() {
    List<Held> all =
        run.driver()
            .call(
                () -> {
                  open.sort(Comparator.comparingInt(held -> held.deal.number()));
                  return List.copyOf(open);
                });
    run.forAll(
        "taking positions",
        all,
        (held, done) -> {
          long price =
              IntStream.range(0, CurvePlan.MONTHS).mapToLong(month -> priceOf(held, month)).sum()
                  / CurvePlan.MONTHS;
          send(
              held,
              held.deal.first(),
              tradeOf(held, 0, CurvePlan.MONTHS, held.deal.lots(), price),
              OptionalLong.empty(),
              (result, _) -> {
                complaints.note("a portfolio's first trade", result);
                Arrays.fill(held.lots, Requests.isDone(result) ? held.deal.lots() : 0);
                done.run();
              });
        });
  }

  /** One lot of one month, asked for by either end. */
  void trade(Held held, SplittableRandom random, long due, Driver.Callback done) {
    int month = random.nextInt(CurvePlan.MONTHS);
    long most = held.deal.lots();
    long least = most - Math.max(1, most / LEEWAY);
    long now = held.lots[month];
    int more = now <= least || (now < most && random.nextBoolean()) ? 1 : -1;
    long price = priceOf(held, month);
    price += random.nextLong(-price / SPREAD, price / SPREAD + 1);
    held.busy = true;
    send(
        held,
        random.nextBoolean() ? held.deal.first() : held.deal.second(),
        tradeOf(held, month, 1, more, price),
        OptionalLong.of(due),
        (result, at) -> {
          held.busy = false;
          held.lots[month] += Requests.isDone(result) ? more : 0;
          done.onResult(result, at);
        });
  }

  /** For other threads. Settles each at the value that its first end shows. */
  void settleAll() {
    run.forAll(
        "settling portfolios",
        run.driver().call(() -> List.copyOf(open)),
        (held, done) -> settle(held, System.nanoTime(), done));
  }

  private void settle(Held held, long since, Runnable done) {
    run.driver()
        .submitAfter(
            () -> read(held),
            seen -> {
              if (seen.isEmpty() || seen.get().getPhase() != Contract.Phase.LIVE) {
                done.run();
                return;
              }
              Portfolio.State state = seen.get().getState().getPortfolio();
              long gain = seen.get().getValue() - state.getPaid();
              ask(
                  held.deal,
                  held.deal.first(),
                  Requests.settle(held.id, gain).setSeenVersion(seen.get().getState().getVersion()),
                  OptionalLong.empty(),
                  (result, at) -> {
                    if (isWorthAskingAgain(result, at - since)) {
                      settle(held, since, done);
                    } else {
                      complaints.note("settling a portfolio", result);
                      done.run();
                    }
                  });
            });
  }

  private Optional<Contract> read(Held held) {
    int end = held.deal.first();
    var query = ObjectQuery.newBuilder().setParty(Integer.toString(end)).setId(held.id.toString());
    try {
      return Optional.of(run.client(end).calls().getContract(query.build()));
    } catch (StatusRuntimeException away) {
      return Optional.empty();
    }
  }

  private long priceOf(Held held, int month) {
    return plan.price(publisher.latest(), held.deal.index(), month);
  }

  private Operation tradeOf(Held held, int month, int months, long buyersLots, long price) {
    long lots = held.deal.buyer().pick(buyersLots, -buyersLots);
    trades++;
    return requests.trade(held.deal, "t" + trades, month, months, lots, price);
  }

  private void send(Held held, int end, Operation trade, OptionalLong due, Driver.Callback done) {
    send(held, end, trade, due, due.orElseGet(System::nanoTime), done);
  }

  private void send(
      Held held, int end, Operation trade, OptionalLong due, long since, Driver.Callback done) {
    ask(
        held.deal,
        end,
        Requests.update(held.id, trade),
        due,
        (result, at) -> {
          if (isWorthAskingAgain(result, at - since)) {
            send(held, end, trade, due, since, done);
          } else {
            done.onResult(result, at);
          }
        });
  }

  /** A new curve or a margin step makes an ask stale, and a desk would then ask again. */
  private static boolean isWorthAskingAgain(Result result, long nanosSoFar) {
    return result.getCode() == ErrorCode.STALE && nanosSoFar < Driver.PATIENCE.toNanos();
  }

  private void ask(
      Deal deal, int end, Request.Builder request, OptionalLong due, Driver.Callback done) {
    int other = deal.first() + deal.second() - end;
    String named =
        request.hasSettle() ? request.getSettle().getContract() : request.getUpdate().getContract();
    run.driver()
        .ask(
            end,
            request,
            deal,
            due,
            (call, pending, then) ->
                run.driver()
                    .send(
                        other,
                        PortfolioRequests.approve(call, named.isEmpty() ? pending.getId() : named),
                        deal,
                        (_, _) -> then.run()),
            done);
  }
}
