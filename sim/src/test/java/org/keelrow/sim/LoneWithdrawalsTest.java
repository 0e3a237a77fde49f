package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;

/** A hub gets its money from a neighbour that is away, and their channel stays open. */
class LoneWithdrawalsTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT = PATH.getLast();
  private static final int WINDOW = 12;
  private static final int LEASE = 80 * WINDOW;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;
  private final int id = scene.channel(ALICE, HUB).id();
  private final List<Item> sent = new ArrayList<>();
  private Predicate<Wires.Letter> isLost = _ -> false;

  LoneWithdrawalsTest() {
    world.wires.gates.add(letter -> !isLost.test(letter));
    world.chain.readers.add(
        submission -> {
          if (submission instanceof Tx tx) {
            sent.addAll(tx.items());
          }
        });
  }

  @Test
  void aHubLeavesWhileBothEndsSleepAndPutsTheMoneyBackWhenTheyWake() {
    Hash lease = lend();
    long deposited = channel().deposited().total();
    List.of(ALICE, BOB).forEach(end -> world.host(end).kill());
    handOff(lease);
    world.run(2 * WINDOW + 8);
    assertThat(withdrawnAlone()).isBetween(2 * STAKE, 2 * STAKE + STAKE / 100);
    assertThat(sent).noneMatch(Item.ProveProxy.class::isInstance);

    world.run(3 * LEASE);
    assertThat(channel().lone().count()).isOne();
    wake();
    assertThat(channel().deposited().total() - deposited).isEqualTo(withdrawnAlone());
    scene.audit();
  }

  @Test
  void aSweepLeavesWhatTheHubIsToPutBack() {
    Hash lease = lend();
    long deposited = channel().deposited().total();
    Policy usual = world.host(HUB).policy;
    var all = new Policy.Sweep(world.plan.outsider(), 0);
    var policy =
        new Policy(
            usual.trading(), usual.lending(), usual.rebalancing(), usual.trustLimits(), all, null);
    scene.done(scene.clients.ask(HUB, new Command.SetPolicy(policy)));
    world.host(ALICE).kill();
    handOff(lease);
    world.run(6 * WINDOW);
    wake();

    assertThat(world.chain.balance(HUB).free()).isLessThan(STAKE);
    assertThat(withdrawnAlone()).isPositive().isEqualTo(channel().deposited().total() - deposited);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 77})
  void aHubPutsTheMoneyBackOnceThoughItsDepositMustWait(int ownersDeposit) {
    Hash lease = lend();
    long deposited = channel().deposited().total();
    world.host(ALICE).kill();
    handOff(lease);
    world.run(3 * WINDOW);

    world.chain.heldUp = sender -> sender == HUB;
    if (ownersDeposit > 0) {
      scene.clients.ask(HUB, new Command.Deposit(id, ownersDeposit));
    }
    world.host(ALICE).start();
    world.run(ownersDeposit > 0 ? WINDOW + 3 : 5 * WINDOW);
    assertThat(view(HUB).proxies()).isZero();
    scene.restart(HUB);
    world.chain.heldUp = _ -> false;
    world.run(3 * WINDOW);

    assertThat(withdrawnAlone())
        .isPositive()
        .isEqualTo(channel().deposited().total() - deposited - ownersDeposit);
    scene.audit();
  }

  @Test
  void aHubWithNothingFreeProvesItsProxiesAndGoesNegative() {
    List<Hash> leases = List.of(lend(), lend(), lend());
    emptyTheHubsSide();
    world.host(ALICE).kill();
    leases.forEach(this::handOff);
    world.run(5 * WINDOW);

    assertThat(withdrawnAlone()).isGreaterThanOrEqualTo(6 * STAKE);
    assertThat(view(HUB).free()).isEqualTo(-withdrawnAlone());
    wake();
    scene.audit();
  }

  @Test
  void moneyThatHasBeenWithdrawnAloneHasNoDeadlineToMiss() {
    Hash lease = lend();
    world.host(ALICE).kill();
    handOff(lease);
    for (int window = 0; window < 2 * LEASE / WINDOW; window++) {
      world.run(WINDOW);
      LeaseView shown = world.host(HUB).leases().getFirst();
      assertThat(shown.withdrawn()).isEqualTo(withdrawnAlone());
      if (shown.withdrawn() == shown.locked()) {
        assertThat(shown.backBy()).isZero();
      } else {
        assertThat(shown.backBy()).isGreaterThan(world.height());
      }
    }
    assertThat(withdrawnAlone()).isPositive();
  }

  @Test
  void moneyThatHasBeenWithdrawnAloneIsNotLockedAgainByAClaim() {
    Hash lease = lend();
    emptyTheHubsSide();
    world.host(ALICE).kill();
    handOff(lease);
    world.run(5 * WINDOW);
    scene.clients.ask(HUB, new Command.CloseChannel(id, ""));
    for (int block = 0; block < 3 * WINDOW; block++) {
      world.run(1);
      assertThat(world.host(HUB).leases()).allMatch(shown -> shown.withdrawn() == shown.locked());
    }
    assertThat(channel().closed()).isTrue();
  }

  @Test
  void aProxyIsLockedAgainOnceACloseHasTakenTheWithdrawalFromTheFreeBalance() {
    Hash lease = lend();
    world.host(ALICE).kill();
    handOff(lease);
    world.run(5 * WINDOW);
    scene.done(scene.clients.ask(HUB, new Command.CloseChannel(id, "")));
    world.chain.heldUp = sender -> sender == HUB;
    world.run(WINDOW + 2);
    assertThat(channel().closed()).isTrue();
    LeaseView shown = world.host(HUB).leases().getFirst();
    assertThat(shown.locked() - shown.withdrawn()).isEqualTo(withdrawnAlone());
  }

  @Test
  void thePartOfAWithdrawalThatACloseTookFromTheFreeBalanceIsStillDue() {
    Hash lease = lend();
    scene.done(scene.clients.ask(HUB, new Command.Withdraw(id, view(HUB).free() - STAKE / 2)));
    world.host(ALICE).kill();
    handOff(lease);
    world.run(5 * WINDOW);
    scene.done(scene.clients.ask(HUB, new Command.CloseChannel(id, "")));
    world.chain.heldUp = sender -> sender == HUB;
    world.run(WINDOW + 2);
    long before = world.chain.balance(HUB).free();

    assertThat(world.host(HUB).leases()).allMatch(shown -> shown.withdrawn() == shown.locked());
    ChannelView.Due due = world.host(HUB).views().dueBeyondTheDebt(view(HUB));
    Summary totals = scene.summary(HUB);
    assertThat(due.cents())
        .isEqualTo(STAKE / 2)
        .isEqualTo(totals.recovering() + totals.reserved() + totals.owed());
    world.chain.heldUp = _ -> false;
    world.run(due.backBy() - world.height());
    assertThat(world.chain.balance(HUB).free() - before).isEqualTo(due.cents() - 1);
    assertThat(world.host(HUB).views().dueBeyondTheDebt(view(HUB)).cents()).isZero();
  }

  @Test
  void interestAloneIsWithdrawnOnceItIsOverdue() {
    Hash lease = lend();
    world.host(ALICE).kill();
    scene.done(scene.clients.ask(HUB, new Command.HandOff(lease)));
    world.run(LEASE / 8 - WINDOW);
    assertThat(channel().lone().count()).isZero();
    world.run(5 * WINDOW);

    assertThat(withdrawnAlone()).isPositive().isEqualTo(scene.summary(HUB).reserved());
    wake();
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnersWithdrawalDoesWithoutAnAbsentNeighbourAndPaysOnce(boolean backInTheWindow) {
    world.host(HUB).kill();
    Clients.Request withdrawal = scene.clients.ask(ALICE, new Command.Withdraw(id, 777));
    assertThat(world.runUntil(WINDOW, () -> channel().lone().window() != null)).isTrue();
    if (backInTheWindow) {
      world.host(HUB).start();
    }
    scene.done(withdrawal);
    world.host(HUB).start();
    wake();

    assertThat(channel().withdrawn().total()).isEqualTo(777);
    scene.audit();
  }

  /**
   * The hub hands off a lease that has closed, so the channel is short as the window ends. Alice
   * closes it if she sees that.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnersWithdrawalThatIsPaidInPartIsPendingUntilTheRestIs(boolean away) {
    LeaseTerms closed = world.archive.terms(lend());
    scene.done(scene.clients.ask(ALICE, new Command.Settle(closed.contract(), 0L)));
    world.run(2);
    emptyTheHubsSide();
    world.host(HUB).kill();
    long all = view(ALICE).free();
    long before = world.chain.balance(ALICE).free();
    Clients.Request withdrawal = scene.clients.ask(ALICE, new Command.Withdraw(id, all));
    assertThat(world.runUntil(WINDOW, () -> channel().lone().window() != null)).isTrue();
    world.run(requireNonNull(channel().lone().window()).end() - 1 - world.height());
    assertThat(world.chain.submitNow(HUB, new Item.FastHandOff(closed, 0))).isNull();
    if (away) {
      world.host(ALICE).kill();
      world.run(2);
      assertThat(world.chain.submitNow(HUB, new Item.ClaimPot(closed.address(), null))).isNull();
      world.run(3 * WINDOW);
      world.host(ALICE).start();
    }
    hubOnlyPings(WINDOW - 2);
    assertThat(withdrawnBy(ALICE)).isEqualTo(all - 2 * STAKE);
    assertThat(withdrawal.hasEnded()).as("%s", withdrawal).isFalse();

    scene.restart(ALICE);
    scene.done(withdrawal);
    Status.Balance after = world.chain.balance(ALICE);
    assertThat(after.free() + after.bonded() + after.feesPaid() - before).isEqualTo(all);
    assertThat(channel().isUsable()).isEqualTo(away);

    auditAsDone(all);
    for (long wrong : List.of(all - 1, all + 1)) {
      assertThatThrownBy(() -> auditAsDone(wrong)).hasMessageContaining("unasked");
    }
  }

  @Test
  void theAuditTakesNoCloseForAWithdrawalOfWhichNothingWasPaid() {
    world.host(HUB).kill();
    scene.clients.ask(ALICE, new Command.Withdraw(id, 777));
    assertThat(world.runUntil(WINDOW, () -> channel().lone().window() != null)).isTrue();
    scene.clients.ask(ALICE, new Command.CloseChannel(id, ""));
    assertThat(world.runUntil(2 * WINDOW, () -> channel().closed())).isTrue();

    assertThatThrownBy(() -> auditAsDone(777)).hasMessageContaining("withdrew -777");
  }

  private void auditAsDone(long cents) {
    var request = new Clients.Request(ALICE, "planted", new Command.Withdraw(id, cents), 0, 0);
    request.outcome = Reply.Done.with(world.height());
    new FundsAudit(world, List.of(request), ALICE, channel()).run(List.of());
  }

  @Test
  void anOwnersWithdrawalDoesNotFailBeforeItsOwnClaimHasCancelledIt() {
    world.host(HUB).kill();
    Clients.Request withdrawal = scene.clients.ask(ALICE, new Command.Withdraw(id, 777));
    hubOnlyPings(WINDOW);
    assertThat(world.runUntil(WINDOW, () -> channel().lone().window() != null)).isTrue();
    world.chain.heldUp = sender -> sender == ALICE;
    scene.clients.ask(ALICE, new Command.CloseChannel(id, ""));
    world.run(WINDOW + 2);

    assertThat(channel().withdrawn().total()).isEqualTo(777);
    scene.done(withdrawal);
  }

  @Test
  void aChannelThatIsClosedMeanwhilePaysNobodyTwice() {
    Hash lease = lend();
    emptyTheHubsSide();
    world.host(ALICE).kill();
    handOff(lease);
    world.run(3 * WINDOW);
    scene.done(scene.clients.ask(HUB, new Command.CloseChannel(id, "")));
    world.run(3 * WINDOW);

    assertThat(withdrawnAlone()).isPositive();
    world.host(ALICE).start();
    scene.audit();
  }

  @Test
  void aRepaymentThatTheSleeperSignedAndNeverSentStrandsNothing() {
    List<Hash> leases = List.of(lend(), lend());
    emptyTheHubsSide();
    isLost = letter -> letter.from() == ALICE;
    // Alice's own proposal would cross the hub's.
    world.host(ALICE).feedTicks = 900;
    handOff(leases.getFirst());
    assertThat(world.runUntil(WINDOW, () -> view(ALICE).proxies() == 1)).isTrue();
    world.host(ALICE).kill();
    handOff(leases.getLast());
    world.run(5 * WINDOW);

    assertThat(channel().shown()).isGreaterThan(view(HUB).version().number());
    assertThat(withdrawnAlone()).isGreaterThanOrEqualTo(4 * STAKE);
    isLost = _ -> false;
    wake();
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 14, 15, 16, 17, 18, 24, 28, 29, 30, 40})
  void aHubThatRestartsWithdrawsOnce(int after) {
    Hash lease = lend();
    emptyTheHubsSide();
    world.host(ALICE).kill();
    handOff(lease);
    world.run(after);
    scene.restart(HUB);
    world.run(LEASE / 4);

    assertThat(withdrawnAlone()).isBetween(2 * STAKE, 2 * STAKE + STAKE / 100);
    wake();
    scene.audit();
  }

  @Test
  void aSleeperThatWakesInTheWindowCostsTheHubNoBond() {
    List<Hash> leases = List.of(lend(), lend());
    world.host(ALICE).kill();
    leases.forEach(
        lease -> {
          handOff(lease);
          world.run(4);
        });
    assertThat(world.runUntil(3 * WINDOW, () -> channel().lone().window() != null)).isTrue();
    wake();
    scene.audit();
  }

  @Test
  void anOpenWaitsForItsHubsWindowToEnd() {
    Hash lease = lend();
    world.host(ALICE).kill();
    handOff(lease);
    assertThat(world.runUntil(3 * WINDOW, () -> channel().lone().window() != null)).isTrue();
    world.host(ALICE).start();
    world.run(2);

    scene.done(scene.askToOpen(ALICE, Route.via(List.of(HUB)), new Amounts(STAKE, STAKE), LEASE));
    scene.audit();
  }

  /** In each, an open was asked for in the block that paid a hub most of the channel. */
  @Test
  void andForThatPaymentToBeSquared() {
    for (long seed : List.of(711_313L, 715_953L)) {
      assertThatCode(new Schedule(Plan.of(seed), null)::run).doesNotThrowAnyException();
    }
  }

  @Test
  void aLeaseThatClosedAsTheEndFellAsleepIsShownToTheLedger() {
    Hash lease = lend();
    Hash contract = world.archive.terms(lease).contract();
    isLost = letter -> letter.message() instanceof ChannelMessage about && about.channel() == id;
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    world.run(1);
    world.host(ALICE).kill();
    world.run(3 * WINDOW);

    assertThat(withdrawnAlone()).isGreaterThanOrEqualTo(STAKE);
    isLost = _ -> false;
    wake();
    scene.audit();
  }

  @Test
  void anOpenThatAnEndSleepsThroughClosesNoChannel() {
    isLost =
        letter -> {
          if (letter.to() == BOB && letter.message() instanceof LeaseMessage.Offer) {
            world.host(BOB).kill();
          }
          return false;
        };
    askToOpen();
    world.run(2 * LEASE);

    scene.assertEveryChannelIsOpen();
    isLost = _ -> false;
    wake();
    scene.audit();
  }

  @Test
  void aNeighbourThatWakesAndStillRefusesHasItsChannelClosed() {
    Hash lease = lend();
    isLost = letter -> letter.message() instanceof ChannelMessage about && about.channel() == id;
    world.host(ALICE).kill();
    handOff(lease);
    world.run(LEASE / 4);
    scene.assertEveryChannelIsOpen();
    for (int block = 0; block < LEASE / 8 + 3 * WINDOW; block++) {
      world.host(HUB).receive(ALICE, new ChannelMessage.Ping(id, false));
      world.run(1);
    }
    assertThat(channel().isUsable()).isFalse();
  }

  @Test
  void aSleeperThatIsSlowToCatchUpKeepsItsChannel() {
    Hash lease = lend();
    world.host(ALICE).kill();
    handOff(lease);
    world.run(LEASE / 4);
    isLost = letter -> letter.message() instanceof ChannelMessage.Propose;
    world.host(ALICE).start();
    world.run(4 * WINDOW + WINDOW / 2);

    isLost = _ -> false;
    wake();
    scene.audit();
  }

  @Test
  void whatANeighbourAsksForCannotBeLocked() {
    world.host(ALICE).blinkers = LoneWithdrawalsTest::empty;
    assertThat(world.chain.submitNow(ALICE, new Item.WithdrawAlone(id, 0, In.MAX_CENTS, null)))
        .isNull();
    world.run(2);
    askToOpen();
    world.run(3);

    assertThat(view(HUB).proxies()).isZero();
  }

  /** Alice has her proxy signed before the hub has seen her ask for the money in it. */
  @Test
  void noLeaseArmsWhileTheNeighbourIsInDebt() {
    world.host(ALICE).blinkers = LoneWithdrawalsTest::empty;
    isLost = letter -> letter.message() instanceof LeaseMessage.Signatures;
    Clients.Request open = askToOpen();
    world.run(1);
    world.chain.submitNow(ALICE, new Item.WithdrawAlone(id, 0, In.MAX_CENTS, null));
    world.run(2);
    assertThat(view(HUB).proxies()).isOne();
    isLost = _ -> false;
    world.run(WINDOW - 4);

    assertThat(open.isDone()).isFalse();
  }

  @Test
  void aSleepersKeepersAnswerAStaleVersion() {
    lend();
    long free = view(HUB).free();
    world.host(ALICE).kill();
    world.host(HUB).kill();
    world.chain.submitNow(HUB, new Item.WithdrawAlone(id, 0, In.MAX_CENTS, null));
    world.run(WINDOW + 2);

    assertThat(channel().withdrawn().total()).isEqualTo(free);
  }

  @Test
  void aHubLeavesWhatTheOtherLeasesNeedOfAChannelWhoseNeighbourIsInDebt() {
    List<Hash> leases = List.of(lend(), lend(), lend());
    world.host(ALICE).kill();
    world.host(HUB).kill();
    List.of(HUB, ALICE).forEach(party -> world.host(party).keepers.watching = false);
    world.chain.submitNow(ALICE, new Item.WithdrawAlone(id, 0, view(ALICE).free() + STAKE, null));
    world.run(WINDOW + 2);
    world.host(HUB).start();
    world.run(2);
    assertThat(view(HUB).peerFree()).isNegative();
    world.host(ALICE).start();
    emptyTheHubsSide();
    world.host(ALICE).kill();
    handOff(leases.getFirst());
    world.run(4 * WINDOW);

    assertThat(withdrawnAlone()).isPositive();
    assertThat(channel().holds()).isGreaterThanOrEqualTo(4 * STAKE);
  }

  @Test
  void noLeaseIsForgottenInAWindow() {
    Hash lease = lend();
    scene.done(
        scene.clients.ask(ALICE, new Command.Settle(world.archive.terms(lease).contract(), 0L)));
    var term =
        (LeaseVersion.Active) requireNonNull(world.host(HUB).leases().getFirst().term()).version();
    world.run(term.deadline() + WINDOW / 2 - world.height());
    world.chain.submitNow(ALICE, new Item.WithdrawAlone(id, 0, 1, view(ALICE).signed()));
    world.run(WINDOW - 1);
    assertThat(world.host(HUB).leases()).hasSize(1);
    world.run(LEASE / 4);
    assertThat(world.host(HUB).leases()).isEmpty();
  }

  private static Block empty(Block block) {
    return new Block(block.height(), false, block.byLane(), List.of());
  }

  private Clients.Request askToOpen() {
    return scene.askToOpen(ALICE, new Route(PATH, 0, 0, true), new Amounts(STAKE, STAKE), LEASE);
  }

  private Hash lend() {
    Hash contract = scene.done(askToOpen()).contract();
    world.run(WINDOW);
    return scene.view(ALICE, contract).version().lease();
  }

  private void hubOnlyPings(int blocks) {
    for (int block = 0; block < blocks; block++) {
      world.host(ALICE).receive(HUB, new ChannelMessage.Ping(id, false));
      world.run(1);
    }
  }

  private long withdrawnBy(int party) {
    return channel().withdrawn().of(channel().sideOf(party));
  }

  private void emptyTheHubsSide() {
    scene.done(scene.clients.ask(HUB, new Command.Withdraw(id, view(HUB).free())));
  }

  private void handOff(Hash lease) {
    scene.done(scene.clients.ask(NEXT, new Command.HandOff(lease)));
  }

  private void wake() {
    List.of(ALICE, BOB).forEach(end -> world.host(end).start());
    world.run(3 * WINDOW);
    scene.assertEveryChannelIsOpen();
    assertThat(view(HUB).proxies()).isZero();
    assertThat(view(HUB).free()).isNotNegative();
    assertThat(view(HUB).free() + view(ALICE).free()).isEqualTo(channel().holds());
  }

  private long withdrawnAlone() {
    return world.host(HUB).withdrawnAlone(id);
  }

  private ChannelView view(int party) {
    return requireNonNull(world.host(party).views().channel(id));
  }

  private Status.Channel channel() {
    return world.chain.channel(id);
  }
}
