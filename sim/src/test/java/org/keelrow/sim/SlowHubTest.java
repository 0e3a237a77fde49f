package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** Many nodes open through one slow hub, and none has more under way than a light load would. */
class SlowHubTest {
  private static final int TRADERS = 40;
  private static final int SLOW_HUB = TRADERS + 1;
  private static final Route ROUTE = new Route(List.of(TRADERS, SLOW_HUB), 0, 0, true);
  private static final int WINDOW = 30;

  /** An open waits for credit for an eighth of this. */
  private static final int LEASE = 400;

  /** The hub then does about 45 opens in a block. */
  private static final int TICKS_A_WRITE = 4;

  private final Schedule schedule =
      new Schedule(
          new Plan(
              1,
              Plan.Weather.CALM,
              new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 0, 500),
              TRADERS,
              2,
              false,
              3 * LEASE,
              0,
              List.of(),
              List.of()),
          null);
  private final World world = schedule.world;
  private final List<Clients.Request> opens = new ArrayList<>();
  private final List<Message> toTheHub = new ArrayList<>();

  SlowHubTest() {
    world.wires.readers.add(
        letter -> {
          if (letter.to() == SLOW_HUB) {
            toTheHub.add(letter.message());
          }
        });
  }

  @Test
  void aCrowdIsSlowedToWhatTheHubCanDo() {
    flood(10);
    assertThat(opens).allMatch(Clients.Request::isDone);
    assertThat(count(LeaseMessage.Offer.class)).isLessThan(opens.size() * 3 / 2);
    assertThat(count(LeaseMessage.Signatures.class)).isLessThan(opens.size() * 3 / 2);
  }

  @Test
  void theExcessOfALongOverloadIsRefusedAtItsSourceAndNoneExpires() {
    flood(25);
    assertThat(opens.stream().filter(open -> !open.isDone()))
        .hasSizeBetween(1, opens.size() / 2)
        .allMatch(
            open -> open.outcome instanceof Reply.Failed why && why.code() == Refusal.NO_CAPACITY);
    assertThat(count(LeaseMessage.Decline.class)).isZero();
  }

  @Test
  void nothingIsRepeatedWhileItLiesUnread() {
    world.run(1);
    world.host(SLOW_HUB).mailUnreadUntil = world.clock.now() + 17 * Clock.BLOCK / 2;
    open();
    awaitAll();
    assertThat(opens).allMatch(Clients.Request::isDone);
    assertThat(count(LeaseMessage.Offer.class)).isEqualTo(1);
    assertThat(count(ChannelMessage.Propose.class)).isEqualTo(1);
  }

  @Test
  void whatAHubLostWithItsUnreadMailIsRepeatedOnceItIsBack() {
    Host hub = world.host(SLOW_HUB);
    hub.mailUnreadUntil = world.clock.now() + WINDOW * Clock.BLOCK;
    open();
    world.run(5);
    hub.kill();
    hub.mailUnreadUntil = 0;
    hub.start();
    assertThat(world.runUntil(4, opens.getFirst()::isDone)).isTrue();
  }

  /** Over four times what the hub can do, for so many blocks. */
  private void flood(int blocks) {
    world.host(SLOW_HUB).workTicks = TICKS_A_WRITE;
    for (int block = 0; block < blocks; block++) {
      for (int i = 0; i < 200; i++) {
        open();
      }
      world.run(1);
    }
    awaitAll();
  }

  private void awaitAll() {
    assertThat(world.runUntil(3 * WINDOW, () -> opens.stream().allMatch(Clients.Request::hasEnded)))
        .isTrue();
  }

  private void open() {
    int first = opens.size() % TRADERS;
    Blob terms = new BalanceTerms(new Amounts(100, 100), world.height() + LEASE).toBlob();
    opens.add(
        schedule.clients.ask(
            first, new Command.Open((first + 1) % TRADERS, BalanceRules.NAME, terms, "", ROUTE)));
  }

  private long count(Class<? extends Message> kind) {
    return toTheHub.stream().filter(kind::isInstance).count();
  }
}
