package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

/** A strip's settlement is asked for at 100. A window is 40 blocks. */
class LastStatesTest {
  private final List<Entry> record = new ArrayList<>();

  @BeforeEach
  void askToSettle() {
    LedgerStatus.Builder ledger = LedgerStatus.newBuilder();
    ledger.getParamsBuilder().setWindowBlocks(40);
    read(ledger.build());
    read(PartySummary.newBuilder().setHeight(100).build());
    Request.Builder settle = Request.newBuilder();
    settle.getSettleBuilder().setContract("c");
    Result done = Result.newBuilder().setOutcome(Result.Outcome.DONE).build();
    record.add(new Entry("Execute", 2, 2, settle.build(), done, ""));
  }

  @Test
  void onlyAMonthThatMaturedDuringTheSettlementMayShowAtOneEndAlone() {
    assertThat(mayShowAtOneEnd(101)).as("with no settlement").isFalse();
    hear(PartyEvent.Kind.CONTRACT_SETTLED, 101);
    hear(PartyEvent.Kind.CONTRACT_SETTLED, 105);
    assertThat(List.of(101, 105)).allMatch(this::mayShowAtOneEnd);
    assertThat(List.of(100, 106)).noneMatch(this::mayShowAtOneEnd);
    hear(PartyEvent.Kind.CONTRACT_DISPUTED, 110);
    assertThat(mayShowAtOneEnd(190)).isTrue();
    assertThat(mayShowAtOneEnd(191)).isFalse();
  }

  @Test
  void atMaturityOnlyAMonthThatWasUnwoundMay() {
    record.removeLast();
    hear(PartyEvent.Kind.CONTRACT_SETTLED, 105);
    Contract.Builder one = open();
    Contract.Builder other = matured(105);
    assertThat(agree(one, other)).isFalse();
    month(one).getPositionBuilder().setLots(0);
    month(other).getPositionBuilder().setLots(0);
    assertThat(agree(one, other)).isTrue();
  }

  @Test
  void nothingElseMayDiffer() {
    hear(PartyEvent.Kind.CONTRACT_SETTLED, 105);
    Contract.Builder dearer = matured(103);
    month(dearer).getOutcomeBuilder().setPrice(8);
    assertThat(agree(dearer, matured(103))).isFalse();
    assertThat(agree(matured(104), matured(103))).isFalse();
    Contract.Builder larger = open();
    month(larger).getPositionBuilder().setLots(6);
    assertThat(agree(larger, matured(103))).isFalse();
  }

  private boolean mayShowAtOneEnd(int maturity) {
    return agree(open(), matured(maturity));
  }

  private boolean agree(Contract.Builder one, Contract.Builder other) {
    return LastStates.agree(new History(record), one.build(), other.build());
  }

  private static Contract.Builder open() {
    Contract.Builder contract = Contract.newBuilder().setId("c");
    contract.getStateBuilder().getForwardBuilder().addMonthsBuilder().setMaturity(90);
    month(contract).getPositionBuilder().setLots(5);
    return contract;
  }

  private static Contract.Builder matured(long height) {
    Contract.Builder contract = open();
    month(contract).setMaturity(height).getOutcomeBuilder().setPrice(7);
    return contract;
  }

  private static ForwardPosition.Month.Builder month(Contract.Builder contract) {
    return contract.getStateBuilder().getForwardBuilder().getMonthsBuilder(0);
  }

  private void hear(PartyEvent.Kind kind, long height) {
    EventPage.Builder page = EventPage.newBuilder();
    page.addEventsBuilder().setKind(kind).setHeight(height).setSubject("c");
    read(page.build());
  }

  private void read(Message answer) {
    record.add(new Entry("Read", 1, 1, EventQuery.getDefaultInstance(), answer, ""));
  }
}
