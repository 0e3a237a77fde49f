package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Request;
import org.keelrow.node.api.common.MarkAges;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.rules.Refusal;

class CallersTest {
  private final Callers callers = new Callers(new Tally());
  private final List<Reply> replies = new ArrayList<>();
  private final List<Long> tickets = new ArrayList<>();

  @Test
  void onePartyCannotTakeAllTheRoom() {
    send(1, Callers.MOST / 2 + 1);
    assertThat(replies).singleElement().matches(CallersTest::isOverloaded);

    send(2, Callers.MOST / 2);
    assertThat(replies).hasSize(1);
    send(3, 1);
    assertThat(replies).hasSize(2).allMatch(CallersTest::isOverloaded);
    assertThat(callers.waiting()).isEqualTo(Callers.MOST);
  }

  @Test
  void aReplyReachesItsCallerAndMakesRoom() {
    send(1, Callers.MOST / 2);
    Reply done = Reply.Done.with(7);
    callers.answer(1, new Effects.Answered(tickets.getFirst(), done));
    send(1, 1);

    assertThat(replies).containsExactly(done);
  }

  @Test
  void updatesLeaveRoomForSettlingAlone() {
    send(1, Callers.MOST / 2);
    send(2, Callers.MOST / 2);
    send(1, 1, new Command.Freeze(Hash.ZERO));
    assertThat(replies).isEmpty();
  }

  @Test
  void whatHoldsAReservedPlaceIsNeverRefused() {
    send(1, Callers.MOST, new Command.Freeze(Hash.ZERO));
    send(2, Callers.MOST, new Command.Freeze(Hash.ZERO));
    assertThat(replies).isEmpty();
  }

  @Test
  void marksLeaveRoomForPaymentsAndThoseForSettlingAlone() {
    Request.Builder request = Request.newBuilder();
    request.getUpdateBuilder().getOperationBuilder().setMark(1);
    send(1, Callers.MOST / 2, updateFor(request));
    send(2, Callers.MOST / 2 + 1, updateFor(request));
    assertThat(replies).hasSize(1);

    request.getUpdateBuilder().getOperationBuilder().setPay(1);
    send(1, 5_000, updateFor(request));
    send(1, 1, new Command.Freeze(Hash.ZERO));
    assertThat(replies).hasSize(1);
    send(1, 1, updateFor(request));
    assertThat(replies).hasSize(2).allMatch(CallersTest::isOverloaded);
  }

  private static Command updateFor(Request.Builder request) {
    return new Command.Update(Hash.ZERO, Blob.EMPTY).aged(0, MarkAges.sourceOf(request.build()));
  }

  private void send(int account, int commands) {
    send(account, commands, new Command.Update(Hash.ZERO, Blob.EMPTY));
  }

  private void send(int account, int commands, Command command) {
    int most = Callers.mostFor(Urgency.of(command));
    for (int i = 0; i < commands; i++) {
      if (callers.admit(most, replies::add)) {
        callers.begin(account, most, replies::add, tickets::add);
      }
    }
  }

  private static boolean isOverloaded(Reply reply) {
    return reply instanceof Reply.Failed failed && failed.code() == Refusal.OVERLOADED;
  }
}
