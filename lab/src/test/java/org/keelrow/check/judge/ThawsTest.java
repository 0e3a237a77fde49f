package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

class ThawsTest {
  private final History plain = new History(Lies.plus());
  private final Order open = plain.done(Request::hasOpen).getFirst();
  private final String id = open.contract();
  private final long confirmed = new Replay(plain, open).lastConfirmed();

  @Test
  void onlyTheUnconfirmedVersionsBelowAThawAreInDoubt() {
    Thaws thaws = new Thaws(new History(Lies.plus(thaw(id, confirmed + 64))));

    assertThat(
            LongStream.of(0, 2, 64, 66)
                .map(above -> thaws.certain(id, confirmed + above) - confirmed))
        .containsExactly(0L, 0L, 64L, 66L);
    assertThat(new Thaws(plain).certain(id, confirmed + 2)).isEqualTo(confirmed + 2);
  }

  @Test
  void aVersionThatWasLeftOutHasOnlyStepsThatWereUnderWayTogether() {
    Order balance = plain.done(request -> request.getOpen().getTerms().hasBalance()).getFirst();

    assertThat(List.of(0, 10, 200, 210, 3000)).allMatch(paid -> mayShow(balance, paid));
    assertThat(List.of(11, 20, 3010, 40_000)).noneMatch(paid -> mayShow(balance, paid));
  }

  /** Four payments fail, and a read at 50 shows a version that a thaw then leaves out. */
  private boolean mayShow(Order balance, long paid) {
    Contract.Builder shown = Contract.newBuilder().setId(balance.contract());
    shown.getStateBuilder().setVersion(8).setBalance(-paid);
    List<Entry> entries = new ArrayList<>(balance.tries());
    entries.addAll(
        List.of(
            failedPayment(balance, 10, 10, 20),
            failedPayment(balance, 200, 15, 25),
            failedPayment(balance, 3000, 30, 60),
            failedPayment(balance, 40_000, 51, 60),
            new Entry("GetContract", 50, 50, ObjectQuery.getDefaultInstance(), shown.build(), ""),
            thaw(balance.contract(), 64)));
    return Verdict.of(new History(entries)).broken(Promise.EXACTLY_ONCE).isEmpty();
  }

  private static Entry failedPayment(Order balance, long cents, long sent, long ended) {
    var pay = Request.newBuilder().setParty(balance.party());
    pay.getUpdateBuilder().setContract(balance.contract()).getOperationBuilder().setPay(cents);
    var failed = Result.newBuilder().setOutcome(Result.Outcome.FAILED).setCode(ErrorCode.DISPUTED);
    return new Entry("Execute", sent, ended, pay.build(), failed.build(), "");
  }

  private Entry thaw(String contract, long floor) {
    var thawed =
        PartyEvent.newBuilder()
            .setKind(PartyEvent.Kind.CONTRACT_THAWED)
            .setSubject(contract)
            .setAmount(floor);
    Entry last =
        plain.entries.stream()
            .filter(entry -> entry.answer() instanceof EventPage)
            .toList()
            .getLast();
    return new Entry(
        last.call(),
        last.sent(),
        last.answered(),
        last.query(),
        EventPage.newBuilder().addEvents(thawed).build(),
        "");
  }
}
