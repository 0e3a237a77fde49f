package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.ForwardOperation;

/** A path that the first end's own node would refuse does not keep a move from the others. */
class OtherPathsTest {
  private static final int HUB = PATH.getFirst();
  private static final long CHEAP = 10_000;

  private final Scene scene = new Scene(1, 40, false, 4 * LEASE);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aResizeLeavesAChannelThatHasNoRoomForBothLeases(boolean topUp) {
    Hash contract = openWithACheaperPathBeside();
    leaveFree(HUB, STAKE / 4);
    scene.done(topUp ? topUp(contract) : update(contract, new ForwardOperation.Unwind(5, PRICE)));
    world.run(WINDOW);
    assertThat(scene.view(ALICE, contract).stakes().first())
        .isEqualTo(topUp ? 2 * STAKE : STAKE / 2);
  }

  @Test
  void aResizeLeavesAHubThatHasWithdrawnItsOffer() {
    Hash contract = openWithACheaperPathBeside();
    publish(PATH.getLast(), null);
    scene.done(topUp(contract));
    assertThat(partiesOf(contract)).doesNotContain(PATH.getLast());
  }

  @Test
  void aResizeWithNoOtherPathSaysWhatIsWrongWithItsOwn() {
    Hash contract = openWithACheaperPathBeside();
    publish(PATH.getLast(), null);
    publish(SPARE_HUB, null);
    leaveFree(HUB, STAKE / 4);
    assertThat(scene.ended(topUp(contract)).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.DECLINED));
  }

  @Test
  void anOpenPassesOverAHubWithRoomForItsStakeButNotItsInterest() {
    publish(SPARE_HUB, CHEAP);
    leaveFree(SPARE_HUB, STAKE + 1);
    Amounts stakes = new Amounts(STAKE, STAKE);
    Hash contract = scene.done(scene.askToOpen(ALICE, Route.ANY, stakes, LEASE)).contract();
    assertThat(partiesOf(contract).get(1)).isNotEqualTo(SPARE_HUB);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOpenGoesBackToAHubThatWasOnlyBusy(boolean theOtherIsBusy) {
    publish(PATH.getLast(), null);
    publish(HUB, CHEAP);
    publish(SPARE_HUB, CHEAP);
    List<Hash> tries = new ArrayList<>();
    world.wires.gates.add(
        letter -> {
          if (letter.from() != ALICE || !(letter.message() instanceof LeaseMessage.Offer offer)) {
            return true;
          }
          Hash lease = offer.terms().address();
          if (!tries.contains(lease)) {
            tries.add(lease);
          }
          boolean other = letter.to() != HUB;
          if (!other && !lease.equals(tries.getFirst())) {
            return true;
          }
          Refusal code = other && !theOtherIsBusy ? Refusal.NO_CAPACITY : Refusal.OVERLOADED;
          var decline = new LeaseMessage.Decline(lease, 1, 1, code);
          world.wires.deliver(new Wires.Letter(letter.to(), ALICE, decline));
          return false;
        });
    Clients.Request open = scene.askToOpen(ALICE, Route.ANY, new Amounts(STAKE, STAKE), LEASE);
    Hash contract = scene.done(open).contract();
    assertThat(partiesOf(contract)).containsExactly(ALICE, HUB, BOB);
    assertThat(tries).hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOpenWaitsForABusyHubThoughADearerPathIsFree(boolean mayPayMore) {
    publish(SPARE_HUB, CHEAP);
    List<Hash> declined = new ArrayList<>();
    world.wires.gates.add(
        letter -> {
          if (letter.to() != SPARE_HUB || !(letter.message() instanceof LeaseMessage.Offer offer)) {
            return true;
          }
          Hash lease = offer.terms().address();
          if (declined.size() < 2 && !declined.contains(lease)) {
            declined.add(lease);
          }
          if (declined.contains(lease)) {
            var decline = new LeaseMessage.Decline(lease, 1, 1, Refusal.OVERLOADED);
            world.wires.deliver(new Wires.Letter(SPARE_HUB, ALICE, decline));
          }
          return !declined.contains(lease);
        });
    var terms = new BalanceTerms(new Amounts(STAKE, STAKE), LEASE).toBlob();
    var scope = new Ask.Scope(0, 0, mayPayMore ? Long.valueOf(500_000) : null);
    var open = new Command.Open(BOB, BalanceRules.NAME, terms, "", Route.ANY, scope);
    Hash contract = scene.done(scene.clients.ask(ALICE, open)).contract();
    assertThat(partiesOf(contract)).containsExactly(ALICE, SPARE_HUB, BOB);
    assertThat(declined).hasSize(2);
  }

  @Test
  void anOpenGoesBackToAChannelThatWasFullOfALeaseThatFailed() {
    PATH.forEach(hub -> publish(hub, null));
    leaveFree(SPARE_HUB, 3 * STAKE / 2);
    List<Hash> offered = new ArrayList<>();
    world.wires.gates.add(
        letter -> {
          if (letter.from() != ALICE || !(letter.message() instanceof LeaseMessage.Offer offer)) {
            return true;
          }
          offered.add(offer.terms().address());
          if (!offered.getLast().equals(offered.getFirst())) {
            return true;
          }
          var decline = new LeaseMessage.Decline(offered.getFirst(), 1, 1, Refusal.DECLINED);
          var reply = new Wires.Letter(SPARE_HUB, ALICE, decline);
          world.clock.after(Clock.BLOCK / 4, () -> world.wires.deliver(reply));
          return false;
        });
    // Both are granted in one batch, so each finds room in the channel.
    world.host(ALICE).feedFrozenUntil = world.clock.now() + 4 * Clock.BLOCK;
    world.host(BOB).savesStalledUntil = world.clock.now() + 3 * Clock.BLOCK;
    Amounts stakes = new Amounts(STAKE, STAKE);
    List<Clients.Request> opens =
        List.of(
            scene.askToOpen(ALICE, Route.ANY, stakes, LEASE),
            scene.askToOpen(ALICE, Route.ANY, stakes, LEASE + 1));
    assertThat(opens.stream().filter(open -> scene.ended(open).isDone())).hasSize(1);
  }

  private Hash openWithACheaperPathBeside() {
    Hash contract = scene.openForward(8 * LEASE);
    publish(SPARE_HUB, CHEAP);
    return contract;
  }

  private void leaveFree(int hub, long cents) {
    int channel = scene.channel(ALICE, hub).id();
    long free = requireNonNull(world.host(ALICE).views().channel(channel)).free();
    scene.done(scene.clients.ask(ALICE, new Command.Withdraw(channel, free - cents)));
  }

  private void publish(int hub, @Nullable Long ratePpm) {
    Profile.Offer offer = ratePpm == null ? null : new Profile.Offer(ratePpm, 1, In.MAX_CENTS);
    Profile profile = new Profile(world.plan.nameOf(hub), "simulated:1", Hash.ZERO, offer);
    scene.done(scene.clients.ask(hub, new Command.Publish(profile)));
    world.run(1);
  }

  private Clients.Request topUp(Hash contract) {
    return update(contract, new ForwardOperation.Collateral(2 * STAKE, STAKE));
  }

  private Clients.Request update(Hash contract, ForwardOperation operation) {
    return scene.clients.ask(ALICE, new Command.Update(contract, operation.toBlob()));
  }

  private List<Integer> partiesOf(Hash contract) {
    Hash lease = scene.view(BOB, contract).version().lease();
    return requireNonNull(world.host(ALICE).views().lease(lease)).terms().parties();
  }
}
