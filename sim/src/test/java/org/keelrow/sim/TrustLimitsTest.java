package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.Waits;

/** How far standing policy, and an approval once given, can commit a party. */
class TrustLimitsTest {
  /** As 0.4.0 saved them: the default policy with account 0 trusted, and with anyone trusted. */
  private static final String TRUSTING =
      "000100a08d0690a10f0101008080808080808010808080808080801000a09c010000";

  private static final String TRUSTING_ANYONE =
      "0100a08d0690a10f0101008080808080808010808080808080801000a09c010000";

  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(strings = {TRUSTING, TRUSTING_ANYONE})
  void anEarlierPolicyOpensNoForwardAndRisksAtMostTheDefaultLimit(String saved) {
    postThePrice(ALICE);
    Policy policy = In.decode(HexFormat.of().parseHex(saved), Policy::read);
    assertThat(policy.lending()).isEqualTo(Policy.DEFAULT.lending());
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(policy)));
    assertThat(opens(forward(ALICE))).isFalse();
    assertThat(opens(balance(100_000_01, LEASE))).isFalse();
    assertThat(opens(balance(1, Duration.ofDays(401).toMillis() / Plan.BLOCK_MS))).isFalse();
    assertThat(opens(balance(100_000_00, LEASE))).isTrue();
  }

  @Test
  void trustOpensOnlyOnAListedPublisher() {
    postThePrice(world.plan.outsider());
    postThePrice(ALICE);
    trust(STAKE * 9);
    assertThat(opens(forward(ALICE))).isFalse();
    assertThat(opens(forward(world.plan.outsider()))).isTrue();
  }

  @Test
  void trustOpensNoForwardThatMaturesBeforeItsLastPricingDate() {
    postThePrice(world.plan.outsider());
    trust(STAKE * 9);
    world.chain.epochMs = Instant.parse("1970-01-29T00:00:00Z").toEpochMilli();
    world.run(2);
    assertThat(opens(forward(world.plan.outsider()))).isFalse();
    world.chain.epochMs = Instant.parse("1970-01-30T00:00:00Z").toEpochMilli();
    world.run(2);
    assertThat(opens(forward(world.plan.outsider()))).isTrue();
  }

  @Test
  void trustNeitherUnwindsNorSettlesAtAnIndexThatTheForwardWillNeverCount() {
    Hash first = endingBeforeItsDates();
    Hash second = endingBeforeItsDates();
    postToday(PRICE * 6 / 5);
    assertThat(takes(first, new ForwardOperation.Unwind(1, PRICE * 6 / 5))).isFalse();
    scene.clients.ask(ALICE, new Command.Settle(second, Math.min(STAKE, PRICE * 2)));
    world.run(2);
    assertThat(scene.view(BOB, second).asks()).map(Ask::stage).containsExactly(Ask.Stage.WAITING);
  }

  @Test
  void whatSuchAForwardGivesUpAgainstItsOwnPriceCountsAgainstTheLimit() {
    Hash contract = endingBeforeItsDates();
    postToday(PRICE * 21 / 20);
    trust(PRICE / 20);
    assertThat(takes(contract, new ForwardOperation.Unwind(1, PRICE * 21 / 20))).isTrue();
    assertThat(takes(contract, new ForwardOperation.Unwind(1, PRICE * 21 / 20))).isFalse();
  }

  @Test
  void anOfferThatWasToEndWithItsMonthIsNotSignedAfterThat() {
    world.chain.epochMs = Instant.parse("1970-01-31T23:00:00Z").toEpochMilli();
    world.run(2);
    ForwardTerms terms = terms(ALICE, STAKE, YearMonth.of(1970, 1));
    long monthEnd = world.height() + Duration.ofHours(1).toMillis() / Plan.BLOCK_MS;
    var scope = new Ask.Scope(0, Long.MAX_VALUE, null, monthEnd - 1);
    trust(0);
    Clients.Request open =
        scene.clients.ask(
            ALICE,
            new Command.Open(BOB, terms.rules(), terms.toBlob(), "", Route.via(PATH), scope));
    world.run(2);
    scene.restart(ALICE);
    world.chain.epochMs += Duration.ofHours(2).toMillis();
    world.run(2);
    long ask = scene.view(BOB, open.contract()).asks().getFirst().step().id();
    scene.clients.ask(BOB, new Command.Decide(open.contract(), ask, true));
    world.run(4);
    assertThat(scene.view(ALICE, open.contract()).isOpened()).isFalse();
  }

  private Hash endingBeforeItsDates() {
    trust(STAKE * 9);
    world.chain.epochMs = Instant.parse("1970-01-02T00:00:00Z").toEpochMilli();
    world.run(2);
    Clients.Request open = forward(world.plan.outsider(), STAKE, YearMonth.of(1970, 3));
    assertThat(opens(open)).as("with no value posted").isFalse();
    long ask = scene.view(BOB, open.contract()).asks().getFirst().step().id();
    scene.done(scene.clients.ask(BOB, new Command.Decide(open.contract(), ask, true)));
    return scene.done(open).contract();
  }

  private void postThePrice(int publisher) {
    world.chain.submitNow(
        publisher, new Item.PostFixing(Workload.INDEX, 0, 1, PRICE, "day", false));
    world.run(2);
  }

  /** Waits until the value counts. */
  private void postToday(long value) {
    world.chain.submitNow(
        world.plan.outsider(), new Item.PostFixing(Workload.INDEX, 1, 1, value, "day", false));
    world.run(2 + (int) Waits.usual(world.height(), LEASE).correction());
  }

  @Test
  void manySmallDealsShareOneLimitAcrossARestartUntilOneEnds() {
    trust(STAKE);
    List<Clients.Request> burst =
        List.of(balance(STAKE / 2, LEASE), balance(STAKE / 2, LEASE), balance(STAKE / 2, LEASE));
    assertThat(burst.stream().filter(this::opens)).hasSize(2);
    scene.restart(BOB);
    assertThat(opens(balance(1, LEASE))).isFalse();
    scene.done(scene.clients.ask(ALICE, new Command.Settle(burst.getFirst().contract(), null)));
    world.run(WINDOW);
    assertThat(opens(balance(STAKE / 2, LEASE))).isTrue();
  }

  @Test
  void whatTrustHasLostIsNotRiskedAgain() {
    trust(STAKE);
    Hash contract = scene.done(balance(STAKE, LEASE)).contract();
    scene.done(scene.pay(BOB, contract, STAKE / 4));
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, null)));
    world.run(WINDOW);
    scene.restart(BOB);
    assertThat(opens(balance(STAKE * 3 / 4 + 1, LEASE))).isFalse();
    assertThat(opens(balance(STAKE * 3 / 4, LEASE))).isTrue();
  }

  @Test
  void pricesAtTheEdgeOfTheBandAndTopUpsCountToo() {
    postThePrice(world.plan.outsider());
    trust(STAKE + PRICE / 4);
    Hash contract = scene.done(forward(world.plan.outsider())).contract();
    ForwardOperation edge = new ForwardOperation.Unwind(1, PRICE * 11 / 10);
    assertThat(List.of(takes(contract, edge), takes(contract, edge), takes(contract, edge)))
        .containsExactly(true, true, false);
    assertThat(takes(contract, new ForwardOperation.Collateral(STAKE, STAKE))).isFalse();
    assertThat(takes(contract, new ForwardOperation.Unwind(1, PRICE))).isTrue();
  }

  @Test
  void anAskOnAVersionThatHasSinceBeenPaidOnIsRefusedAtOnce() {
    Hash contract = scene.open(3 * LEASE);
    Ask.Scope seen = new Ask.Scope(scene.view(BOB, contract).version().number(), 0);
    scene.done(scene.pay(ALICE, contract, 5_000_00));
    assertThat(codeOf(scene, scene.clients.ask(BOB, new Command.Settle(contract, 0L, seen))))
        .isEqualTo(Refusal.STALE);
  }

  @Test
  void anAskStandsAsLongAsItsMakerChoseButItsApprovalOnlyForMinutes() {
    Scene slow = new Scene(1, false, Params.DEFAULT);
    long minute = 60_000 / Params.DEFAULT.blockMs();
    Hash contract = slow.open(3000);
    slow.done(slow.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    Ask.Scope anHour = new Ask.Scope(0, 3_600_000);
    Clients.Request settle = slow.clients.ask(ALICE, new Command.Settle(contract, 1L, anHour));
    slow.world.run(20 * minute);
    slow.world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Grant));
    long ask = slow.view(BOB, contract).asks().getFirst().step().id();
    slow.done(slow.clients.ask(BOB, new Command.Decide(contract, ask, true)));
    slow.world.run(4 * minute + 2);
    assertThat(slow.view(BOB, contract).asks()).isEmpty();
    assertThat(codeOf(slow, settle)).isEqualTo(Refusal.EXPIRED);
  }

  @Test
  void trustNeverPutsUpMoreThanTheAskerDoes() {
    postThePrice(world.plan.outsider());
    trust(STAKE * 9);
    assertThat(opens(forward(world.plan.outsider(), 1_00))).isFalse();
    Hash contract = scene.done(forward(world.plan.outsider())).contract();
    assertThat(takes(contract, new ForwardOperation.Collateral(STAKE, 2 * STAKE))).isFalse();
    assertThat(takes(contract, new ForwardOperation.Collateral(2 * STAKE, 2 * STAKE))).isTrue();
  }

  @Test
  void aFinalGainThatATopUpPutsAtRiskAgainCountsAgainstTheLimit() {
    Hash contract = scene.openForward(3 * LEASE);
    assertThat(takes(contract, new ForwardOperation.Unwind(9, PRICE + STAKE / 10))).isTrue();
    world.run(WINDOW);
    // Alice has gained nine tenths of a stake, and a tenth is left behind the last lot.
    trust(ALICE, TRUSTING_ANYONE, STAKE / 2);
    assertThat(takes(BOB, contract, new ForwardOperation.Collateral(STAKE / 5, STAKE / 10)))
        .as("more than the asker's")
        .isFalse();
    assertThat(takes(BOB, contract, new ForwardOperation.Collateral(STAKE * 7 / 10, STAKE)))
        .as("past the limit")
        .isFalse();
    assertThat(takes(BOB, contract, new ForwardOperation.Collateral(STAKE / 2, STAKE / 2)))
        .isTrue();
    assertThat(scene.summary(ALICE).trustUsed()).isBetween(STAKE * 4 / 10, STAKE / 2);
  }

  @Test
  void theInterestOnATrustedEndsTopUpCountsAgainstTheLimit() {
    Hash contract = scene.openForward(3 * LEASE);
    trust(ALICE, TRUSTING_ANYONE, 1);
    Blob more = new ForwardOperation.Collateral(STAKE, 10 * STAKE).toBlob();
    scene.clients.ask(BOB, new Command.Update(contract, more));
    world.run(2);
    assertThat(scene.view(ALICE, contract).asks())
        .map(Ask::stage)
        .containsExactly(Ask.Stage.WAITING);
  }

  private void trust(long limit) {
    trust(BOB, TRUSTING, limit);
  }

  private void trust(int end, String saved, long limit) {
    Policy usual = In.decode(HexFormat.of().parseHex(saved), Policy::read);
    var limits = new Policy.TrustLimits(limit, List.of(world.plan.outsider()), 400, false);
    Policy policy = new Policy(usual.trading(), usual.lending(), usual.rebalancing(), limits);
    scene.done(scene.clients.ask(end, new Command.SetPolicy(policy)));
  }

  private Clients.Request balance(long bobs, long blocks) {
    return scene.askToOpen(ALICE, Route.via(PATH), new Amounts(1, bobs), blocks);
  }

  private Clients.Request forward(int publisher) {
    return forward(publisher, STAKE);
  }

  private Clients.Request forward(int publisher, long alices) {
    return forward(publisher, alices, YearMonth.of(1970, 1));
  }

  private Clients.Request forward(int publisher, long alices, YearMonth month) {
    ForwardTerms terms = terms(publisher, alices, month);
    return scene.clients.ask(
        ALICE, new Command.Open(BOB, terms.rules(), terms.toBlob(), "", Route.via(PATH)));
  }

  private ForwardTerms terms(int publisher, long alices, YearMonth month) {
    long cutOff = world.height() + LEASE;
    return new ForwardTerms(
            Side.FIRST,
            Workload.INDEX,
            publisher,
            PricingDates.weekdaysOf(month),
            cutOff,
            10,
            LotUnit.DAY,
            PRICE,
            1,
            alices,
            STAKE)
        .with(Waits.usual(cutOff, LEASE));
  }

  /** Whether it opens with no person. If not, it must wait for one. */
  private boolean opens(Clients.Request open) {
    world.run(2);
    ContractView.Phase phase = scene.view(BOB, open.contract()).phase();
    assertThat(phase).isIn(ContractView.Phase.LIVE, ContractView.Phase.INVITED);
    return phase == ContractView.Phase.LIVE;
  }

  private boolean takes(Hash contract, ForwardOperation operation) {
    return takes(ALICE, contract, operation);
  }

  private boolean takes(int asker, Hash contract, ForwardOperation operation) {
    Clients.Request update =
        scene.clients.ask(asker, new Command.Update(contract, operation.toBlob()));
    world.run(2);
    assertThat(update.isDone() || !update.hasEnded()).as("%s", update).isTrue();
    return update.isDone();
  }

  private static Refusal codeOf(Scene scene, Clients.Request request) {
    assertThat(scene.ended(request).outcome).isInstanceOf(Reply.Failed.class);
    return ((Reply.Failed) requireNonNull(request.outcome)).code();
  }
}
