package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.rules.ForwardOperation;

/** What an overload costs, counted in messages and blocks. */
class CreditsTest {
  private static final int SLOW_HUB = PATH.getLast();
  private static final int WINDOW = 30;
  private static final int LEASE = 2000;
  private static final Blob MARK = new ForwardOperation.Mark(Scene.PRICE * 99 / 100).toBlob();

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 0, 500));
  private final World world = scene.world;
  private final List<Wires.Letter> sent = new ArrayList<>();

  CreditsTest() {
    world.wires.gates.add(sent::add);
  }

  @Test
  void threeTimesAHubsCapacityInOpensCostsOnlyTheExcess() {
    world.host(SLOW_HUB).workTicks = 1;
    long usual = ticksFor(open(PATH));
    List<Clients.Request> closedLoop = opens(300, PATH);
    double best = 300.0 * Clock.BLOCK / ticksFor(closedLoop);

    List<Clients.Request> all = new ArrayList<>();
    sent.clear();
    long began = world.clock.now();
    for (int block = 0; block < 6; block++) {
      all.addAll(opens((int) (3 * best), PATH));
      world.run(1);
    }
    double rate = (double) all.size() * Clock.BLOCK / (world.clock.now() - began + ticksFor(all));

    assertThat(rate).isGreaterThan(0.9 * best);
    assertThat(count(ALICE, message -> message instanceof LeaseMessage.Offer))
        .isEqualTo(all.size());
    world.run(1);
    assertThat(ticksFor(open(PATH))).isLessThan(2 * usual);
  }

  @Test
  void aHubThatHasStoppedDelaysOnlyThePathsThatCrossIt() {
    List<Integer> beside = List.of(PATH.getFirst(), SPARE_HUB);
    long usual = ticksFor(opens(100, beside));
    world.host(SLOW_HUB).kill();
    sent.clear();
    List<Clients.Request> stuck = opens(500, PATH);
    world.run(2);

    assertThat(count(ALICE, message -> message instanceof LeaseMessage.Offer)).isLessThan(250);
    assertThat(ticksFor(opens(100, beside))).isLessThan(2 * usual);
    world.host(SLOW_HUB).start();
    ticksFor(stuck);
  }

  @Test
  void withEveryAskAndGrantLostOpensStillEndAndAreNotRepeated() {
    world.wires.gates.add(letter -> !(letter.message() instanceof CreditMessage));
    ticksFor(opens(300, PATH));
    assertThat(count(ALICE, message -> message instanceof LeaseMessage.Offer)).isEqualTo(300);
  }

  @Test
  void opensThatWaitedForCreditGoOnAfterTheirNodeRestarts() {
    world.host(SLOW_HUB).workTicks = 3;
    List<Clients.Request> opens = opens(300, PATH);
    world.run(1);
    scene.restart(ALICE);
    assertThat(ticksFor(opens)).isLessThan(15 * Clock.BLOCK);
  }

  @Test
  void aHubThatGrantsNothingSlowsItsOpensAndHoldsBackNoPaymentOrHandOff() {
    Hash contract = scene.open(LEASE / 2);
    world.wires.gates.add(
        letter -> {
          if (letter.to() == SLOW_HUB && letter.message() instanceof CreditMessage.Ask ask) {
            var nothing = new CreditMessage.Grant(ask.role(), ask.bulk(), ask.askedAt(), 0);
            var reply = new Wires.Letter(SLOW_HUB, letter.from(), nothing);
            world.clock.after(1, () -> world.wires.deliver(reply));
            return false;
          }
          return true;
        });
    List<Clients.Request> opens = opens(1200, PATH);
    world.run(1);

    assertThat(ticksFor(scene.pay(ALICE, contract, 100))).isLessThan(Clock.BLOCK / 4);
    assertThat(ticksFor(scene.clients.ask(ALICE, new Command.HandOff(contract))))
        .isLessThan(3 * Clock.BLOCK);
    assertThat(opens).anyMatch(open -> !open.hasEnded());
    ticksFor(opens);
  }

  @Test
  void grantsFromAnotherPartyCountForNothing() {
    world.host(SLOW_HUB).kill();
    opens(300, PATH);
    for (int block = 0; block < 2; block++) {
      world.run(1);
      for (CreditMessage.Role role : CreditMessage.Role.values()) {
        var plenty = new CreditMessage.Grant(role, false, world.height() - 1, CreditMessage.MOST);
        world.wires.deliver(new Wires.Letter(SPARE_HUB, ALICE, plenty));
      }
    }
    assertThat(count(ALICE, message -> message instanceof LeaseMessage.Offer)).isEqualTo(64);
  }

  @Test
  void marksAreNotRepeatedToAnEndThatIsOnlySlow() {
    List<Hash> forwards = forwards(600);
    world.host(BOB).workTicks = 20;
    sent.clear();
    assertThat(ticksFor(forwards.stream().map(each -> mark(each, false)).toList()))
        .isGreaterThan(10 * Clock.BLOCK);
    assertThat(count(ALICE, message -> message instanceof ContractMessage.Propose))
        .isLessThan(1400);
  }

  @Test
  void marksThatARestartLostAreRepeatedAtOnce() {
    List<Hash> forwards = forwards(300);
    world.host(BOB).kill();
    List<Clients.Request> marks = forwards.stream().map(each -> mark(each, false)).toList();
    world.run(1);
    world.host(BOB).start();
    assertThat(ticksFor(marks)).isLessThan(2 * Clock.BLOCK);
  }

  @Test
  void aSingleMarkOvertakesAFixing() {
    List<Hash> forwards = forwards(1000);
    world.host(ALICE).workTicks = 1;
    world.host(BOB).workTicks = 2;
    List<Clients.Request> fixing = forwards.stream().skip(1).map(each -> mark(each, true)).toList();
    world.run(1);
    assertThat(ticksFor(mark(forwards.getFirst(), false))).isLessThan(Clock.BLOCK / 4);
    assertThat(fixing).anyMatch(mark -> !mark.hasEnded());
    ticksFor(fixing);
  }

  @Test
  void aFloodOfMarksCostsOnlyTheExcessWhichIsRefused() {
    List<Hash> forwards = forwards(1000);
    world.host(BOB).workTicks = 1;
    // The other end writes each version twice, and a write takes it a tick.
    long aBlock = Clock.BLOCK / 2;

    List<Reply> refusals = new ArrayList<>();
    world.host(ALICE).onReply =
        world
            .host(ALICE)
            .onReply
            .andThen(
                (_, reply) -> {
                  if (reply instanceof Reply.Failed failed && failed.retryAfterMs() > 0) {
                    refusals.add(reply);
                  }
                });
    List<Clients.Request> flood = new ArrayList<>();
    int blocks = 20;
    for (int block = 0; block < blocks; block++) {
      for (int i = 0; i < 5 * aBlock; i++) {
        flood.add(mark(forwards.get(flood.size() % forwards.size()), false));
      }
      world.run(1);
    }
    long done = flood.stream().filter(Clients.Request::isDone).count();
    assertThat(done).isGreaterThan(aBlock * blocks * 9 / 10);
    assertThat(refusals).hasSizeGreaterThan(flood.size() * 2 / 3);
  }

  /** A blotter relies on that, so as not to offer a trade twice. */
  @Test
  void theNodesOwnOpensAreSavedBeforeItsNextCommand() {
    Command open = open(PATH).command;
    Host alice = world.host(ALICE);
    for (int i = 0; i < 300; i++) {
      String id = "own-" + i;
      alice.each(
          process -> process.give(engine -> engine.onCommand(ALICE, Host.OWN_TICKET, id, open)));
    }
    world.host(BOB).kill();
    scene.done(scene.clients.ask(ALICE, new Command.PutNotes(Map.of())));
    assertThat(alice.contracts()).hasSize(301);
  }

  private List<Hash> forwards(int count) {
    List<Clients.Request> opens =
        Stream.generate(() -> scene.askForForward(LEASE / 2, 100_00)).limit(count).toList();
    ticksFor(opens);
    world.run(1);
    return opens.stream().map(Clients.Request::contract).toList();
  }

  private Clients.Request mark(Hash forward, boolean bulk) {
    return scene.clients.ask(ALICE, new Command.Update(forward, MARK), bulk);
  }

  private Clients.Request open(List<Integer> path) {
    return scene.askToOpen(ALICE, new Route(path, 0, 0, true), new Amounts(100, 100), LEASE / 2);
  }

  private List<Clients.Request> opens(int count, List<Integer> path) {
    return Stream.generate(() -> open(path)).limit(count).toList();
  }

  private long ticksFor(Clients.Request request) {
    return ticksFor(List.of(request));
  }

  /** From now until the last has ended. Each must be done. */
  private long ticksFor(List<Clients.Request> requests) {
    long began = world.clock.now();
    requests.forEach(scene::done);
    return requests.stream().mapToLong(request -> request.endedAt).max().orElseThrow() - began;
  }

  private long count(int from, Predicate<Message> kind) {
    return sent.stream().filter(one -> one.from() == from && kind.test(one.message())).count();
  }
}
