package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.rules.Refusal;

/** The ledger's rules for lone withdrawals. No party runs, and the test signs for both sides. */
class LoneRulesTest {
  private static final int HUB = PATH.getFirst();

  private final Scene scene = Scene.withCheats(List.of(ALICE, BOB, HUB, PATH.getLast()));
  private final World world = scene.world;
  private final LeaseView lease;
  private final Proxy proxy;
  private final int id = scene.channel(ALICE, HUB).id();
  private final Side side = channel().sideOf(HUB);

  LoneRulesTest() {
    scene.open(999);
    world.run(1);
    lease = world.host(HUB).leases().getFirst();
    proxy = new Proxy(lease.address(), 0, 0);
    world
        .plan
        .cheats()
        .forEach(
            party -> {
              world.host(party).retire();
              world.host(party).keepers.watching = false;
            });
  }

  @Test
  void itPaysNoMoreThanTheFreeBalanceInTheHighestVersionShown() {
    ask(version(5, 900, proxy));
    assertThat(withdrawn()).isZero();
    world.chain.submitNow("keeper", new Answer.OnChannel(version(8, 300, proxy)));
    world.run(WINDOW);

    assertThat(withdrawn()).isEqualTo(300);
    assertThat(channel().isUsable()).isTrue();
    assertThat(world.chain.balance(HUB).bondsLost()).isPositive();
  }

  @Test
  void aProxyCountsOnlyOnceItsLeaseHasAVerdict() {
    ask(version(5, 0, proxy));
    run(BOB, new Item.FastHandOff(lease.terms(), 2), WINDOW);
    assertThat(prove(proxy)).isEqualTo(Refusal.NOT_READY);
  }

  @Test
  void aProxyCountsOnceUnderEachVersion() {
    handOff();
    ask(version(5, 0, proxy));
    assertThat(prove(proxy)).isNull();
    assertThat(prove(proxy)).isEqualTo(Refusal.ALREADY_DONE);
    world.chain.submitNow("keeper", new Answer.OnChannel(version(6, 0, proxy)));
    world.run(1);
    assertThat(prove(proxy)).isNull();
    world.run(WINDOW);

    assertThat(withdrawn()).isEqualTo(2 * STAKE);
  }

  @Test
  void aCopyOfAProofDoesNothingUnderAHigherVersion() {
    handOff();
    ask(version(5, 0, proxy));
    Item proof = new Item.ProveProxy(id, new Item.Proven(proxy, List.of()), 5);
    run(HUB, proof, 0);
    world.chain.submitNow("keeper", new Answer.OnChannel(version(6, 0, proxy)));
    world.run(1);

    assertThat(world.chain.submitNow(HUB, proof)).isEqualTo(Refusal.ALREADY_DONE);
  }

  @Test
  void aStubCountsOnlyForItsReserve() {
    handOff();
    Proxy stub = proxy.repaying(Side.SECOND);
    ask(version(5, 7, stub));
    assertThat(prove(proxy)).isEqualTo(Refusal.INVALID);
    assertThat(prove(stub)).isNull();
    world.run(WINDOW);

    assertThat(withdrawn()).isEqualTo(7);
  }

  @Test
  void signedAndLoneWithdrawalsShareACounter() {
    ask(version(5, 900, proxy));
    world.run(WINDOW);
    Item signed = new Item.Withdraw(cosigned(new Withdrawal(id, side, 900, 0, 999)));

    assertThat(world.chain.submitNow(HUB, signed)).isEqualTo(Refusal.ALREADY_DONE);
  }

  @Test
  void itCannotShowAVersionThatASignedWithdrawalHasRetired() {
    run(HUB, new Item.Withdraw(cosigned(new Withdrawal(id, side, 100, 6, 999))), 0);

    assertThat(world.chain.submitNow(HUB, new Item.WithdrawAlone(id, 0, 900, null)))
        .isEqualTo(Refusal.EXPIRED);
    Item retired = new Item.WithdrawAlone(id, 0, 900, version(5, 900, proxy));
    assertThat(world.chain.submitNow(HUB, retired)).isEqualTo(Refusal.EXPIRED);
    ask(version(6, 300, proxy));
    world.run(WINDOW);
    assertThat(withdrawn()).isEqualTo(300);
  }

  @Test
  void aClaimCancelsItAndCannotShowLess() {
    ask(version(5, 900, proxy));
    run(ALICE, new Item.ClaimChannel(id, null), 0);
    world.run(WINDOW);

    assertThat(withdrawn()).isZero();
    assertThat(channel().closed()).isTrue();
    assertThat(channel().shown()).isEqualTo(5);
    assertThat(world.chain.balance(HUB).bonded()).isZero();
  }

  @Test
  void nobodyCanRepeatOneOrBeginASecondMeanwhile() {
    Item first = ask(version(5, 900, proxy));
    assertThat(world.chain.submitNow(ALICE, new Item.WithdrawAlone(id, 1, 1, null)))
        .isEqualTo(Refusal.DISPUTED);
    world.run(WINDOW);
    assertThat(world.chain.submitNow(HUB, first)).isEqualTo(Refusal.ALREADY_DONE);
  }

  @Test
  void aClosedChannelPaysNoProxyASecondTime() {
    handOff();
    ask(version(5, 0, proxy));
    prove(proxy);
    run(ALICE, new Item.ClaimChannel(id, null), WINDOW);
    run(HUB, new Item.PayProxy(id, new Item.Proven(proxy, List.of())), WINDOW);

    assertThat(channel().holds()).isZero();
    assertThat(channel().owed()).isEqualTo(Amounts.NONE);
  }

  @Test
  void aLateHandOffAddsWhatADebtHasLeftTheChannelShortOf() {
    ask(version(5, 900, proxy));
    run(HUB, new Item.ClaimChannel(id, version(6, 899, proxy)), WINDOW);
    run(
        ALICE,
        new Item.HandOff(lease.terms(), 0, lease.term(), new Item.Proven(proxy, List.of())),
        WINDOW);

    assertThat(channel().holds()).isZero();
    assertThat(channel().owed()).isEqualTo(Amounts.seenBy(side, 0, 1));
  }

  @Test
  void edition2HasNone() {
    Scene old =
        new Scene(1, false, world.plan.params(), List.of(), Chain.BOOK.latest().numbered(2));
    assertThat(old.world.chain.submitNow(HUB, new Item.WithdrawAlone(id, 0, 1, null)))
        .isEqualTo(Refusal.INVALID);
  }

  private void handOff() {
    run(BOB, new Item.HandOff(lease.terms(), 2, lease.term(), null), 0);
    world.run(WINDOW);
  }

  private Item ask(Cosigned<ChannelVersion> version) {
    Item item = new Item.WithdrawAlone(id, channel().lone().count(), In.MAX_CENTS, version);
    run(HUB, item, 0);
    return item;
  }

  private @Nullable Refusal prove(Proxy leaf) {
    Refusal refusal =
        world.chain.submitNow(
            HUB,
            new Item.ProveProxy(
                id,
                new Item.Proven(leaf, List.of()),
                world.chain.named(world.chain.channel(id).shown())));
    world.run(1);
    return refusal;
  }

  private void run(int sender, Item item, int afterBlocks) {
    world.run(afterBlocks);
    assertThat(world.chain.submitNow(sender, item)).isNull();
    world.run(1);
  }

  /** A version with one proxy, in which the hub has so much free. */
  private Cosigned<ChannelVersion> version(long number, long free, Proxy leaf) {
    Amounts locks = leaf.locks(lease.terms());
    long gained = free + locks.second() - channel().deposited().of(side);
    return cosigned(
        new ChannelVersion(
            id,
            number,
            number - 1,
            side.pick(gained, -gained),
            Amounts.seenBy(side, locks.second(), locks.first()),
            leaf.leaf()));
  }

  private <D extends Cosigned.Document> Cosigned<D> cosigned(D document) {
    return new Loot(world).cosign(document, channel().first(), channel().second()).orElseThrow();
  }

  private long withdrawn() {
    return channel().withdrawn().of(side);
  }

  private Status.Channel channel() {
    return world.chain.channel(id);
  }
}
