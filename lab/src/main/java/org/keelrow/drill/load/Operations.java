package org.keelrow.drill.load;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Zipf;
import org.keelrow.drill.run.Bulk;
import org.keelrow.drill.run.Contract;
import org.keelrow.drill.run.Contracts;
import org.keelrow.drill.run.Desks;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;

/** Draws, sends and counts the requests of one phase. For the driver's thread. */
final class Operations {
  private static final int DRAWS = 100;
  private static final Zipf EVENLY = new Zipf(0);

  private final Run run;
  private final Scenario.Phase phase;
  private final Contracts contracts;
  private final Portfolios portfolios;
  private final SplittableRandom random;
  private final Zipf busiestFirst;
  private final Complaints complaints;
  private final Meter updates = new Meter();
  private final Meter untouched = new Meter();
  private final Meter opens = new Meter();
  private final Meter closes = new Meter();
  private final Meter handOffs = new Meter();
  private final Meter reroutes = new Meter();
  private final Meter resizes = new Meter();
  private final Meter trades = new Meter();
  private final Meter marks = new Meter();
  private boolean unwindsNext;

  Operations(Run run, Scenario.Phase phase, Portfolios portfolios) {
    this.portfolios = portfolios;
    this.run = run;
    this.phase = phase;
    this.contracts = run.contracts();
    this.random = run.scenario().random("traffic " + phase.name() + " " + run.share().index());
    this.busiestFirst = new Zipf(phase.updateSkew());
    this.complaints = new Complaints(run);
  }

  void open(Deal deal, long due) {

    opens.offer();
    long cutOff = run.chain().height() + deal.life();
    List<Integer> hubs = phase.opensChoosePath() ? List.of() : deal.hubs();
    Request.Builder command = Requests.open(run.market(), deal, cutOff, Requests.via(hubs));
    run.driver()
        .offer(
            deal.first(),
            command,
            deal,
            due,
            (result, at) -> {
              count("an open", opens, result, at - due);
              if (Requests.isDone(result)) {
                contracts.add(new Contract(deal, Hash.parse(result.getId()), cutOff));
              }
            });
  }

  void update(long due) {
    Contract contract = draw(updates, busiestFirst, _ -> true);
    if (contract == null) {
      return;
    }
    Deal deal = contract.deal();
    untouched.offer();
    run.driver()
        .offer(
            markingEnd(deal),
            Requests.mark(contract.id(), price(deal)),
            deal,
            due,
            (result, at) -> {
              if (hadJustEnded(contract, result)) {
                updates.withdraw();
                untouched.withdraw();
                update(due);
                return;
              }
              count("an update", updates, result, at - due);
              if (run.nodeOf(deal.first()).wasHit() || run.nodeOf(deal.second()).wasHit()) {
                untouched.withdraw();
              } else {
                untouched.record(result, at - due);
              }
            });
  }

  void close(long due) {
    Contract contract = draw(closes, EVENLY, drawn -> !drawn.busy);
    if (contract == null) {
      return;
    }
    Deal deal = contract.deal();
    contracts.retire(contract);
    Request.Builder command = Requests.settle(contract.id(), contract.position.gainAt(price(deal)));
    ask(
        contract,
        eitherEnd(deal),
        command,
        due,
        (result, at) -> {
          contract.closed = Requests.isDone(result);
          if (!contract.closed && !contracts.isMature(contract)) {
            contracts.revive(contract);
          }
          conclude("a close", closes, contract, result, at - due, () -> close(due));
        });
  }

  void handOff(long due) {
    Contract contract = draw(handOffs, EVENLY, drawn -> !drawn.busy && !drawn.handedOff);
    if (contract == null) {
      return;
    }
    contract.busy = true;
    double place = random.nextDouble();
    Thread.startVirtualThread(
        () -> {
          Optional<Lease> lease = backingLease(contract);
          run.driver().submit(() -> handOff(contract, lease, place, due));
        });
  }

  private void handOff(Contract contract, Optional<Lease> lease, double place, long due) {
    if (lease.filter(Lease::hasPot).isPresent()) {
      // Its parties have handed it off unprompted, and the hubs may have forgotten it by now.
      contract.busy = false;
      contract.handedOff = true;
      handOffs.withdraw();
      handOff(due);
      return;
    }
    int party =
        lease
            .map(found -> found.getPath((int) (place * found.getPathCount())).getId())
            .orElse(contract.deal().first());
    String id = lease.map(Lease::getId).orElse(contract.id().toString());
    run.driver()
        .offer(
            party,
            Requests.handOff(id),
            contract.deal(),
            due,
            (result, at) -> {
              contract.busy = false;
              contract.handedOff = Requests.isDone(result);
              conclude("a hand-off", handOffs, contract, result, at - due, () -> handOff(due));
            });
  }

  /** Nodes re-route by themselves too, so only an end knows the path. Empty if it is away. */
  private Optional<Lease> backingLease(Contract contract) {
    int end = contract.deal().first();
    if (run.nodeOf(end).isDown()) {
      return Optional.empty();
    }
    ObjectQuery.Builder query = ObjectQuery.newBuilder().setParty(Integer.toString(end));
    try {
      var calls = run.client(end).calls();
      String lease =
          calls.getContract(query.setId(contract.id().toString()).build()).getState().getLease();
      return Optional.of(calls.getLease(query.setId(lease).build()));
    } catch (StatusRuntimeException away) {
      return Optional.empty();
    }
  }

  void reroute(long due) {
    Contract contract =
        draw(reroutes, EVENLY, drawn -> !drawn.busy && !drawn.deal().sharesDeadline());
    if (contract == null) {
      return;
    }
    Deal deal = contract.deal();
    contract.busy = true;
    List<Integer> hubs =
        run.market().anotherPath(deal, random, path -> isUsable(deal, path)).orElse(deal.hubs());
    run.driver()
        .offer(
            deal.first(),
            Requests.reroute(contract.id(), hubs),
            deal,
            due,
            (result, at) -> {
              contract.busy = false;
              contract.handedOff &= !Requests.isDone(result);
              conclude("a re-route", reroutes, contract, result, at - due, () -> reroute(due));
            });
  }

  void resize(long due) {
    boolean unwinds = unwindsNext;
    unwindsNext = !unwinds;
    Contract contract =
        draw(
            resizes,
            EVENLY,
            drawn ->
                !drawn.busy
                    && !drawn.deal().sharesDeadline()
                    && (!unwinds || drawn.position.lots() > 1));
    if (contract == null) {
      return;
    }
    Deal deal = contract.deal();
    Side asker = random.nextBoolean() ? Side.FIRST : Side.SECOND;
    Operation operation =
        unwinds
            ? Resizes.unwind(contract.position, price(deal))
            : Resizes.topUp(contract.position, asker);
    contract.busy = true;
    ask(
        contract,
        deal.end(asker),
        Requests.update(contract.id(), operation),
        due,
        (result, at) -> {
          contract.busy = false;
          if (Requests.isDone(result)) {
            contract.position = contract.position.after(operation);
            contract.seenVersion = result.getNumber();
          }
          conclude("a resize", resizes, contract, result, at - due, () -> resize(due));
        });
  }

  void trade(long due) {
    trades.offer();
    List<Portfolios.Held> all = portfolios.all();
    for (int draws = 0; draws < DRAWS && !all.isEmpty(); draws++) {
      Portfolios.Held held = all.get(busiestFirst.draw(random, all.size()));
      if (!held.busy) {
        portfolios.trade(
            held, random, due, (result, at) -> count("a trade", trades, result, at - due));
        return;
      }
    }
    trades.skip();
  }

  void moveCurve() {
    if (phase.curveMove() > 0 && run.share().leads()) {
      portfolios.moveCurve();
    }
  }

  private boolean isUsable(Deal deal, List<Integer> hubs) {
    int left = deal.first();
    for (int hub : hubs) {
      if (run.nodeOf(hub).isDown() || run.chain().isClaimed(left, hub)) {
        return false;
      }
      left = hub;
    }
    return !hubs.equals(deal.hubs()) && !run.chain().isClaimed(left, deal.second());
  }

  private void ask(
      Contract contract, int end, Request.Builder request, long due, Driver.Callback done) {
    new SeenVersions(run)
        .ask(
            contract,
            end,
            request,
            (command, callback) -> run.driver().offer(end, command, contract.deal(), due, callback),
            done);
  }

  /** All are due at once, and each index's contracts are marked at one price. */
  void markAll(long due) {
    if (phase.markIndexes() == 0) {
      return;
    }
    long[] prices =
        IntStream.range(0, phase.markIndexes())
            .mapToLong(index -> run.market().indexes().price(index, random))
            .toArray();
    List<Contract> marked =
        contracts.all().stream()
            .filter(c -> c.isLive() && c.deal().index() < prices.length)
            .toList();
    marked.forEach(_ -> marks.offer());
    run.driver()
        .add(
            new Bulk<>(
                marked,
                run.network().params(),
                Bulk::oneLane,
                (contract, done) -> mark(contract, prices[contract.deal().index()], due, done)));
  }

  private void mark(Contract contract, long price, long due, Runnable done) {
    Deal deal = contract.deal();
    run.driver()
        .offer(
            markingEnd(deal),
            Requests.mark(contract.id(), price).setBulk(true),
            deal,
            due,
            (result, at) -> {
              done.run();
              conclude("a mark", marks, contract, result, at - due, () -> {});
            });
  }

  /** The meters that every driver adds to. */
  List<Meter> shared() {
    return List.of(updates, untouched, marks);
  }

  ObjectNode report() {
    ObjectNode entry = JsonNodeFactory.instance.objectNode();
    updates.report(entry.putObject("update"), phase.seconds());
    untouched.report(entry.putObject("untouched_update"), phase.seconds());
    opens.report(entry.putObject("open"), phase.seconds());
    closes.report(entry.putObject("close"), phase.seconds());
    handOffs.report(entry.putObject("handoff"), phase.seconds());
    reroutes.report(entry.putObject("reroute"), phase.seconds());
    resizes.report(entry.putObject("resize"), phase.seconds());
    trades.report(entry.putObject("trade"), phase.seconds());
    marks.report(entry.putObject("mark"), phase.seconds());
    return entry;
  }

  /** Offers a request to the meter, and finds it a live contract if there is one that suits. */
  private @Nullable Contract draw(Meter meter, Zipf skew, Predicate<Contract> suits) {
    meter.offer();
    List<Contract> live = contracts.live();
    for (int draws = 0; draws < DRAWS && !live.isEmpty(); draws++) {
      Contract contract = live.get(run.desks().draw(skew, random, live.size()));
      if (suits.test(contract)) {
        return contract;
      }
    }
    meter.skip();
    return null;
  }

  private void conclude(
      String what,
      Meter meter,
      Contract contract,
      Result result,
      long latency,
      Runnable drawAgain) {
    if (hadJustEnded(contract, result)) {
      meter.withdraw();
      drawAgain.run();
    } else {
      count(what, meter, result, latency);
    }
  }

  /** The drill must have its own reason to think so: the node's word alone would hide a kill. */
  private static boolean hadJustEnded(Contract contract, Result result) {
    return !Requests.isDone(result) && !contract.isLive() && !Requests.wasGivenUp(result);
  }

  private void count(String what, Meter meter, Result result, long latency) {
    meter.record(result, latency);
    complaints.note(what, result);
  }

  private int markingEnd(Deal deal) {
    return run.share().drivers() == 1 ? eitherEnd(deal) : Desks.markingEnd(deal);
  }

  private int eitherEnd(Deal deal) {
    return random.nextBoolean() ? deal.first() : deal.second();
  }

  private long price(Deal deal) {
    return run.market().indexes().price(deal.index(), random);
  }
}
