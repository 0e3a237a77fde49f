package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.ChannelPage;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Split;
import org.keelrow.check.record.Entry;

/** A hub withdraws 700 and then 50 from a channel, and no request of its own is done. */
class FundsTest {
  private final List<Entry> record = new ArrayList<>();

  @Test
  void itPutsBackWholeLoneWithdrawalsInTheirOrder() {
    assertThat(List.of(0, 700, 750)).allMatch(deposited -> passes(Funds.ALONE, deposited));
    assertThat(List.of(1, 50, 699, 701, 751))
        .noneMatch(deposited -> passes(Funds.ALONE, deposited));
  }

  @Test
  void noOtherTextExcusesAWithdrawal() {
    assertThat(passes("for a reason", 0)).isFalse();
  }

  @Test
  void aFailedWithdrawalThatPaysIsNoLoneOne() {
    Request.Builder request = Request.newBuilder().setParty("hub");
    request.getWithdrawBuilder().setAmount(50);
    Result failed = Result.newBuilder().setOutcome(Result.Outcome.FAILED).build();
    record.add(new Entry("Execute", 3, 3, request.build(), failed, ""));

    assertThat(passes(Funds.ALONE, 0)).isFalse();
  }

  private boolean passes(String text, long deposited) {
    var event = PartyEvent.newBuilder().setKind(PartyEvent.Kind.WITHDRAWN).setText(text);
    var events =
        EventPage.newBuilder()
            .addEvents(event.setNumber(1).setAmount(700))
            .addEvents(event.setNumber(2).setAmount(50));
    List<Entry> entries = new ArrayList<>(record);
    entries.addAll(
        List.of(
            read(1, channel(0, 0)),
            Entry.note(Entry.TRADING, 2, ""),
            Entry.note(Entry.CLOSING, 4, ""),
            read(5, events),
            read(5, channel(deposited, 750))));
    return Verdict.of(new History(entries)).broken(Promise.FUNDS).isEmpty();
  }

  private static Message.Builder channel(long deposited, long withdrawn) {
    ChannelPage.Builder page = ChannelPage.newBuilder();
    page.addChannelsBuilder()
        .setEnd(End.FIRST)
        .setDeposited(Split.newBuilder().setFirst(deposited))
        .setWithdrawn(Split.newBuilder().setFirst(withdrawn));
    return page;
  }

  private static Entry read(long time, Message.Builder answer) {
    return new Entry(
        "Read", time, time, EventQuery.newBuilder().setParty("hub").build(), answer.build(), "");
  }
}
