package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.rules.BalanceState;

/** Ways in which other payment and state channel systems have broken, with their bug reports. */
class KnownFailuresTest {
  private static final int HUB = PATH.getFirst();

  /** lnd 2578, 2757. A party has no disk of its own to trust: it starts from its keepers. */
  @Test
  void aRestoredPartyClosesAtTheLatestVersion() {
    Scene scene = new Scene(1);
    scene.open(10);
    scene.done(scene.pay(ALICE, scene.open(10), 5));
    int channel = scene.channel(ALICE, HUB).id();
    long latest = scene.world.defences.highest(HUB, channel);
    scene.restart(ALICE);
    scene.done(scene.clients.ask(ALICE, new Command.CloseChannel(channel, "restored")));
    assertThat(scene.channel(ALICE, HUB).shown()).isEqualTo(latest).isPositive();
    scene.audit();
  }

  /** lnd 4085, eclair 146. */
  @ParameterizedTest
  @ValueSource(strings = {"kill sender", "kill receiver", "cut receiver off"})
  void everyStepFinishesOrRollsBackWhicheverMessageIsTheLast(String fault) {
    int last = 0;
    for (boolean struck = true; struck; last++) {
      Scene scene = new Scene(2);
      AtomicInteger toGo = new AtomicInteger(last);
      Set<Integer> cut = new HashSet<>();
      long ticks = (last % 2 == 0 ? 1 : LEASE) * Clock.BLOCK;
      scene.world.wires.gates.add(
          letter -> {
            if (toGo.getAndDecrement() == 0) {
              switch (fault) {
                case "kill sender" -> scene.world.host(letter.from()).crashAfter(0, ticks);
                case "kill receiver" -> scene.world.host(letter.to()).crashAfter(0, ticks);
                default -> cut.add(letter.to());
              }
              scene.world.clock.after(ticks, cut::clear);
            }
            return !cut.contains(letter.from()) && !cut.contains(letter.to());
          });
      liveThroughEveryStep(scene);
      struck = toGo.getAndSet(-1) < 0;
      scene.audit();
    }
    assertThat(last).isGreaterThan(40);
  }

  /** lnd 4799. */
  @Test
  void crossedProposalsConvergeWhicheverMessagesAreLost() {
    for (int lost = 0; lost < 32; lost++) {
      Scene scene = new Scene(lost);
      Hash contract = scene.open(20);
      AtomicInteger mask = new AtomicInteger(lost);
      scene.world.wires.gates.add(_ -> mask.getAndUpdate(bits -> bits / 2) % 2 == 0);
      List<Clients.Request> both =
          List.of(scene.pay(ALICE, contract, 100), scene.pay(BOB, contract, 7));
      scene.world.run(1);
      scene.restart(ALICE);
      scene.restart(BOB);
      both.forEach(scene::done);
      scene.world.run(WINDOW);
      assertThat(scene.view(ALICE, contract).version())
          .isEqualTo(scene.view(BOB, contract).version());
      assertThat(scene.gain(ALICE, contract)).isEqualTo(-93);
      assertThat(scene.transactions()).isZero();
      scene.audit();
    }
  }

  /** rust-lightning 4286. */
  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB, 2, 3})
  void losingPowerBetweenAnyTwoEffectsClosesNoChannel(int victim) {
    int effects = 0;
    for (boolean struck = true; struck; effects++) {
      Scene scene = new Scene(effects);
      Host host = scene.world.host(victim);
      host.crashAfter(effects, Clock.BLOCK);
      liveThroughEveryStep(scene);
      scene.awaitTheEnd();
      struck = !host.spare();
      scene.assertEveryChannelIsOpen();
      scene.audit();
    }
    assertThat(effects).isGreaterThan(20);
  }

  /** Hydra 2109. */
  @Test
  void aPartyThatKeepsDyingAsItStartsStillCatchesUp() {
    Scene scene = new Scene(5);
    Hash contract = scene.open(LEASE);
    List<Clients.Request> payments = new ArrayList<>();
    for (int life = 0; life < 60; life++) {
      int effects = life % 4;
      scene.world.clock.after(
          life * 150L,
          () -> {
            payments.add(scene.pay(BOB, contract, 1));
            scene.restart(ALICE);
            scene.world.host(ALICE).crashAfter(effects, 20);
          });
    }
    scene.world.run(10);
    payments.forEach(scene::done);
    assertThat(scene.gain(ALICE, contract)).isEqualTo(60);
    scene.audit();
  }

  /** Hydra 1476. */
  @Test
  void beingOvertakenByOnesOwnUnansweredVersionCostsNoBond() {
    Scene scene = new Scene(6);
    Hash contract = scene.open(30);
    scene.world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Accept));
    scene.pay(ALICE, contract, 100);
    scene.world.run(1);
    long held = scene.view(ALICE, contract).version().number();
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    scene.world.run(WINDOW + 1);
    ContractVersion stood = requireNonNull(scene.world.chain.ledger.contract(contract)).shown();
    assertThat(stood.number()).isGreaterThan(held);
    assertThat(BalanceState.of(stood.state()).gain()).isEqualTo(-100);
    scene.audit();
  }

  /** lnd 7657. */
  @Test
  void ofTwoOpensThatWantTheLastCapacityOneIsRefusedCleanly() {
    for (int seed = 0; seed < 20; seed++) {
      Scene scene = new Scene(seed, 40, true);
      Status.Channel channel = scene.channel(ALICE, HUB);
      long stake = 10_000_00;
      long surplus = channel.deposited().of(channel.sideOf(ALICE)) - stake * 3 / 2;
      scene.done(scene.clients.ask(ALICE, new Command.Withdraw(channel.id(), surplus)));
      scene.world.run(1);
      Route route = new Route(List.of(HUB), 0, 0, true);
      List<Clients.Request> both =
          List.of(
              scene.askToOpen(ALICE, route, new Amounts(stake, 1), 40),
              scene.askToOpen(BOB, route, new Amounts(1, stake), 40));
      both.forEach(scene::ended);
      assertThat(both).filteredOn(Clients.Request::isDone).hasSize(1);
      scene.awaitTheEnd();
      scene.assertEveryChannelIsOpen();
      scene.audit();
    }
  }

  /** go-nitro 365, 366, 637. */
  @Test
  void thousandsOfOpensAndClosesBothWaysLeakNoCapacity() {
    Scene scene = Scene.withNoFees(8, Scene.LEASE);
    scene.world.wires.latePercent = 5;
    scene.world.wires.repeatPercent = 5;
    Dice dice = new Dice(8);
    for (int i = 0; i < 2000; i++) {
      int first = i % 2;
      Route route = Route.via(dice.shuffled(PATH));
      scene.world.clock.after(
          i * 10L, () -> scene.askToOpen(first, route, new Amounts(100, 50), 20));
    }
    scene.world.run(21);
    scene.awaitTheEnd();
    assertThat(scene.clients.requests).filteredOn(Clients.Request::isDone).hasSizeGreaterThan(1900);
    scene.world.run(WINDOW);
    for (Host host : scene.world.hosts) {
      host.views()
          .channels(
              0,
              channel -> {
                assertThat(channel.proxies()).isZero();
                assertThat(channel.free() + channel.peerFree()).isEqualTo(channel.status().holds());
                return true;
              });
    }
    scene.assertEveryChannelIsOpen();
    scene.audit();
  }

  /** go-nitro 1216. The audit finds a proxy that paid twice or never. */
  @Test
  void aChannelsCloseMayRaceAContractsCloseAtAnyMoment() {
    for (int lead = 0; lead < 1500; lead += 25) {
      Scene scene = new Scene(lead);
      Hash contract = scene.open(LEASE);
      scene.done(scene.pay(ALICE, contract, 500));
      int channel = scene.channel(HUB, lead % 50 == 0 ? ALICE : PATH.getLast()).id();
      scene.world.clock.after(
          300, () -> scene.clients.ask(HUB, new Command.CloseChannel(channel, "race")));
      scene.world.clock.after(
          lead, () -> scene.clients.ask(BOB, new Command.Settle(contract, null)));
      scene.world.run(2);
      scene.awaitTheEnd();
      assertThat(scene.view(BOB, contract).payout()).isEqualTo(STAKE + 500);
      scene.audit();
    }
  }

  /** CLN 4649, lnd 7180. */
  @Test
  void aSilentHopOnAFullLedgerClosesNoOtherChannel() {
    Scene scene = new Scene(10, 3, false);
    Hash contract = scene.open(3 * LEASE);
    boolean[] heard = {false};
    scene.world.wires.gates.add(
        letter -> heard[0] || !PATH.containsAll(List.of(letter.from(), letter.to())));
    Faults faults = new Faults(scene.world);
    scene.world.clock.every(Clock.BLOCK, () -> faults.flood(2 * LEASE * Clock.BLOCK));
    scene.world.run(2 * LEASE);
    for (int end : List.of(ALICE, BOB)) {
      Status.Channel channel = scene.channel(end, PATH.get(end));
      assertThat(channel.isUsable()).isTrue();
      assertThat(requireNonNull(scene.world.host(end).views().channel(channel.id())).proxies())
          .isZero();
    }
    scene.done(scene.pay(ALICE, contract, 1));
    scene.world.run(4 * LEASE);
    for (int hub : PATH) {
      assertThat(scene.world.host(hub).leases()).allMatch(one -> one.withdrawn() == one.locked());
    }
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(ContractView.Phase.ENDED);
    // The hubs have their money. Once they hear each other, the proxy between them must go too.
    heard[0] = true;
    scene.audit();
  }

  /** lnd 7002. */
  @Test
  void theLargestLegalTransactionStopsNobody() {
    Scene scene = new Scene(11);
    int outsider = scene.world.plan.outsider();
    List<Item> items =
        IntStream.range(0, 9999)
            .<Item>mapToObj(date -> new Item.PostFixing("x", date, 1, 1))
            .toList();
    Tx largest =
        Tx.pack(scene.world.network, outsider, Stamps.keyOf(outsider), 5, items).getFirst();
    assertThat(largest.encode().length).isGreaterThan(Params.MAX_TX_BYTES - 32);
    assertThat(scene.world.chain.submitNow("outsider", largest)).isNull();
    scene.world.run(2);
    assertThat(scene.world.chain.fixings.all()).hasSameSizeAs(largest.items());
    scene.open(10);
    scene.audit();
  }

  /** lnd 7096. */
  @Test
  void aHubWhoseFeedIsFrozenSignsNothing() {
    Scene scene = new Scene(12);
    scene.world.host(HUB).feedFrozenUntil = 20 * Clock.BLOCK;
    scene.world.run(WINDOW / 3 + 2);
    List<Message> sent = new ArrayList<>();
    scene.world.wires.gates.add(letter -> letter.from() != HUB || sent.add(letter.message()));
    Clients.Request open = scene.askToOpen(40);
    scene.world.run(12);
    assertThat(open.isDone()).isFalse();
    assertThat(sent).isEmpty();
    scene.audit();
  }

  /** A payment names no height, so only the age of this end's view can hold it back. */
  @Test
  void anEndWhoseFeedIsFrozenSignsNoPayment() {
    Scene scene = new Scene(12);
    Hash contract = scene.open(40);
    scene.world.host(BOB).feedFrozenUntil = scene.world.clock.now() + 2L * WINDOW * Clock.BLOCK;
    scene.done(scene.pay(ALICE, contract, 1));
    scene.world.run(WINDOW / 3 + 2);
    Clients.Request stale = scene.pay(ALICE, contract, 10);
    scene.world.run(WINDOW);
    assertThat(scene.gain(BOB, contract)).isEqualTo(-1);
    scene.done(stale);
    scene.audit();
  }

  /** Connext vector-modal 69. The audit finds a version number that was signed twice. */
  @Test
  void anOlderCopyOfAPartyCanSignNothing() {
    Scene scene = new Scene(13);
    Hash contract = scene.open(20);
    scene.world.host(ALICE).startTwin();
    for (int i = 0; i < 5; i++) {
      List.of(scene.pay(ALICE, contract, 10), scene.pay(BOB, contract, 1)).forEach(scene::done);
    }
    assertThat(scene.gain(BOB, contract)).isEqualTo(-45);
    scene.audit();
  }

  /** Opens, updates, renews, re-routes and settles, as far as the faults allow. */
  private static void liveThroughEveryStep(Scene scene) {
    Hash contract = scene.ended(scene.askToOpen(2 * LEASE)).contract();
    scene.ended(scene.pay(ALICE, contract, 300));
    scene.world.run(LEASE * 2 / 3);
    scene.ended(
        scene.clients.ask(ALICE, new Command.Reroute(contract, Route.via(List.of(SPARE_HUB)))));
    scene.ended(scene.clients.ask(BOB, new Command.Settle(contract, null)));
    scene.world.run(1);
  }
}
