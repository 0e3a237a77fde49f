package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.check.judge.Lies.ask;
import static org.keelrow.check.judge.Lies.breaks;
import static org.keelrow.check.judge.Lies.closing;
import static org.keelrow.check.judge.Lies.closingContracts;
import static org.keelrow.check.judge.Lies.done;
import static org.keelrow.check.judge.Lies.honest;
import static org.keelrow.check.judge.Lies.payment;
import static org.keelrow.check.judge.Lies.plus;
import static org.keelrow.check.judge.Lies.statementsWithout;
import static org.keelrow.check.judge.Lies.tell;
import static org.keelrow.check.judge.Lies.without;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;
import org.keelrow.check.record.RecordFile;

/** Tells one lie at a time about a real run. */
class VerdictTest {
  @Test
  void theHonestRecordHolds() {
    Verdict verdict = Verdict.of(new History(honest));
    assertThat(Promise.values())
        .allSatisfy(promise -> assertThat(verdict.broken(promise)).isEmpty());
  }

  /** Its forwards are forward.1, and its clients had no trust, quotes, block times or books. */
  @Test
  void aRecordOfAnEarlierReleaseLacksOnlyTheNewerPromises() {
    Verdict verdict = Verdict.of(new History(Lies.read("record-0.4.0.jsonl.gz")));
    assertThat(Stream.of(Promise.values()).filter(promise -> !verdict.broken(promise).isEmpty()))
        .containsExactly(
            Promise.CONSENT, Promise.TRUST, Promise.QUOTE, Promise.ROWS, Promise.BOOKS);
    assertThat(verdict.broken(Promise.CONSENT))
        .as("a second end's re-route needed no approval then, unless it named hubs")
        .containsExactly("ann's r-89 (REROUTE) was done with no approval");
  }

  @Test
  void aRecordOfNothingDoesNotHold() {
    assertThat(Verdict.of(new History(List.of())).holds()).isFalse();
  }

  @Test
  void theFileKeepsEveryEntry(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("record");
    List<Entry> some = honest.subList(0, 500);
    try (RecordFile record = new RecordFile(file)) {
      some.forEach(record::add);
    }
    assertThat(RecordFile.read(file)).isEqualTo(some);
    Files.writeString(file, "something else");
    assertThatThrownBy(() -> RecordFile.read(file)).isInstanceOf(IOException.class);
  }

  @Test
  void aCrash() {
    breaks(Promise.RECOVERS, plus(Entry.note(Entry.TROUBLE, 1, "hubs-0 stopped by itself")));
  }

  @Test
  void aRunWithNoFault() {
    breaks(
        Promise.RECOVERS,
        honest.stream().filter(entry -> !entry.call().equals(Entry.FAULT)).toList());
  }

  /** Threads write their entries in another order than they read the clock. */
  @Test
  void aTryThatEndsOtherwiseAtTheSameMoment() {
    Order payment = payment();
    Result other = payment.result().toBuilder().setNumber(payment.result().getNumber() + 2).build();
    long at = payment.endedAt();
    breaks(Promise.REPEATS, plus(new Entry("Execute", at - 1, at, payment.request(), other, "")));
  }

  @Test
  void aReRouteThatOnlyAnotherMoveOfItsContractSpeaksFor() {
    breaks(
        Promise.MOVES,
        tell(done(Request::hasReroute), result -> result.setNumber(result.getNumber() + 1000)));
  }

  /** Such a row changes no balance. */
  @Test
  void aStatementThatLeavesOutWhatAPotPaid() {
    breaks(Promise.STATEMENTS, statementsWithout("POT_PAID"));
  }

  @Test
  void aRequestThatStaysPending() {
    breaks(
        Promise.RESOLVES,
        tell(done(Request::hasDeposit), result -> result.setOutcome(Result.Outcome.PENDING)));
  }

  @Test
  void aRepeatThatIsAppliedAgain() {
    Order payment = payment();
    Result again = payment.result().toBuilder().setNumber(payment.result().getNumber() + 2).build();
    long later = payment.endedAt() + 1;
    breaks(Promise.REPEATS, plus(new Entry("Execute", later, later, payment.request(), again, "")));
  }

  @Test
  void badInputThatIsTaken() {
    Order bad =
        new History(honest)
            .orders.stream()
                .filter(order -> order.request().getRequestId().startsWith("bad"))
                .findFirst()
                .orElseThrow();
    breaks(Promise.REFUSES, tell(bad, result -> result.setOutcome(Result.Outcome.DONE)));
  }

  @Test
  void aFailedPaymentThatWasApplied() {
    breaks(Promise.EXACTLY_ONCE, tell(payment(), Lies::fail));
  }

  @Test
  void aPaymentThatWasAppliedTwice() {
    Order payment = payment();
    long half = payment.request().getUpdate().getOperation().getPay() / 2;
    breaks(
        Promise.EXACTLY_ONCE,
        ask(payment, request -> request.getUpdateBuilder().getOperationBuilder().setPay(half)));
  }

  @Test
  void endsThatDisagreeByACent() {
    breaks(
        Promise.ONE_HISTORY,
        closingContracts(
            contract -> {
              if (contract.getEnd() == End.SECOND && contract.getState().hasBalance()) {
                contract.getStateBuilder().setBalance(contract.getState().getBalance() + 1);
              }
            }));
  }

  @Test
  void aConfirmedVersionThatIsLost() {
    breaks(Promise.KEPT, closingContracts(contract -> contract.getStateBuilder().setVersion(1)));
  }

  @Test
  void aReadThatGoesBack() {
    breaks(
        Promise.NEVER_BACK,
        closing(PartySummary.class, summary -> summary.toBuilder().setHeight(0).build()));
  }

  @Test
  void anUnwindThatWasNotApproved() {
    History history = new History(honest);
    Trust trust = new Trust(history);
    List<Order> unwinds =
        history.done(request -> request.getUpdate().getOperation().hasUnwind()).stream()
            .filter(unwind -> !trust.covers(unwind))
            .toList();
    assertThat(unwinds).isNotEmpty();
    for (Order unwind : unwinds) {
      List<Long> asks =
          history.contracts.stream()
              .flatMap(seen -> seen.value().getAsksList().stream())
              .filter(ask -> ask.getOperation().equals(unwind.request().getUpdate().getOperation()))
              .map(ask -> ask.getId())
              .toList();
      breaks(Promise.CONSENT, without(request -> asks.contains(request.getDecide().getAsk())));
    }
  }

  @Test
  void anOpenThatWasWithdrawnAndYetDone() {
    Order open = done(Request::hasOpen);
    Request.Builder withdraw = Request.newBuilder().setParty(open.party()).setRequestId("w");
    withdraw.getWithdrawAskBuilder().setContract(open.contract());
    Result done = Result.newBuilder().setOutcome(Result.Outcome.DONE).build();
    breaks(Promise.CONSENT, plus(new Entry("Execute", 1, 1, withdraw.build(), done, "")));
  }

  @Test
  void aSettlementThatWasNotApproved() {
    assertThat(Verdict.of(new History(without(Request::hasDecide))).broken(Promise.CONSENT))
        .anyMatch(words -> words.contains("(SETTLE)"));
  }

  @Test
  void aRepeatThatFailsAnotherWay() {
    Order failed =
        new History(honest)
            .orders.stream()
                .filter(order -> order.result().getCode() == ErrorCode.INSUFFICIENT_FUNDS)
                .findFirst()
                .orElseThrow();
    Result again = failed.result().toBuilder().setCode(ErrorCode.CONTRACT_ENDED).build();
    long later = failed.endedAt() + 1;
    breaks(Promise.REPEATS, plus(new Entry("Execute", later, later, failed.request(), again, "")));
  }

  @Test
  void anEventThatIsMissingOrChanged() {
    breaks(
        Promise.EVENTS,
        closing(
            EventPage.class,
            page -> page.getEventsCount() < 2 ? page : page.toBuilder().removeEvents(0).build()));
    breaks(
        Promise.EVENTS,
        closing(
            EventPage.class,
            page ->
                page.getEventsCount() == 0
                    ? page
                    : page.toBuilder()
                        .setEvents(0, page.getEvents(0).toBuilder().setText("changed"))
                        .build()));
  }

  @Test
  void aStatementThatLeavesARowOut() {
    breaks(Promise.STATEMENTS, statementsWithout("WITHDRAWN"));
  }

  @Test
  void aFailedWithdrawalThatHappened() {
    breaks(Promise.FUNDS, tell(done(Request::hasWithdraw), Lies::fail));
  }

  @Test
  void aHandOffThatNeverHappened() {
    breaks(Promise.MOVES, tell(done(Request::hasHandOff), result -> result.setId("0".repeat(64))));
  }

  @Test
  void anEndThatIsPaidACentShort() {
    breaks(
        Promise.PAID, closingContracts(contract -> contract.setPayout(contract.getPayout() - 1)));
  }

  @Test
  void aFailedTransferThatHappened() {
    breaks(Promise.BALANCES, tell(done(Request::hasTransfer), Lies::fail));
  }

  @Test
  void aHubThatIsACentShort() {
    breaks(
        Promise.BALANCES,
        closing(
            PartySummary.class,
            summary -> {
              PartySummary.Builder doctored = summary.toBuilder();
              doctored
                  .getLedgerBuilder()
                  .setFree(summary.getLedger().getFree() - (summary.hasOffer() ? 1 : 0));
              return doctored.build();
            }));
  }
}
