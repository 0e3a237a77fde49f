package org.keelrow.check.clients;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.CloseChannel;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.SettleContract;
import org.keelrow.check.record.Entry;
import org.keelrow.check.record.RecordFile;

/** The clients' whole run: opening readings, trading, cashing out and closing readings. */
public final class Day {
  private static final int DEALERS = 18;

  /** By each party, once its contracts and channels are gone. */
  private static final int LAST_REPEATS = 60;

  /** For each step of the ending. It only tells slow from never, so it is generous. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Floor floor;
  private final RecordFile record;
  private final Random random;
  private final Tasks trading = new Tasks();
  private final Tasks watching = new Tasks();

  public Day(List<Client> traders, List<Client> hubs, RecordFile record, Random random) {
    this.floor = new Floor(traders, hubs);
    this.record = record;
    this.random = random;
  }

  public void begin() {
    fundByHand();
    trust();
    readBooks();
    record.note(Entry.TRADING, "");
    for (Client party : floor.everyone()) {
      Office office = new Office(floor, party);
      start(watching, office::followEvents);
      start(watching, office::readBalances);
      if (floor.traders.contains(party)) {
        start(watching, office::decide);
      }
    }
    MassExit exit = new MassExit(floor);
    Tasks opening = new Tasks();
    start(opening, exit::openAll);
    finish("the first opens stayed pending", opening);
    start(trading, exit::run);
    for (Client party : floor.everyone()) {
      Office office = new Office(floor, party);
      start(trading, office::moveMoney);
      start(trading, office::replaceChannels);
      start(trading, office::repeatOldRequests);
      if (floor.hubs.contains(party)) {
        start(trading, office::runHub);
      } else {
        start(trading, office::withdrawAsks);
        start(trading, office::acceptRates);
      }
    }
    start(trading, new Publisher(floor)::run);
    start(trading, new Treasury(floor)::run);
    for (int i = 0; i < DEALERS; i++) {
      start(
          trading,
          own -> {
            while (floor.pause(own, 1000)) {
              new Deal(floor, own).run();
            }
          });
    }
  }

  /** Hears the end of every request, cashes everyone out and reads the books. */
  public void end() {
    floor.trading = false;
    finish("requests stayed pending", trading);
    floor.everyone().forEach(Client::awaitSlowTries);
    everyone("contracts did not settle", this::settle);
    await("money stayed in contracts", this::holdsNoLock);
    everyone("channels could not be claimed", this::closeChannels);
    await(
        "channels did not close",
        party ->
            party
                .channels()
                .filter(
                    all ->
                        all.stream()
                            .allMatch(channel -> channel.getStage() == Channel.Stage.CLOSED))
                .isPresent());
    await("money stayed locked", this::holdsNoLock);
    everyone(
        "old requests stayed pending",
        party -> Tasks.forEach(Collections.nCopies(LAST_REPEATS, random), party::repeatAny));
    floor.everyone().forEach(Client::awaitSlowTries);
    long height = floor.height.get() + 10;
    await(
        "the ledger stood still",
        party -> party.summary().filter(now -> now.getHeight() >= height).isPresent());
    floor.watching = false;
    finish("decisions stayed pending", watching);
    record.note(Entry.CLOSING, "");
    readBooks();
  }

  /** Its offices replace and fund channels, and each deposit is judged against their requests. */
  private void fundByHand() {
    var policy = PartyPolicy.newBuilder().setMatchLimit(0).setReopen(false);
    floor.everyone().forEach(party -> party.run(Request.newBuilder().setSetPolicy(policy), random));
  }

  /** The truster trusts all but one of the others, for two or three contracts at a time. */
  private void trust() {
    var policy = PartyPolicy.newBuilder().setTrustLimit(4 * Deal.STAKE);
    floor.traders.subList(0, 2).forEach(one -> policy.getTrustedBuilder().addParties(one.name()));
    floor.truster().run(Request.newBuilder().setSetPolicy(policy), random);
  }

  private void start(Tasks tasks, Consumer<Random> client) {
    Random own = new Random(random.nextLong());
    tasks.start(() -> client.accept(own));
  }

  private void everyone(String trouble, Consumer<Client> action) {
    Tasks tasks = new Tasks();
    floor.everyone().forEach(party -> tasks.start(() -> action.accept(party)));
    finish(trouble, tasks);
  }

  private void finish(String trouble, Tasks tasks) {
    var joined = CompletableFuture.runAsync(tasks::join, Thread::startVirtualThread);
    if (!Tasks.await(PATIENCE, joined::isDone)) {
      record.note(Entry.TROUBLE, trouble);
      floor.everyone().forEach(Client::giveUp);
    }
    joined.join();
  }

  private void await(String trouble, Predicate<Client> condition) {
    Tasks.forEach(
        floor.everyone(),
        party -> {
          if (!Tasks.await(PATIENCE, () -> condition.test(party))) {
            record.note(Entry.TROUBLE, party.name() + ": " + trouble);
          }
        });
  }

  /** Offers to settle each contract as it stands. Those that are refused run to maturity. */
  private void settle(Client party) {
    var query =
        ContractQuery.newBuilder().addPhases(Contract.Phase.LIVE).addPhases(Contract.Phase.FROZEN);
    Tasks.forEach(
        party.contracts(query).orElse(List.of()),
        contract -> {
          var settle =
              SettleContract.newBuilder()
                  .setContract(contract.getId())
                  .setGain(contract.getValue());
          long seen = contract.getState().getVersion();
          boolean again = contract.getEnd() == End.FIRST;
          while (again) {
            again =
                party
                        .run(Request.newBuilder().setSettle(settle).setSeenVersion(seen), random)
                        .getCode()
                    == ErrorCode.REJECTED;
          }
        });
  }

  private void closeChannels(Client party) {
    Tasks.forEach(
        party.channels().orElse(List.of()),
        channel -> {
          if (channel.getEnd() == End.FIRST && channel.getStage() == Channel.Stage.OPEN) {
            party.run(
                Request.newBuilder()
                    .setCloseChannel(CloseChannel.newBuilder().setChannel(channel.getId())),
                random);
          }
        });
  }

  private boolean holdsNoLock(Client party) {
    return party.locks().filter(List::isEmpty).isPresent();
  }

  private void readBooks() {
    await(
        "the books could not be read",
        party -> {
          Optional<PartySummary> summary = party.summary();
          summary.ifPresent(now -> floor.height.accumulateAndGet(now.getHeight(), Math::max));
          return summary.isPresent()
              && party.ledger().isPresent()
              && party.channels().isPresent()
              && party.contracts(ContractQuery.newBuilder()).isPresent()
              && party.leases(LeaseQuery.newBuilder()).isPresent()
              && party.locks().isPresent()
              && party.fixings().isPresent()
              && party.profit().isPresent()
              && party.statement(0).isPresent()
              && readEvents(party, summary.get().getLastEvent());
        });
  }

  private static boolean readEvents(Client party, long last) {
    for (long cursor = 0; cursor < last; ) {
      Optional<EventPage> page = party.events(cursor, 1000, 1000);
      if (page.isEmpty() || page.get().getCursor() <= cursor) {
        return false;
      }
      cursor = page.get().getCursor();
    }
    return true;
  }
}
