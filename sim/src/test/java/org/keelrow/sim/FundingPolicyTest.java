package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ChannelMessage;

/** What a hub does with its capital unprompted. */
class FundingPolicyTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT_HUB = PATH.getLast();
  private static final int WAIT = 24;
  private static final int LEASE = 600;
  private static final long DEPOSIT = 1_000_00;

  private final Scene scene = new Scene(1, 40, false, LEASE);
  private final World world = scene.world;
  private final Status.Channel old = scene.channel(HUB, NEXT_HUB);

  @BeforeEach
  void theStrangerAnswersPings() {
    world.wires.gates.add(
        letter -> {
          if (letter.to() == world.plan.outsider()
              && letter.message() instanceof ChannelMessage.Ping ping) {
            world.wires.deliver(
                new Wires.Letter(
                    letter.to(), letter.from(), new ChannelMessage.Ping(ping.channel(), false)));
          }
          return true;
        });
  }

  @Test
  void aNewcomerThatBecomesAHubLosesItsMatch() {
    set(new Policy.Rebalancing(0, 0, List.of(), DEPOSIT, 250_000, true));
    int channel = strangerOpens(3 * DEPOSIT);
    int stranger = world.plan.outsider();
    var free =
        new Profile(
            world.plan.nameOf(stranger), "x:1", Hash.ZERO, new Profile.Offer(0, 1, DEPOSIT));
    world.chain.submitNow(stranger, new Item.Publish(1, free));
    world.run(5 * WINDOW);
    assertThat(world.chain.channel(channel).deposited().second()).isEqualTo(DEPOSIT);
    assertThat(ofTheHub(channel)).isZero();
  }

  @Test
  void aHubThatWasLeftLendsAgainOnceItIsBack() {
    leaveTheNextHub(Policy.DEFAULT.rebalancing());
    scene.restart(HUB);
    world.run(10 * WINDOW);
    assertThat(newChannels()).isEmpty();

    world.host(NEXT_HUB).start();
    world.run(10 * WINDOW);
    assertThat(newChannels())
        .singleElement()
        .satisfies(
            next -> {
              for (int hub : PATH) {
                assertThat(next.deposited().of(next.sideOf(hub)))
                    .isEqualTo(old.deposited().of(old.sideOf(hub)));
              }
            });
    scene.open(LEASE / 4);
    scene.audit();
  }

  @Test
  void aHubThatIsBackOnlyForAMomentGetsNoChannel() {
    leaveTheNextHub(Policy.DEFAULT.rebalancing());
    world.host(NEXT_HUB).start();
    world.run(WINDOW / 2);
    world.host(NEXT_HUB).kill();
    world.run(10 * WINDOW);
    assertThat(newChannels()).isEmpty();
  }

  @Test
  void aPolicyCanRuleOutReopening() {
    leaveTheNextHub(new Policy.Rebalancing(0, 0, List.of(), 0, 0, false));
    world.host(NEXT_HUB).start();
    world.run(10 * WINDOW);
    assertThat(newChannels()).isEmpty();
  }

  @Test
  void aChannelThatItsOwnerClosedStaysClosedUntilTheNeighbourHasMarks() {
    world.host(NEXT_HUB).kill();
    scene.done(scene.clients.ask(HUB, new Command.CloseChannel(old.id(), "")));
    world.run(3 * WINDOW);
    world.host(NEXT_HUB).start();
    world.run(10 * WINDOW);
    assertThat(newChannels()).isEmpty();

    set(withMarks(new Policy.Marks(NEXT_HUB, DEPOSIT, 3 * DEPOSIT)));
    world.run(10 * WINDOW);
    assertThat(newChannels())
        .singleElement()
        .returns(new Amounts(2 * DEPOSIT, 2 * DEPOSIT), Status.Channel::deposited);
  }

  @Test
  void aCheatGetsNoChannelWhateverItsMarks() {
    scene.open(LEASE / 2);
    scene.open(LEASE / 2);
    set(withMarks(new Policy.Marks(NEXT_HUB, 0, In.MAX_CENTS)));
    world.chain.submitNow(NEXT_HUB, new Item.ClaimChannel(old.id(), null));
    world.run(12 * WINDOW);
    assertThat(world.chain.channel(old.id()).closed()).isTrue();
    assertThat(newChannels()).isEmpty();
  }

  @Test
  void aNewcomerIsMatchedUpToTheLimitAndTheHubIsTold() {
    set(new Policy.Rebalancing(0, 0, List.of(), DEPOSIT, 250_000, true));
    int small = strangerOpens(DEPOSIT / 2);
    int large = strangerOpens(3 * DEPOSIT);
    assertThat(List.of(ofTheHub(small), ofTheHub(large))).containsExactly(DEPOSIT / 2, DEPOSIT);
    List<Event> events = new ArrayList<>();
    world.host(HUB).views().events(0, events::add);
    assertThat(events)
        .filteredOn(event -> event.kind() == Event.Kind.CHANNEL_OPENED)
        .extracting(Event::channel)
        .containsExactly(small, large);
  }

  @Test
  void aMatchDoesNotPutAStrangerUnderTheUsualMarks() {
    int channel = strangerOpens(DEPOSIT);
    scene.restart(HUB);
    set(new Policy.Rebalancing(5 * DEPOSIT, 2 * old.holds()));
    world.run(WINDOW);
    assertThat(ofTheHub(channel)).isEqualTo(DEPOSIT);
  }

  @Test
  void strangersGetOnlyTheirShareAndLoseItToANewcomerIfTheyNeverTrade() {
    long spare = world.chain.balance(HUB).free();
    set(
        new Policy.Rebalancing(
            0, 0, List.of(), DEPOSIT, 5 * DEPOSIT / 2 * 1_000_000 / spare, true));
    List<Integer> parked = Stream.generate(() -> strangerOpens(DEPOSIT)).limit(4).toList();
    scene.restart(HUB);
    world.run(LEASE);
    assertThat(parked.stream().mapToLong(this::ofTheHub).sum())
        .isBetween(2 * DEPOSIT, 5 * DEPOSIT / 2);

    int newcomer = strangerOpens(DEPOSIT);
    world.run(6 * WINDOW);
    assertThat(ofTheHub(newcomer)).isEqualTo(DEPOSIT);
    assertThat(parked.stream().mapToLong(this::ofTheHub).sum())
        .isLessThanOrEqualTo(3 * DEPOSIT / 2);
    int transactions = scene.transactions();
    world.run(2 * LEASE);
    assertThat(scene.transactions()).isEqualTo(transactions);
  }

  @Test
  void aMatchLeavesWithTheNewcomersMoney() {
    int channel = aliceComesBackAsANewcomer();
    assertThat(ofTheHub(channel)).isEqualTo(DEPOSIT);
    scene.done(scene.clients.ask(ALICE, new Command.Withdraw(channel, DEPOSIT)));
    world.run(WINDOW);
    assertThat(ofTheHub(channel)).isZero();
    scene.audit();
  }

  @Test
  void anOwnerWhoTakesAMatchOutDoesNotPutTheNewcomerUnderTheUsualMarks() {
    int channel = aliceComesBackAsANewcomer();
    set(new Policy.Rebalancing(5 * DEPOSIT, 2 * old.holds()));

    for (int half = 0; half < 2; half++) {
      scene.done(scene.clients.ask(HUB, new Command.Withdraw(channel, DEPOSIT / 2)));
      scene.restart(HUB);
      world.run(WINDOW);
    }
    assertThat(ofTheHub(channel)).isZero();

    assertThat(ofTheHub(aliceComesBackAsANewcomer())).isEqualTo(DEPOSIT);
  }

  @Test
  void scarceMoneyGoesToTheNeediestChannel() {
    int near = scene.channel(ALICE, HUB).id();
    long all = world.chain.balance(HUB).free();
    // Both lack more than the account has. The later one lacks the greater part of its target.
    int early = Math.min(near, old.id());
    int late = Math.max(near, old.id());
    long before = ofTheHub(early);
    long lateBefore = ofTheHub(late);
    long target = 2 * (before + lateBefore + all);
    set(
        withMarks(
            new Policy.Marks(world.chain.channel(early).peerOf(HUB), target, target),
            new Policy.Marks(world.chain.channel(late).peerOf(HUB), 100 * target, 100 * target)));
    world.run(WINDOW);
    assertThat(ofTheHub(late) - lateBefore).isGreaterThan(all / 2);
    assertThat(ofTheHub(early)).isEqualTo(before);
  }

  @Test
  void aMatchThatOneNewcomerWinsFromAnotherDoesNotFreeTheShare() {
    Pair pair = aliceLosesHerStake(_ -> true);
    world.run(3 * WINDOW);
    assertThat(ofTheHub(pair.loser) + ofTheHub(pair.winner)).isBetween(DEPOSIT, 2 * DEPOSIT);
  }

  @Test
  void norDoesOneWhoseWinnerLeavesBeforeTheLoserHasPaid() {
    Pair pair = aliceLosesHerStakeAndDoesNotPay();
    scene.done(scene.clients.ask(BOB, new Command.CloseChannel(pair.winner, "")));
    world.run(3 * WINDOW);

    assertThat(world.chain.channel(pair.winner).closed()).isTrue();
    assertThat(ofTheHub(pair.loser) + DEPOSIT).isLessThanOrEqualTo(2 * DEPOSIT);
  }

  @Test
  void whatWasWithdrawnAloneFromANewcomerIsNotPutBackBeyondTheShare() {
    Pair pair = aliceLosesHerStakeAndDoesNotPay();
    world.host(ALICE).kill();
    world.run(8 * WINDOW);
    assertThat(world.host(HUB).withdrawnAlone(pair.loser)).isGreaterThanOrEqualTo(DEPOSIT);
    world.wires.gates.clear();
    world.host(ALICE).start();
    world.run(8 * WINDOW);

    assertThat(ofTheHub(pair.loser) + ofTheHub(pair.winner)).isBetween(DEPOSIT, 2 * DEPOSIT);
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMatchCountsUntilItsChannelHasClosed(boolean byTheOwner) {
    long spare = world.chain.balance(HUB).free();
    set(new Policy.Rebalancing(0, 0, List.of(), DEPOSIT, DEPOSIT * 1_000_000 / spare, true));
    int first = strangerOpens(DEPOSIT);
    int stranger = world.plan.outsider();
    if (byTheOwner) {
      scene.clients.ask(HUB, new Command.CloseChannel(first, ""));
    } else {
      world.chain.submitNow(stranger, new Item.ClaimChannel(first, null));
    }
    world.run(1);
    world.chain.submitNow(stranger, new Item.OpenChannel(HUB, 99, DEPOSIT));
    world.run(WINDOW - 1);

    assertThat(world.chain.channel(first).closed()).isFalse();
    assertThat(ofTheHub(first + 1)).isZero();
    world.run(WINDOW);
    assertThat(ofTheHub(first + 1)).isPositive();
  }

  @Test
  void aCapThatIsLoweredAfterAnOfferStillStopsItsProxy() {
    world.wires.gates.add(letter -> !(letter.message() instanceof ChannelMessage.Propose));
    Clients.Request open = scene.askToOpen(LEASE);
    world.run(1);
    assertThat(world.host(HUB).leases()).hasSize(1);
    var lending = new Policy.Lending(true, false, In.MAX_CENTS, DEPOSIT, List.of(), 100, WAIT);
    var policy = new Policy(Policy.DEFAULT.trading(), lending, Policy.DEFAULT.rebalancing());
    scene.clients.ask(HUB, new Command.SetPolicy(policy));
    world.clock.after(Clock.BLOCK / 2, world.wires.gates::clear);

    assertThat(scene.ended(open).isDone()).isFalse();
    assertThat(world.host(HUB).events()).noneMatch(event -> event.kind() == Event.Kind.LOCKED);
  }

  @Test
  void aHubThatComesBackWithADollarGetsADollarWhateverTheUsualMarks() {
    closeWithTheHub(NEXT_HUB);
    set(usualMarks());
    int channel = opensWithTheHub(NEXT_HUB, 100);
    scene.restart(HUB);
    world.run(WINDOW);
    assertThat(ofTheHub(channel)).isEqualTo(100);

    scene.done(scene.clients.ask(NEXT_HUB, new Command.CloseChannel(channel, "")));
    world.run(3 * WINDOW);
    assertThat(ofTheHub(opensWithTheHub(NEXT_HUB, 100))).isLessThanOrEqualTo(100);
  }

  @Test
  void theUsualMarksRefillNoMoreThanTheCap() {
    closeWithTheHub(NEXT_HUB);
    var lending = new Policy.Lending(true, false, In.MAX_CENTS, DEPOSIT, List.of(), 100, WAIT);
    assertThat(lending.capFor(NEXT_HUB)).isEqualTo(DEPOSIT);
    scene.done(
        scene.clients.ask(
            HUB,
            new Command.SetPolicy(new Policy(Policy.DEFAULT.trading(), lending, usualMarks()))));
    assertThat(ofTheHub(opensWithTheHub(NEXT_HUB, old.holds() / 4))).isEqualTo(DEPOSIT);
  }

  @Test
  void aTraderThatComesBackWithItsMoneyIsRefilledAndNotMatched() {
    Status.Channel before = scene.channel(ALICE, HUB);
    set(withMarks());
    closeWithTheHub(ALICE);
    int channel = opensWithTheHub(ALICE, before.deposited().of(before.sideOf(ALICE)));
    assertThat(ofTheHub(channel)).isEqualTo(before.deposited().of(before.sideOf(HUB)));
  }

  @Test
  void whatMarksPutInStaysWhenTheyAreDropped() {
    int channel = strangerOpens(DEPOSIT);
    set(withMarks(new Policy.Marks(world.plan.outsider(), 4 * DEPOSIT, 6 * DEPOSIT)));
    world.run(WINDOW);
    set(withMarks());
    world.run(6 * WINDOW);
    assertThat(ofTheHub(channel)).isEqualTo(5 * DEPOSIT);
  }

  @Test
  void aNewcomerThatCameBeforeTheOfferIsMatchedWithIt() {
    Profile listed = new Profile(world.plan.nameOf(HUB), "simulated:1", Hash.ZERO, null);
    scene.done(scene.clients.ask(HUB, new Command.Publish(listed)));
    int channel = strangerOpens(DEPOSIT);
    assertThat(ofTheHub(channel)).isZero();
    scene.reprice(HUB, 80_000);
    world.run(3 * WINDOW);
    assertThat(ofTheHub(channel)).isEqualTo(DEPOSIT);
  }

  @Test
  void aChannelKeepsItsFeeReserveUntilItsLastMoneyIsOut() {
    Status.Channel channel = scene.channel(ALICE, HUB);
    world.run(WINDOW);
    long reserve = scene.summary(ALICE).feeReserve();
    world.host(HUB).kill();
    var withdrawal =
        scene.clients.ask(
            ALICE,
            new Command.Withdraw(channel.id(), channel.deposited().of(channel.sideOf(ALICE))));
    world.run(1);
    assertThat(scene.summary(ALICE).feeReserve()).isEqualTo(reserve);
    scene.done(withdrawal);
    assertThat(scene.summary(ALICE).feeReserve()).isLessThan(reserve);
  }

  @Test
  void aLoneWithdrawalByARevokedVersionClosesTheChannelForGood() {
    scene.open(LEASE / 2);
    scene.open(LEASE / 2);
    set(withMarks(new Policy.Marks(NEXT_HUB, 0, In.MAX_CENTS)));
    assertThat(world.chain.submitNow(NEXT_HUB, new Item.WithdrawAlone(old.id(), 0, DEPOSIT, null)))
        .isNull();
    world.run(12 * WINDOW);
    assertThat(world.chain.channel(old.id()).closed()).isTrue();
    assertThat(world.host(HUB).events())
        .anyMatch(event -> event.text().contains("withdraw alone by the stale version 0"));
    assertThat(newChannels()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHubThatWasOffLearnsThatItsKeepersCaughtACheat(boolean byAClaim) {
    scene.open(LEASE / 2);
    scene.open(LEASE / 2);
    set(withMarks(new Policy.Marks(NEXT_HUB, 0, In.MAX_CENTS)));
    world.host(HUB).kill();
    world.chain.submitNow(
        NEXT_HUB,
        byAClaim
            ? new Item.ClaimChannel(old.id(), null)
            : new Item.WithdrawAlone(old.id(), 0, DEPOSIT, null));
    world.run(2 * WINDOW);
    assertThat(world.chain.balance(NEXT_HUB).bondsLost()).isPositive();
    world.host(HUB).start();
    world.run(12 * WINDOW);

    assertThat(world.chain.channel(old.id()).closed()).isTrue();
    assertThat(newChannels()).isEmpty();
    assertThat(world.host(HUB).events()).anyMatch(event -> event.text().contains("lost a bond"));
  }

  private record Pair(int loser, int winner) {}

  private Pair aliceLosesHerStakeAndDoesNotPay() {
    return aliceLosesHerStake(
        letter ->
            letter.from() != ALICE
                || !(letter.message() instanceof ChannelMessage.Accept
                    || letter.message() instanceof ChannelMessage.Propose));
  }

  /** Both are newcomers, and the share is twice the stake. */
  private Pair aliceLosesHerStake(Predicate<Wires.Letter> atTheSettlement) {
    List.of(ALICE, BOB).forEach(this::closeWithTheHub);
    long spare = world.chain.balance(HUB).free();
    set(
        new Policy.Rebalancing(
            0, 0, List.of(), 10 * DEPOSIT, 2 * DEPOSIT * 1_000_000 / spare, true));
    int loser = opensWithTheHub(ALICE, DEPOSIT / 5);
    int winner = opensWithTheHub(BOB, 2 * DEPOSIT);
    scene.done(scene.clients.ask(ALICE, new Command.Deposit(loser, 10 * DEPOSIT)));

    Route route = new Route(List.of(HUB), 0, 0, true);
    Hash contract =
        scene.done(scene.askToOpen(ALICE, route, new Amounts(DEPOSIT, 100), LEASE)).contract();
    scene.done(scene.pay(ALICE, contract, DEPOSIT));
    world.wires.gates.add(atTheSettlement);
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, null)));
    return new Pair(loser, winner);
  }

  private void closeWithTheHub(int party) {
    scene.done(
        scene.clients.ask(party, new Command.CloseChannel(scene.channel(party, HUB).id(), "")));
    world.run(3 * WINDOW);
  }

  private int opensWithTheHub(int party, long deposit) {
    scene.done(scene.clients.ask(party, new Command.OpenChannel(HUB, deposit)));
    world.run(2 * WINDOW);
    return newChannels().getLast().id();
  }

  private Policy.Rebalancing usualMarks() {
    return new Policy.Rebalancing(5 * DEPOSIT, 2 * old.holds(), List.of(), 0, 0, true);
  }

  private int aliceComesBackAsANewcomer() {
    int last = (newChannels().isEmpty() ? scene.channel(ALICE, HUB) : newChannels().getLast()).id();
    scene.done(scene.clients.ask(ALICE, new Command.CloseChannel(last, "")));
    world.run(3 * WINDOW);
    scene.done(scene.clients.ask(ALICE, new Command.OpenChannel(HUB, DEPOSIT)));
    world.run(WINDOW);
    return newChannels().getLast().id();
  }

  private void leaveTheNextHub(Policy.Rebalancing funding) {
    scene.open(LEASE / 2);
    set(funding);
    world.host(NEXT_HUB).kill();
    assertThat(world.runUntil(3 * WAIT + 3 * WINDOW, () -> world.chain.channel(old.id()).closed()))
        .isTrue();
  }

  /** The stranger answers pings, and signs no withdrawal. */
  private int strangerOpens(long deposit) {
    int stranger = world.plan.outsider();
    scene.done(scene.clients.ask(BOB, new Command.Transfer(stranger, deposit)));
    int id = world.chain.channels().size();
    assertThat(world.chain.submitNow(stranger, new Item.OpenChannel(HUB, id, deposit))).isNull();
    world.run(6);
    return id;
  }

  private List<Status.Channel> newChannels() {
    return world.chain.channels().stream()
        .filter(channel -> channel.id() >= world.genesis.channels().size())
        .toList();
  }

  private long ofTheHub(int id) {
    Status.Channel channel = world.chain.channel(id);
    return channel.deposited().minus(channel.withdrawn()).of(channel.sideOf(HUB));
  }

  private static Policy.Rebalancing withMarks(Policy.Marks... marks) {
    return new Policy.Rebalancing(0, 0, List.of(marks), 0, 0, true);
  }

  private void set(Policy.Rebalancing funding) {
    var lending = new Policy.Lending(true, false, In.MAX_CENTS, In.MAX_CENTS, List.of(), 100, WAIT);
    scene.done(
        scene.clients.ask(
            HUB, new Command.SetPolicy(new Policy(Policy.DEFAULT.trading(), lending, funding))));
  }
}
