package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Command.Update.AgeBy;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.contract.OlderContracts;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.ForwardOperation;

/** An id that stands for two things never gets one of them the other's outcome. */
class ReusedIdsTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private Hash contract = scene.openForward(3 * LEASE);
  private final Map<Long, Reply> replies = new HashMap<>();
  private long tickets;

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void whateverReusesAMarksIdIsRefused(int laterMarks) {
    for (Command other : others()) {
      String id = "mark " + tickets;
      Reply.Done first = (Reply.Done) run(id, mark(PRICE + 1));
      for (int i = 0; i < laterMarks; i++) {
        run(id + "/" + i, mark(PRICE + 2));
      }
      scene.restart(ALICE);
      assertReused(run(id, other));
      assertThat(((Reply.Done) run(id, mark(PRICE + 1))).number()).isEqualTo(first.number());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void aMarkKeepsItsOutcomeIfARequestElsewhereTakesItsId(int laterMarks) {
    long number = ((Reply.Done) run("taken", mark(PRICE + 1))).number();
    Reply transferred = run("taken", new Command.Transfer(BOB, 5));
    for (int i = 0; i < laterMarks; i++) {
      run("later " + i, mark(PRICE + 2));
    }
    scene.restart(ALICE);
    assertThat(((Reply.Done) run("taken", mark(PRICE + 1))).number()).isEqualTo(number);
    assertThat(run("taken", new Command.Transfer(BOB, 5))).isEqualTo(transferred);
    assertReused(run("taken", mark(PRICE + 3)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarksEndLeavesADealUnderItsIdAlone(boolean withdrawn) {
    Hash second = scene.openForward(3 * LEASE);
    Hash third = scene.openForward(3 * LEASE);
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    // Far outside the band, so it waits for approval. The deal comes before it has a record.
    Command slow = mark(PRICE * 2);
    Command deal =
        new Command.Limited(
            new Command.AcceptRate(third, 900_000), new TokenLimit("token", 100, _ -> 7));
    send("shared", slow);
    send("shared", new Command.Update(second, new ForwardOperation.Mark(PRICE).toBlob()));
    Reply dealt = run("shared", deal);
    assertThat(dealt).isInstanceOf(Reply.Done.class);
    world.run(2);
    long ask = Requests.idOf(ALICE, "shared");
    if (withdrawn) {
      assertThat(run("back", new Command.WithdrawAsk(contract, ask)))
          .isInstanceOf(Reply.Done.class);
    } else {
      scene.done(scene.clients.ask(BOB, new Command.Decide(contract, ask, true)));
    }
    world.run(2);
    scene.restart(ALICE);

    assertThat(run("shared", slow)).isInstanceOf(withdrawn ? Reply.Failed.class : Reply.Done.class);
    assertThat(run("shared", deal)).isEqualTo(dealt);
    assertThat(world.host(ALICE).views().tokenUse("token", "shared")).isEqualTo(7);
  }

  @Test
  void anotherNamedPriceMakesAnotherRequestButAQuotesDoesNot() {
    Ask.Scope dear = new Ask.Scope(0, 0, 900_000L);
    Ask.Scope cheap = new Ask.Scope(0, 0, 1L);
    assertThat(run("named", reroute(dear))).isInstanceOf(Reply.Done.class);
    assertThat(run("unnamed", reroute(Ask.Scope.USUAL))).isInstanceOf(Reply.Done.class);
    scene.restart(ALICE);
    assertReused(run("named", reroute(cheap)));
    assertReused(run("unnamed", reroute(cheap)));
    assertThat(run("named", reroute(dear))).isInstanceOf(Reply.Done.class);
    assertThat(run("unnamed", reroute(Ask.Scope.USUAL.heldToQuote(1))))
        .isInstanceOf(Reply.Done.class);
  }

  private Command reroute(Ask.Scope scope) {
    return new Command.Reroute(contract, Route.ANY, scope);
  }

  @Test
  void alsoWhileTheMarkIsUnderWay() {
    for (Command other : others()) {
      String id = "mark " + tickets;
      long mark = send(id, mark(PRICE + 1));
      assertReused(run(id, other));
      assertThat(world.runUntil(WINDOW, () -> replies.get(mark) instanceof Reply.Done)).isTrue();
    }
  }

  @Test
  void anApprovalIsWithdrawnThoughTheOtherEndCopiedTheIdOfAnAsk() {
    for (int end : List.of(ALICE, BOB)) {
      scene.done(scene.clients.ask(end, new Command.SetPolicy(Policy.DEFAULT)));
    }
    run("own", new Command.Settle(contract, 5L));
    long id = Requests.idOf(ALICE, "own");
    Step step = new Step(Side.SECOND, id, Step.Kind.SETTLE, Blob.EMPTY, -5, Hash.ZERO);
    long version = scene.view(ALICE, contract).version().number();
    Ask copy = new Ask(step, Route.ANY, world.height() + 2 * WINDOW, Ask.Stage.SENT, version);
    var request = new ContractMessage.Request(scene.view(BOB, contract).terms(), "", copy);
    world.wires.deliver(new Wires.Letter(BOB, ALICE, request));
    world.run(1);
    assertThat(run("yes", new Command.Decide(contract, id, true))).isInstanceOf(Reply.Done.class);

    assertThat(run("no", new Command.WithdrawAsk(contract, id))).isInstanceOf(Reply.Done.class);
    assertThat(scene.view(ALICE, contract).asks())
        .noneMatch(ask -> ask.stage() == Ask.Stage.GRANTED);
  }

  @Test
  void aMarkThatGaveItsAgeDoesNotActAgainWhenARepeatGivesNone() {
    Margins margins = new Margins(world.plan.params());
    contract = scene.openForward(3 * margins.markRetention());
    run("first", mark(PRICE + 1).aged(0, AgeBy.CLIENT));
    for (int i = 0; i < 12; i++) {
      run("later " + i, mark(PRICE + 2).aged(0, AgeBy.CLIENT));
    }
    assertThat(run("soon", mark(PRICE + 2).aged(0, AgeBy.HOST))).isInstanceOf(Reply.Done.class);
    world.run(margins.markRetention() + 1);
    // Old marks are swept out as new ones are filed.
    for (int i = 0; i < 300; i++) {
      send("sweeping " + i, mark(PRICE + 2).aged(0, AgeBy.CLIENT));
    }
    assertThat(world.runUntil(LEASE, () -> !world.host(ALICE).views().knows("first"))).isTrue();

    assertRefused(run("first", mark(PRICE + 1).aged(0, AgeBy.HOST)), Refusal.TOO_OLD);
    assertThat(run("new", mark(PRICE + 3).aged(0, AgeBy.CLIENT))).isInstanceOf(Reply.Done.class);
  }

  @Test
  void aRequestUnderTheIdOfAnEarlierReleasesMarkIsNotDoneWhenThatIsFiled() {
    Hash second = scene.openForward(3 * LEASE);
    Command settle = new Command.Settle(second, 5L);
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    run("old", mark(PRICE + 1));
    upgrade();
    assertThat(run("old", settle)).isInstanceOf(Reply.Pending.class);
    scene.restart(ALICE);
    fillTheContractsRecord();
    long ask = Requests.idOf(ALICE, "old");
    scene.done(scene.clients.ask(BOB, new Command.Decide(second, ask, false)));
    world.run(2);
    assertThat(run("old", settle)).isInstanceOf(Reply.Failed.class);
  }

  @Test
  void aFailedOneStaysFailed() {
    run("old", mark(PRICE + 1));
    upgrade();
    Command transfer = new Command.Transfer(BOB, In.MAX_CENTS);
    assertRefused(run("old", transfer), Refusal.INSUFFICIENT_FUNDS);
    fillTheContractsRecord();
    assertRefused(run("old", transfer), Refusal.INSUFFICIENT_FUNDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkElsewhereDoesNotGetTheOutcomeOfAnEarlierReleasesMark(boolean filed) {
    Hash second = scene.openForward(3 * LEASE);
    long number = ((Reply.Done) run("old", mark(PRICE + 1))).number();
    upgrade();
    if (filed) {
      fillTheContractsRecord();
    } else {
      assertReused(run("old", new Command.Settle(contract, 5L)));
    }
    assertReused(run("old", new Command.Update(second, new ForwardOperation.Mark(PRICE).toBlob())));
    assertThat(((Reply.Done) run("old", mark(PRICE + 1))).number()).isEqualTo(number);
  }

  @Test
  void anEarlierReleasesMarksUnderOneIdAreEachDone() {
    Map<Hash, Long> numbers = new LinkedHashMap<>();
    for (Hash each : List.of(contract, scene.openForward(3 * LEASE))) {
      contract = each;
      numbers.put(each, ((Reply.Done) run("old", mark(PRICE + 1))).number());
    }
    for (Hash each : numbers.keySet()) {
      contract = each;
      upgrade();
    }
    for (int round = 0; round < 2; round++) {
      numbers.forEach(
          (each, number) -> {
            contract = each;
            assertDone(run("old", mark(PRICE + 1)), number);
            fillTheContractsRecord();
          });
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {5, In.MAX_CENTS})
  void anEarlierReleasesMarkStaysDoneIfATransferTakesItsId(long amount) {
    long number = ((Reply.Done) run("old", mark(PRICE + 1))).number();
    upgrade();
    Command transfer = new Command.Transfer(BOB, amount);
    Reply transferred = run("old", transfer);
    assertDone(run("old", mark(PRICE + 1)), number);
    fillTheContractsRecord();
    scene.restart(ALICE);
    assertDone(run("old", mark(PRICE + 1)), number);
    assertThat(run("old", transfer)).isEqualTo(transferred);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfACommandOnItsContractThatIsNoStepHasTakenIt(boolean freeze) {
    long number = ((Reply.Done) run("old", mark(PRICE + 1))).number();
    world.run(1);
    world.host(ALICE).kill();
    Command.Once other =
        freeze ? new Command.Freeze(contract) : new Command.AcceptRate(contract, 900_000);
    // As 0.5.0 saved it, which did not refuse the id.
    Out record = Records.begin(null).i64(Requests.digestOf(other)).count(world.height()).u8(1);
    record.put(contract).count(freeze ? number : world.height()).flag(false).flag(false);
    byte[] key = Records.key(ALICE, Records.Kind.REQUEST, Requests.idOf(ALICE, "old"));
    world.host(ALICE).keepers.disk.apply(List.of(new Write(key, record.toBytes())));
    world.host(ALICE).start();
    upgrade();
    assertDone(run("old", mark(PRICE + 1)), number);
    fillTheContractsRecord();
    assertDone(run("old", mark(PRICE + 1)), number);
    assertThat(run("old", other)).isInstanceOf(Reply.Done.class);
  }

  @Test
  void aMarkThatAnEarlierReleaseFiledDoesNotStandForOneOnAContractWithFewSteps() {
    Hash first = contract;
    Hash second = scene.openForward(3 * LEASE);
    filedByAnEarlierRelease("old");
    contract = second;
    run("one", mark(PRICE + 1));
    long next = scene.view(ALICE, contract).version().number();
    long made = ((Reply.Done) run("old", mark(PRICE + 7))).number();
    assertThat(made).isGreaterThan(next);
    scene.restart(ALICE);
    assertDone(run("old", mark(PRICE + 7)), made);
    contract = first;
    assertRefused(run("old", mark(PRICE + 1)), Refusal.TOO_OLD);
  }

  @Test
  void norForOneOnAContractWithMany() {
    Hash second = scene.openForward(3 * LEASE);
    filedByAnEarlierRelease("old");
    contract = second;
    fillTheContractsRecord();
    long before = scene.view(ALICE, contract).version().number();
    assertRefused(run("old", mark(PRICE + 7)), Refusal.TOO_OLD);
    assertThat(scene.view(ALICE, contract).version().number()).isEqualTo(before);
  }

  /** Makes a mark, and leaves of it only a record with no digest. */
  private void filedByAnEarlierRelease(String id) {
    long number = ((Reply.Done) run(id, mark(PRICE + 1))).number();
    fillTheContractsRecord();
    world.run(1);
    world.host(ALICE).kill();
    byte[] key = Records.key(ALICE, Records.Kind.REQUEST, Requests.idOf(ALICE, id));
    byte[] filed =
        Records.begin(null).i64(0).count(world.height()).u8(3).count(number).flag(false).toBytes();
    world.host(ALICE).keepers.disk.apply(List.of(new Write(key, filed)));
    world.host(ALICE).start();
  }

  @Test
  void aStepThatIsNoMarkIsNotTakenForAnEarlierReleasesMark() {
    assertThat(run("moved", reroute(Ask.Scope.USUAL))).isInstanceOf(Reply.Done.class);
    assertReused(run("moved", mark(PRICE + 1)));
    fillTheContractsRecord();
    assertReused(run("moved", mark(PRICE + 1)));
  }

  private static void assertDone(Reply reply, long number) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Done.class, done -> assertThat(done.number()).isEqualTo(number));
  }

  @Test
  void anEarlierReleasesMarkThatWasApprovedIsNotMadeAgain() {
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    send("old", mark(PRICE * 2));
    world.run(2);
    long ask = Requests.idOf(ALICE, "old");
    scene.done(scene.clients.ask(BOB, new Command.Decide(contract, ask, true)));
    long number = ((Reply.Done) run("old", mark(PRICE * 2))).number();
    upgrade();
    fillTheContractsRecord();
    scene.restart(ALICE);
    assertThat(((Reply.Done) run("old", mark(PRICE * 2))).number()).isEqualTo(number);
  }

  @Test
  void aRequestThatWasRefusedWhileAMarkWasUnderWayStaysRefused() {
    outliveMarks();
    Command settle = new Command.Settle(contract, 5L);
    send("shared", mark(PRICE + 1));
    assertReused(run("shared", settle));
    run("swept", mark(PRICE + 2));
    fillTheContractsRecord();
    world.run(new Margins(world.plan.params()).markRetention() + 1);
    sendMarks(300);
    assertThat(world.runUntil(LEASE, () -> !world.host(ALICE).views().knows("swept"))).isTrue();
    assertReused(run("shared", settle));
  }

  @Test
  void soDoesOneWhoseRefusalIsBeingSavedAsTheMarkIsSweptOut() {
    outliveMarks();
    Command settle = new Command.Settle(contract, 5L);
    run("shared", mark(PRICE + 1));
    run("swept", mark(PRICE + 2));
    fillTheContractsRecord();
    world.run(new Margins(world.plan.params()).markRetention() + 1);
    sendMarks(230);
    world.run(2);
    // The marks that start the sweep complete while the refusal is not yet saved.
    world.host(BOB).savesStalledUntil = world.clock.now() + 3 * Clock.BLOCK;
    sendMarks(30);
    world.run(1);
    world.host(ALICE).savesStalledUntil = world.clock.now() + 4 * Clock.BLOCK;
    assertReused(run("shared", settle));
    assertThat(world.runUntil(LEASE, () -> !world.host(ALICE).views().knows("swept"))).isTrue();
    assertReused(run("shared", settle));
  }

  /** Moves to a contract that lasts until its marks are swept out, and that files each. */
  private void outliveMarks() {
    contract = scene.openForward(3 * new Margins(world.plan.params()).markRetention());
    fillTheContractsRecord();
  }

  private void fillTheContractsRecord() {
    for (int i = 0; i < 12; i++) {
      assertThat(run("later " + tickets, mark(PRICE + 2))).isInstanceOf(Reply.Done.class);
    }
  }

  private void sendMarks(int count) {
    for (int i = 0; i < count; i++) {
      send("sweeping " + tickets, mark(PRICE + 2));
    }
  }

  /** Restarts on the contract's record as 0.5.0 wrote it, without its marks' digests. */
  private void upgrade() {
    world.run(1);
    world.host(ALICE).kill();
    Disk disk = world.host(ALICE).keepers.disk;
    byte[] key = Records.key(ALICE, Records.Kind.CONTRACT, contract);
    disk.apply(List.of(new Write(key, OlderContracts.beforeResizes(disk, ALICE, contract))));
    world.host(ALICE).start();
  }

  private List<Command> others() {
    return List.of(
        mark(PRICE + 50),
        new Command.Update(contract, new ForwardOperation.Unwind(5, PRICE).toBlob()),
        new Command.Settle(contract, 1_000L),
        new Command.HandOff(contract),
        new Command.HandOff(scene.view(ALICE, contract).version().lease()),
        new Command.Reroute(contract, Route.ANY));
  }

  private Command.Update mark(long price) {
    return new Command.Update(contract, new ForwardOperation.Mark(price).toBlob());
  }

  private long send(String id, Command command) {
    world.host(ALICE).onReply = replies::put;
    world.host(ALICE).command(++tickets, id, command);
    return tickets;
  }

  private Reply run(String id, Command command) {
    long ticket = send(id, command);
    assertThat(world.runUntil(WINDOW, () -> replies.containsKey(ticket))).as(id).isTrue();
    return Objects.requireNonNull(replies.get(ticket));
  }

  private static void assertReused(Reply reply) {
    assertRefused(reply, Refusal.REQUEST_REUSED);
  }

  private static void assertRefused(Reply reply, Refusal code) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(code));
  }
}
