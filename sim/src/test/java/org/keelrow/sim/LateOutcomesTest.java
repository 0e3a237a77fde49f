package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Command.Update.AgeBy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.party.contract.OlderContracts;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.ForwardOperation;

/** Outcomes that come from the ledger, or that are asked for long after. */
class LateOutcomesTest {
  private static final int RETENTION = 45 * LEASE;

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Hash contract = scene.openForward(RETENTION + 10 * LEASE);
  private final int channel = scene.channel(ALICE, PATH.getFirst()).id();
  private final Map<Long, Reply> replies = new HashMap<>();
  private long tickets;

  @Test
  void aChannelsCommandsGiveAHeightByWhichTheyHadHappened() {
    for (Command command :
        List.of(
            new Command.Deposit(channel, 5),
            new Command.Withdraw(channel, 5),
            new Command.CloseChannel(channel, ""))) {
      long sent = world.height();
      Reply first = run(command.toString(), command);

      assertThat(((Reply.Done) first).number())
          .as("%s", command)
          .isBetween(sent + 1, world.height());
      world.run(2);
      assertThat(run(command.toString(), command)).isEqualTo(first);
    }
  }

  @Test
  void aFreezeAndACloseEndAfterARestartWithNoRepeat() {
    Command.Once freeze = new Command.Freeze(contract);
    Map<String, Command.Once> sent =
        Map.of(
            "freeze", freeze, "freeze too", freeze, "close", new Command.CloseChannel(channel, ""));
    world.run(1);
    sent.keySet().stream().sorted().forEach(id -> send(id, requireNonNull(sent.get(id))));
    world.clock.after(Clock.BLOCK / 2, world.host(ALICE)::kill);
    world.run(1);
    assertThat(replies).isEmpty();
    world.host(ALICE).start();
    world.run(WINDOW);

    sent.forEach(
        (id, command) ->
            assertThat(world.host(ALICE).views().outcome(id, Views.digestOf(command), Hash.ZERO))
                .as(id)
                .isInstanceOf(Reply.Done.class));
  }

  @Test
  void aStepThatItsContractRemembersKeepsItsOutcomeAfterItsRecordHasExpired() {
    long number = ((Reply.Done) run("old", unwind(5))).number();
    outliveTheRecord();
    long latest = scene.view(ALICE, contract).version().number();

    assertThat(((Reply.Done) run("old", unwind(5))).number()).isEqualTo(number);
    assertThat(((Reply.Failed) run("old", unwind(4))).code()).isEqualTo(Refusal.REQUEST_REUSED);
    assertThat(scene.view(ALICE, contract).version().number()).isEqualTo(latest);
  }

  @Test
  void ifAnEarlierReleaseMadeThatStepThePartySaysThatItCannotTell() {
    run("old", unwind(5));
    world.run(LEASE);
    world.host(ALICE).kill();
    Disk disk = world.host(ALICE).keepers.disk;
    byte[] key = Records.key(ALICE, Records.Kind.CONTRACT, contract);
    disk.apply(List.of(new Write(key, OlderContracts.withoutDigests(disk, ALICE, contract))));
    world.host(ALICE).start();
    outliveTheRecord();

    for (int lots : List.of(5, 4, 5)) {
      assertThat(((Reply.Failed) run("old", unwind(lots))).code()).isEqualTo(Refusal.TOO_OLD);
    }
  }

  @Test
  void aForgottenIdOpensANewChannel() {
    Command open = new Command.OpenChannel(Scene.BOB, 1000_00);
    int first = (int) ((Reply.Done) run("old", open)).number();
    send("close", new Command.CloseChannel(first, ""));
    outliveTheRecord();

    assertThat(((Reply.Done) run("old", open)).number()).isGreaterThan(first);
  }

  @Test
  void aPaymentThatWasLongPendingIsRememberedFromItsOutcome() {
    Hash balance = scene.open(RETENTION + 20 * LEASE);
    Command pay = new Command.Update(balance, new BalancePayment(500).toBlob());
    world.host(Scene.BOB).kill();
    world.run(2 * WINDOW);
    long ticket = send("old", pay);
    world.run(5 * LEASE);
    assertThat(replies.get(ticket) instanceof Reply.Done).isFalse();
    world.host(Scene.BOB).start();
    world.run(LEASE);
    for (int later = 0; later < 20; later++) {
      assertThat(run("later " + later, pay)).isInstanceOf(Reply.Done.class);
    }
    long paid = scene.view(ALICE, balance).version().number();
    world.run(RETENTION - 2 * LEASE);

    assertThat(((Reply.Done) run("old", pay)).number()).isLessThan(paid);
    outliveTheRecord();
  }

  @Test
  void paymentsThatWaitForLongerThanRecordsAreKeptArePaidOnce() {
    Hash balance = scene.open(3 * RETENTION);
    Command pay = new Command.Update(balance, new BalancePayment(500).toBlob());
    run("hand off", new Command.HandOff(balance));
    world.host(Scene.BOB).kill();
    run("name", new Command.FirstMeaning("old", balance, Blob.EMPTY));
    List<String> ids = IntStream.range(0, 20).mapToObj(n -> "old" + "'".repeat(n)).toList();
    List<Long> waiting = ids.stream().map(id -> send(id, pay)).toList();
    world.run(RETENTION + 3 * LEASE);
    world.host(Scene.BOB).start();
    assertThat(world.runUntil(LEASE, () -> replies.keySet().containsAll(waiting))).isTrue();
    ContractVersion paid = scene.view(ALICE, balance).version();
    world.run(RETENTION - LEASE);

    for (int n = 0; n < ids.size(); n++) {
      assertThat(run(ids.get(n), pay))
          .isInstanceOf(Reply.Done.class)
          .isEqualTo(replies.get(waiting.get(n)));
    }
    assertThat(scene.view(ALICE, balance).version()).isEqualTo(paid);
    Reply meant = run("name", new Command.FirstMeaning("old", contract, Blob.EMPTY));
    assertThat(((Reply.Done) meant).subject()).isEqualTo(balance);
    world.run(3 * LEASE);
    assertThat(List.of("old", "name")).noneMatch(world.host(ALICE).views()::knows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkWithNoAgeThatWasLongPendingIsRememberedFromItsOutcome(boolean restart) {
    world.host(Scene.BOB).kill();
    run("first try", new Command.FirstTry(world.height()));
    send("old", mark(PRICE + 1).aged(0, AgeBy.HOST));
    world.run(5 * LEASE);
    if (restart) {
      scene.restart(ALICE);
    }
    world.host(Scene.BOB).start();
    world.run(LEASE);
    long applied = scene.view(ALICE, contract).version().number();
    world.run(new Margins(world.plan.params()).markRetention() + 1);
    for (int later = 0; later < 12; later++) {
      assertThat(run("later " + later, mark(PRICE + 2))).isInstanceOf(Reply.Done.class);
    }
    assertThat(world.runUntil(RETENTION, () -> !world.host(ALICE).views().knows("first try")))
        .isTrue();

    Reply repeat = run("old", mark(PRICE + 1).aged(0, AgeBy.HOST));
    assertThat(((Reply.Done) repeat).number()).isLessThanOrEqualTo(applied);
  }

  @Test
  void aRequestThatWasOnlyPutOffIsForgotten() {
    send("first", new Command.Deposit(channel, 5));

    assertThat(((Reply.Failed) run("old", new Command.Deposit(channel, 6))).code())
        .isEqualTo(Refusal.OVERLOADED);
    outliveTheRecord();
  }

  private void outliveTheRecord() {
    world.run(RETENTION + 3 * LEASE);
    assertThat(world.host(ALICE).views().knows("old")).isFalse();
  }

  private Command.Update mark(long price) {
    return new Command.Update(contract, new ForwardOperation.Mark(price).toBlob());
  }

  private Command unwind(int lots) {
    return new Command.Update(contract, new ForwardOperation.Unwind(lots, PRICE).toBlob());
  }

  private long send(String id, Command command) {
    long ticket = -2 - tickets++;
    world.host(ALICE).onReply = replies::put;
    world.host(ALICE).command(ticket, id, command);
    return ticket;
  }

  private Reply run(String id, Command command) {
    long ticket = send(id, command);
    assertThat(world.runUntil(WINDOW, () -> replies.containsKey(ticket))).as(id).isTrue();
    return requireNonNull(replies.get(ticket));
  }
}
