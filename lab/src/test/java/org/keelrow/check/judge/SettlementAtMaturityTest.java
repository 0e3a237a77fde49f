package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.RunningBalance;
import org.keelrow.api.v1.Terms;
import org.keelrow.check.record.Entry;

/** A settlement needs no approval from maturity on, if it is at the gain that the rules give. */
class SettlementAtMaturityTest {
  private final Forward.Builder forward =
      Forward.newBuilder().setLots(10).setPrice(500).setStep(1).setCutOff(100).setLongStop(140);

  @Test
  void ofARunningBalance() {
    Terms terms =
        Terms.newBuilder().setBalance(RunningBalance.newBuilder().setMaturity(100)).build();
    isExcusedOnly(100, 70, terms, ContractState.newBuilder().setBalance(70));
  }

  @Test
  void ofAForwardThatWaitsForItsPublisher() {
    Terms terms = Terms.newBuilder().setForward(forward.addDates("2030-01-02")).build();
    var held = ForwardPosition.newBuilder().setLots(10);
    isExcusedOnly(140, 0, terms, ContractState.newBuilder().setForward(held));
  }

  @Test
  void ofAStripWhoseLastMonthMayBeUnwound() {
    forward.setMonth("2030-Q1").addLaterCutOffs(200).addLaterCutOffs(300);
    Terms terms = Terms.newBuilder().setForward(forward).build();
    StripModel strip = new StripModel(forward.build(), new Fixings(List.of()));
    isExcusedOnly(340, 0, terms, ContractState.newBuilder().setForward(strip.start()));
    Operation.Builder unwind = Operation.newBuilder().setMonth("2030-03");
    unwind.getUnwindBuilder().setLots(10).setPrice(500);
    ForwardPosition shorter = strip.after(strip.start(), unwind.build()).orElseThrow();
    isExcusedOnly(240, 0, terms, ContractState.newBuilder().setForward(shorter));
  }

  private static void isExcusedOnly(
      long from, long gain, Terms terms, ContractState.Builder state) {
    Contract contract =
        Contract.newBuilder().setId("c").setTerms(terms).setState(state.setSettled(true)).build();
    assertThat(isExcused(contract, from, gain)).isTrue();
    assertThat(isExcused(contract, from - 1, gain)).as("a block early").isFalse();
    assertThat(isExcused(contract, from, gain + 1)).as("a cent more").isFalse();
    assertThat(isExcused(contract, from, gain - 1)).as("a cent less").isFalse();
  }

  private static boolean isExcused(Contract contract, long height, long gain) {
    Request.Builder settle = Request.newBuilder().setParty("ann");
    settle.getSettleBuilder().setContract("c").setGain(gain);
    Result done = Result.newBuilder().setOutcome(Result.Outcome.DONE).build();
    EventPage.Builder events = EventPage.newBuilder();
    events
        .addEventsBuilder()
        .setNumber(1)
        .setHeight(height)
        .setKind(PartyEvent.Kind.CONTRACT_SETTLED)
        .setSubject("c");
    EventQuery asAnn = EventQuery.newBuilder().setParty("ann").build();
    List<Entry> record =
        List.of(
            new Entry("Execute", 1, 1, settle.build(), done, ""),
            new Entry("GetContract", 2, 2, asAnn, contract, ""),
            new Entry("ListEvents", 3, 3, asAnn, events.build(), ""));
    return Verdict.of(new History(record)).broken(Promise.CONSENT).stream()
        .noneMatch(broken -> broken.contains("no approval"));
  }
}
