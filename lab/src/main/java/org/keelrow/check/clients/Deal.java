package org.keelrow.check.clients;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RerouteContract;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.RouteChoice;
import org.keelrow.api.v1.RunningBalance;
import org.keelrow.api.v1.Split;
import org.keelrow.api.v1.Terms;
import org.keelrow.api.v1.UpdateContract;

/** One contract's life, with both ends acting on it at once. */
final class Deal {
  /** Trading goes on if a frozen contract thaws within so many reads. */
  private static final int READS_FOR_A_THAW = 15;

  static final long PRICE = 2_000_000;
  static final long STAKE = 1_000_000_000;
  private static final int PAYERS_AN_END = 2;

  private final Floor floor;
  private final Random random;
  private final List<Client> ends;
  private final boolean forward;
  private final boolean strip;
  private final int lots;

  /** In a quiet deal an ask often outlasts the next change, and in a busy one it seldom does. */
  private final int mostPauseMs;

  private String id = "";
  private volatile boolean over;

  Deal(Floor floor, Random random) {
    this.floor = floor;
    this.random = random;
    List<Client> traders = new ArrayList<>(floor.traders);
    Collections.shuffle(traders, random);
    ends = traders.subList(0, 2);
    int kind = random.nextInt(5);
    forward = kind < 3;
    strip = kind == 0;
    lots = random.nextInt(500, strip ? 7000 : 20_000);
    mostPauseMs = random.nextInt(3) == 0 ? 4000 : 200;
  }

  void run() {
    var open = OpenContract.newBuilder().setPeer(ends.getLast().name()).setTerms(terms());
    open.setRoute(route(random));
    if (random.nextInt(4) > 0) {
      quote(open);
    }
    Request request = ends.getFirst().request("r", Request.newBuilder().setOpen(open));
    Result opened = ends.getFirst().resolve(request, random);
    if (opened.getOutcome() != Result.Outcome.DONE) {
      return;
    }
    id = opened.getId();
    Tasks tasks = new Tasks();
    for (Client end : ends) {
      // A forward's steps do not commute, so each end has one out at a time.
      for (int i = 0; i < (forward ? 1 : PAYERS_AN_END); i++) {
        Random own = new Random(random.nextLong());
        tasks.start(() -> update(end, own));
      }
      Random reading = new Random(random.nextLong());
      tasks.start(() -> watch(end, reading));
      Random moving = new Random(random.nextLong());
      tasks.start(() -> move(end, moving));
    }
    tasks.join();
    ends.getFirst().resolve(request, random);
  }

  /**
   * Some opens name the quoted rate, and the rest rely on it. A hub may raise its own meanwhile.
   */
  private void quote(OpenContract.Builder open) {
    Quote quote = ends.getFirst().quote(open.build()).orElse(null);
    if (quote == null) {
      return;
    }
    if (random.nextInt(3) == 0) {
      open.setAcceptRatePpm(quote.getAcceptRatePpm());
    }
    Quote.Hub line = Tasks.pick(random, quote.getPathList());
    if (random.nextInt(6) == 0 && line.getRatePpm() < Office.HIGHEST_RATE_PPM) {
      Request.Builder rise = Request.newBuilder();
      rise.getPublishBuilder().getOfferBuilder().setRatePpm(line.getRatePpm() + 1);
      floor.hub(line.getHub().getName()).run(rise, random);
      floor.pause(random, 1000);
    }
  }

  private Terms terms() {
    long maturity = floor.height.get() + random.nextInt(60, strip ? 120 : 260);
    long first = random.nextLong(STAKE, 2 * STAKE);
    long second = random.nextLong(STAKE, 2 * STAKE);
    if (!forward) {
      Split stakes = Split.newBuilder().setFirst(first).setSecond(second).build();
      return Terms.newBuilder()
          .setBalance(RunningBalance.newBuilder().setStakes(stakes).setMaturity(maturity))
          .build();
    }
    Forward.Builder months = Forward.newBuilder();
    if (strip) {
      long next = maturity + random.nextInt(1, 100);
      months.setMonth(Floor.QUARTER).addLaterCutOffs(next);
      months.addLaterCutOffs(next + random.nextInt(60, 140));
    } else {
      months.addAllDates(pricingDates());
    }
    return Terms.newBuilder()
        .setForward(
            months
                .setBuyer(random.nextBoolean() ? End.FIRST : End.SECOND)
                .setIndex(Floor.INDEX)
                .setPublisher(floor.publisher().name())
                .setCutOff(maturity)
                .setCorrectionBlocks(random.nextInt(2, 30))
                .setLongStop(maturity + 40)
                .setLots(lots)
                .setPrice(price(random))
                .setStep(random.nextInt(1, 100))
                .setBuyerCollateral(first)
                .setSellerCollateral(second))
        .build();
  }

  /** A few days, of which the publisher may not have posted the last by the cut-off. */
  private List<String> pricingDates() {
    int first = floor.today.get() + random.nextInt(8);
    return IntStream.range(first, first + random.nextInt(1, 6)).mapToObj(Floor::date).toList();
  }

  static long price(Random random) {
    return PRICE + random.nextLong(-PRICE / 25, PRICE / 25);
  }

  private RouteChoice route(Random own) {
    List<String> hubs = new ArrayList<>(floor.hubs.stream().map(Client::name).toList());
    Collections.shuffle(hubs, own);
    return RouteChoice.newBuilder()
        .addAllVia(hubs.subList(0, own.nextInt(4)))
        .setStay(own.nextInt(4) == 0)
        .build();
  }

  private void update(Client end, Random own) {
    List<Request> done = new ArrayList<>();
    while (floor.pause(own, mostPauseMs) && !over) {
      int dice = own.nextInt(20);
      if (dice == 0 && !done.isEmpty()) {
        end.resolve(Tasks.pick(own, done), own);
      } else if (dice == 1) {
        misuse(end, done, own);
      } else {
        Operation operation = operation(own);
        Request.Builder command = updating(operation);
        if ((operation.hasUnwind() || operation.hasCollateral()) && own.nextInt(4) > 0) {
          askOnWhatIsRead(end, command, own);
        }
        Request request = end.request("r", command);
        if (end.resolve(request, own).getOutcome() == Result.Outcome.DONE) {
          done.add(request);
        }
      }
    }
    for (int i = 0; i < 3 && !done.isEmpty(); i++) {
      end.resolve(Tasks.pick(own, done), own);
    }
  }

  /** Names the version that this end reads now, and dawdles, so that some asks are stale. */
  private ContractState askOnWhatIsRead(Client end, Request.Builder command, Random own) {
    ContractState seen = end.contract(id).orElse(Contract.getDefaultInstance()).getState();
    command.setSeenVersion(seen.getVersion()).setAskLifetimeMs(own.nextInt(4) == 0 ? 1500 : 0);
    floor.pause(own, 300);
    return seen;
  }

  private Operation operation(Random own) {
    Operation.Builder operation = Operation.newBuilder();
    if (!forward) {
      // Some are so large that whether they can be paid depends on what they race with.
      return operation
          .setPay(own.nextLong(1, own.nextInt(4) == 0 ? 2 * STAKE : STAKE / 100))
          .build();
    }
    switch (own.nextInt(16)) {
      case 0, 1 -> operation.getUnwindBuilder().setLots(own.nextInt(1, 200)).setPrice(price(own));
      case 2 ->
          operation
              .getCollateralBuilder()
              .setBuyer(own.nextLong(STAKE / 2, 3 * STAKE))
              .setSeller(own.nextLong(STAKE / 2, 3 * STAKE));
      case 4 -> operation.getUnwindBuilder().setLots(own.nextInt(1, 200)).setPrice(2 * price(own));
      case 3 -> operation.setMark(2 * price(own));
      default -> operation.setMark(price(own));
    }
    if (strip && !operation.hasCollateral() && own.nextBoolean()) {
      operation.setMonth("2030-0" + own.nextInt(1, 4));
      if (operation.hasUnwind() && own.nextInt(4) == 0) {
        operation.getUnwindBuilder().setLots(lots);
      }
    }
    return operation.build();
  }

  /** Sends something that must be refused. */
  private void misuse(Client end, List<Request> done, Random own) {
    // The API need not notice that the id of one of a contract's first marks is used again.
    List<Request> known =
        done.stream().filter(one -> !one.getUpdate().getOperation().hasMark()).toList();
    if (!known.isEmpty() && own.nextBoolean()) {
      Request.Builder other = Tasks.pick(own, known).toBuilder();
      Operation.Builder operation = other.getUpdateBuilder().getOperationBuilder();
      if (forward) {
        operation.getUnwindBuilder().setLots(201).setPrice(PRICE);
      } else {
        operation.setPay(operation.getPay() + 1);
      }
      end.resolve(other.build(), own);
      return;
    }
    Operation.Builder operation = Operation.newBuilder();
    switch (own.nextInt(5)) {
      case 0 -> operation.setPay(-own.nextLong(1, STAKE));
      case 1 -> operation.setPay(Long.MAX_VALUE);
      case 2 -> operation.setPay(5 * STAKE);
      case 3 -> operation.getUnwindBuilder().setLots(30_000).setPrice(PRICE);
      default -> operation.setMark(Long.MAX_VALUE);
    }
    end.resolve(end.request("bad", updating(operation.build())), own);
  }

  private Request.Builder updating(Operation operation) {
    return Request.newBuilder()
        .setUpdate(UpdateContract.newBuilder().setContract(id).setOperation(operation));
  }

  private void watch(Client end, Random own) {
    int frozenFor = 0;
    while (floor.pause(own, 300) && !over) {
      int phase = end.contract(id).map(Contract::getPhaseValue).orElse(0);
      frozenFor = phase == Contract.Phase.FROZEN_VALUE ? frozenFor + 1 : 0;
      if (phase > Contract.Phase.FROZEN_VALUE || frozenFor > READS_FOR_A_THAW) {
        over = true;
      }
    }
  }

  /** Only the first end may stay, or name a price. */
  private RerouteContract.Builder reroute(Client end, Random own) {
    var move = RerouteContract.newBuilder().setContract(id).setRoute(route(own)).setKeepPrice(true);
    if (!end.equals(ends.getFirst())) {
      move.getRouteBuilder().clearStay();
    } else if (own.nextBoolean()) {
      move.setAcceptRatePpm(own.nextInt(200_000, 750_000));
    }
    return move;
  }

  private void move(Client end, Random own) {
    while (floor.pause(own, 10_000) && !over) {
      Request.Builder command = Request.newBuilder();
      switch (own.nextInt(24)) {
        case 0 -> command.getFreezeBuilder().setContract(id);
        case 1 -> {
          askOnWhatIsRead(end, command, own);
          command.getSettleBuilder().setContract(id).setGain(own.nextLong(-STAKE / 4, STAKE / 4));
        }
        case 7, 8, 9, 10 -> {
          long owed = askOnWhatIsRead(end, command, own).getBalance();
          command.getSettleBuilder().setContract(id).setGain(owed + own.nextInt(-1000, 1000));
        }
        case 11, 12 -> {
          askOnWhatIsRead(end, command, own);
          Split stakes = end.contract(id).orElse(Contract.getDefaultInstance()).getStakes();
          long wipeOut = own.nextBoolean() ? -stakes.getFirst() : stakes.getSecond();
          command.getSettleBuilder().setContract(id).setGain(wipeOut);
        }
        case 2, 3, 4, 5, 6 -> command.getHandOffBuilder().setId(id);
        default -> command.setReroute(reroute(end, own));
      }
      Request request = end.request("r", command);
      end.resolve(request, own);
      end.resolve(request, own);
    }
  }
}
