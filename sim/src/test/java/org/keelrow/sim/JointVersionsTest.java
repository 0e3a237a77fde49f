package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.ForwardOperation;

/** Alice's keepers are far, and an end dies in the middle of her mark. */
class JointVersionsTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Hash contract = scene.openForward(LEASE);
  private boolean parted;

  JointVersionsTest() {
    world.run(1);
    world.host(ALICE).keepersAreFar = true;
    world.wires.gates.add(letter -> !(parted && letter.message() instanceof ContractMessage));
  }

  @Test
  void aMarkIsNotConfirmedUntilTheOtherEndHasSavedItAlsoAfterARestart() {
    Clients.Request mark = markThatOnlyAliceHolds();
    world.run(WINDOW);
    scene.restart(ALICE);
    world.run(WINDOW);
    assertThat(mark.outcome).isNull();

    world.host(BOB).start();
    scene.done(mark);
    assertThat(held(BOB).state()).isEqualTo(held(ALICE).state());
    scene.audit();
  }

  @Test
  void aDoneMarkStaysDoneAfterARestartWhileTheOtherEndIsOff() {
    Clients.Request mark = scene.done(mark(ALICE, PRICE + 1));
    assertThat(held(ALICE).joint()).isTrue();
    world.run(1);
    world.host(BOB).kill();
    scene.restart(ALICE);

    assertThat(repeat(mark)).singleElement().isInstanceOf(Reply.Done.class);
  }

  @Test
  void aDoneMarkStaysDoneThoughItsNodeIsKilledAsItReplies() {
    for (int round = 1; round <= 8; round++) {
      Host alice = world.host(ALICE);
      var client = alice.onReply;
      alice.onReply =
          client.andThen(
              (_, reply) -> {
                if (reply instanceof Reply.Done) {
                  List.of(ALICE, BOB).forEach(end -> world.clock.after(0, world.host(end)::kill));
                }
              });
      Clients.Request mark = scene.done(mark(ALICE, PRICE + round));
      assertThat(held(ALICE).joint()).isTrue();
      alice.start();
      assertThat(repeat(mark)).singleElement().isInstanceOf(Reply.Done.class);
      alice.onReply = client;
      world.host(BOB).start();
      world.run(1);
    }
  }

  @Test
  void anEarlierMarksRepeatDoesNotWaitBehindOneThatIsUnaccepted() {
    Clients.Request earlier = scene.done(mark(ALICE, PRICE + 2));
    world.run(1);
    markThatOnlyAliceHolds();

    assertThat(repeat(earlier)).singleElement().isInstanceOf(Reply.Done.class);
  }

  private List<Reply> repeat(Clients.Request request) {
    List<Reply> replies = new ArrayList<>();
    world.run(1);
    world.host(ALICE).onReply =
        (ticket, reply) -> {
          if (ticket == -2) {
            replies.add(reply);
          }
        };
    world.host(ALICE).command(-2, request.id, request.command);
    world.run(2);
    return replies;
  }

  @Test
  void anEndThatHasLostItMayClaimItsBase() {
    Clients.Request mark = markThatOnlyAliceHolds();
    parted = true;
    world.host(BOB).start();
    scene.done(scene.clients.ask(BOB, new Command.Freeze(contract)));

    scene.done(mark);
    world.run(WINDOW + 2);
    assertThat(held(BOB)).isEqualTo(held(ALICE));
    parted = false;
    scene.audit();
  }

  @Test
  void whatThatEndProposesMeanwhileComesAfterIt() {
    Clients.Request mark = markThatOnlyAliceHolds();
    ContractVersion joint = held(ALICE);
    parted = true;
    world.host(BOB).start();
    Clients.Request other = mark(BOB, PRICE + 2);
    world.run(2);
    parted = false;

    scene.done(mark);
    scene.done(other);
    assertThat(held(BOB).base()).isGreaterThanOrEqualTo(joint.number());
    scene.audit();
  }

  @Test
  void aProposerThatForgetsItsDraftCanMarkAtAnotherPrice() {
    ContractVersion base = held(ALICE);
    killOnSending(ALICE, ContractMessage.Draft.class);
    world.host(ALICE).receiptsStalledUntil = world.clock.now() + Clock.BLOCK;
    Clients.Request forgotten = mark(ALICE, PRICE + 1);
    world.run(2);
    world.host(ALICE).start();
    assertThat(held(BOB)).isEqualTo(base);

    scene.done(mark(ALICE, PRICE + 2));
    scene.done(forgotten);
    scene.audit();
  }

  @Test
  void noDraftIsSignedAboveAProposalThatCanStillComplete() {
    List<Wires.Letter> drafts = new ArrayList<>();
    world.wires.gates.add(
        letter -> !(letter.message() instanceof ContractMessage.Draft) || drafts.add(letter));
    parted = true;
    mark(ALICE, PRICE + 1);
    mark(BOB, PRICE + 2);
    world.run(1);
    byte[] key = Records.key(BOB, Records.Kind.CONTRACT, contract);
    byte[] before = world.host(BOB).keepers.disk.peek(key);

    world.wires.deliver(drafts.getFirst());
    world.run(1);
    assertThat(world.host(BOB).keepers.disk.peek(key)).isEqualTo(before);
  }

  @Test
  void aDraftWhoseOperationCannotBeReadIsIgnored() {
    ContractVersion base = held(BOB);
    var next =
        new ContractVersion(
            contract, base.number() + 2, base.number(), base.lease(), false, 0, base.state(), true);
    byte[] unknown = {9};
    byte[] unwindOfNoLots = {1, 0, 1};
    for (byte[] operation : List.of(unknown, unwindOfNoLots)) {
      var step = new Step(Side.FIRST, 1, Step.Kind.APPLY, new Blob(operation), 0, Hash.ZERO);
      world.wires.deliver(
          new Wires.Letter(ALICE, BOB, new ContractMessage.Draft(next, List.of(step))));
      world.run(1);
    }
    assertThat(held(BOB)).isEqualTo(base);
    scene.done(mark(ALICE, PRICE + 1));
  }

  @Test
  void aMarkWhoseAcceptanceNoRecordShowsIsPendingUntilTheOtherEndRepeatsThat() {
    Clients.Request mark = scene.done(mark(ALICE, PRICE + 1));
    world.run(1);
    world.host(BOB).kill();
    world.host(ALICE).kill();
    Disk disk = world.host(ALICE).keepers.disk;
    byte[] acceptance =
        Records.key(ALICE, Records.Kind.REQUEST, Requests.idOf("last accepted", contract));
    assertThat(disk.get(acceptance)).isNotNull();
    disk.apply(List.of(new Write(acceptance, null)));
    world.host(ALICE).start();

    List<Reply> replies = repeat(mark);
    assertThat(replies).allMatch(Reply.Pending.class::isInstance);
    long number = held(ALICE).number();
    world.host(BOB).start();
    world.run(2 * Scene.WINDOW);

    assertThat(repeat(mark))
        .singleElement()
        .isInstanceOfSatisfying(
            Reply.Done.class, done -> assertThat(done.number()).isEqualTo(number));
    assertThat(held(BOB).number()).isEqualTo(number);
  }

  private Clients.Request markThatOnlyAliceHolds() {
    killOnSending(BOB, ContractMessage.Countersign.class);
    world.host(ALICE).savesStalledUntil = world.clock.now() + 100;
    Clients.Request mark = mark(ALICE, PRICE + 1);
    world.run(1);
    assertThat(held(ALICE).joint()).isTrue();
    assertThat(held(BOB).number()).isEqualTo(held(ALICE).base());
    return mark;
  }

  private void killOnSending(int end, Class<?> kind) {
    boolean[] done = {false};
    world.wires.gates.add(
        letter -> {
          if (letter.from() == end && kind.isInstance(letter.message()) && !done[0]) {
            done[0] = true;
            world.clock.after(0, world.host(end)::kill);
          }
          return true;
        });
  }

  private Clients.Request mark(int end, long price) {
    return scene.clients.ask(
        end, new Command.Update(contract, new ForwardOperation.Mark(price).toBlob()));
  }

  private ContractVersion held(int end) {
    return scene.view(end, contract).version();
  }
}
