package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.check.judge.Lies.answers;
import static org.keelrow.check.judge.Lies.ask;
import static org.keelrow.check.judge.Lies.closing;
import static org.keelrow.check.judge.Lies.closingContracts;
import static org.keelrow.check.judge.Lies.done;
import static org.keelrow.check.judge.Lies.honest;
import static org.keelrow.check.judge.Lies.payment;
import static org.keelrow.check.judge.Lies.plus;
import static org.keelrow.check.judge.Lies.tell;

import com.google.protobuf.Message;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.ProfitPage;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.StatementChunk;
import org.keelrow.check.record.Entry;

/** Tells one lie at a time about asks, trust, prices, fixings, strips and the books. */
class DealVerdictTest {
  private final History history = new History(honest);

  @Test
  void aSettlementThatIsSignedOverALaterPayment() {
    Order settlement =
        history.done(Request::hasSettle).stream()
            .filter(order -> changes(order.contract()).anyMatch(change -> number(change) > 1))
            .findFirst()
            .orElseThrow();
    says(Promise.AS_SEEN, "and done after", ask(settlement, request -> request.setSeenVersion(1)));
  }

  @Test
  void anAskThatFailsAsStaleThoughNothingChanged() {
    String live =
        history.done(Request::hasOpen).stream()
            .map(Order::contract)
            .filter(id -> !Contracts.frozenAt(history).containsKey(id))
            .findFirst()
            .orElseThrow();
    Request.Builder settle = Request.newBuilder().setRequestId("s").setSeenVersion(1_000_000);
    settle.getSettleBuilder().setContract(live);
    Result stale =
        Result.newBuilder().setOutcome(Result.Outcome.FAILED).setCode(ErrorCode.STALE).build();
    says(
        Promise.AS_SEEN,
        "failed as stale",
        plus(new Entry("Execute", 1, 1, settle.build(), stale, "")));
  }

  @Test
  void anApprovalThatIsTakenAfterItsOwnersPayment() {
    Order payment = history.done(Asks::isChange).getLast();
    Contract.Builder shown = Contract.newBuilder().setId(payment.contract());
    shown.addAsksBuilder().setId(1).setSeenVersion(number(payment) - 1);
    Request.Builder approve = Request.newBuilder().setParty(payment.party()).setRequestId("a");
    approve.getDecideBuilder().setContract(payment.contract()).setAsk(1).setApprove(true);
    Result done = Result.newBuilder().setOutcome(Result.Outcome.DONE).build();
    long later = payment.endedAt() + 1;
    says(
        Promise.AS_SEEN,
        "after its own",
        plus(read(shown), new Entry("Execute", later, later, approve.build(), done, "")));
  }

  @Test
  void anAskThatIsReplacedUnderItsId() {
    Contract.Builder shown =
        history.contracts.stream()
            .map(History.Seen::value)
            .filter(contract -> contract.getAsksCount() > 0)
            .findFirst()
            .orElseThrow()
            .toBuilder();
    shown.getAsksBuilder(0).setGain(shown.getAsks(0).getGain() + 1);
    says(Promise.AS_SEEN, "one ask was shown as", plus(read(shown)));
  }

  @Test
  void anAskThatDoesOtherThanItsEffectSaid() {
    says(
        Promise.AS_SEEN,
        "and signed as",
        contracts(
            contract ->
                contract.getAsksBuilderList().stream()
                    .filter(ContractAsk.Builder::hasEffect)
                    .forEach(
                        ask ->
                            ask.getEffectBuilder()
                                .getStateBuilder()
                                .getForwardBuilder()
                                .setRealised(1))));
  }

  @Test
  void trustThatGoesPastItsLimit() {
    says(
        Promise.TRUST,
        "out on trust",
        ask(trust(), request -> request.getSetPolicyBuilder().setTrustLimit(1)));
  }

  @Test
  void aStakeOnTrustThatIsForgotten() {
    says(
        Promise.TRUST,
        "and was shown 0",
        answers(_ -> true, PartySummary.class, now -> now.toBuilder().clearTrustUsed().build()));
  }

  @Test
  void anOpenOnTrustByAPartyThatIsNotTrusted() {
    says(
        Promise.CONSENT,
        "(OPEN)",
        ask(trust(), request -> request.getSetPolicyBuilder().getTrustedBuilder().clearParties()));
  }

  @Test
  void trustCoversNoForwardNoFarPriceAndNoFallInCollateral() {
    Order open = history.done(request -> request.getOpen().getTerms().hasForward()).getFirst();
    List<Entry> trusting =
        ask(
            trust(),
            request ->
                request
                    .setParty(open.request().getOpen().getPeer())
                    .getSetPolicyBuilder()
                    .getTrustedBuilder()
                    .addParties(open.party()));
    Trust trust = new Trust(new History(trusting));
    var unwind = Operation.Unwind.newBuilder().setLots(1);
    var collateral = Operation.Collateral.newBuilder().setBuyer(Long.MAX_VALUE);
    Predicate<Operation.Builder> covers =
        operation -> {
          Request.Builder request = Request.newBuilder().setParty(open.party());
          request.getUpdateBuilder().setContract(open.contract()).setOperation(operation);
          var done = Result.newBuilder().setOutcome(Result.Outcome.DONE).setNumber(1_000_000);
          Entry step = new Entry("Execute", 1, 1, request.build(), done.build(), "");
          History later = new History(Stream.concat(trusting.stream(), Stream.of(step)).toList());
          return new Trust(later).covers(later.orders.getLast());
        };
    assertThat(trust.covers(open)).isFalse();
    assertThat(covers)
        .accepts(
            Operation.newBuilder().setUnwind(unwind.setPrice(2_000_000)),
            Operation.newBuilder().setCollateral(collateral.setSeller(Long.MAX_VALUE)))
        .rejects(
            Operation.newBuilder().setUnwind(unwind.setPrice(4_000_000)),
            Operation.newBuilder().setCollateral(collateral.setSeller(1)));
  }

  @Test
  void aTermThatCostsMoreThanWasAccepted() {
    says(
        Promise.PRICE,
        "was accepted for",
        answers(
            _ -> true,
            LeasePage.class,
            page -> {
              LeasePage.Builder doctored = page.toBuilder();
              doctored.getLeasesBuilderList().stream()
                  .filter(lease -> lease.getRatesPpmCount() > 0)
                  .forEach(lease -> lease.setRatesPpm(0, lease.getRatesPpm(0) + 1));
              return doctored.build();
            }));
  }

  @Test
  void anAcceptedPriceThatRisesByItself() {
    says(
        Promise.PRICE,
        "with no consent",
        closingContracts(
            contract -> {
              if (contract.hasAcceptedRatePpm()) {
                contract.setAcceptedRatePpm(contract.getAcceptedRatePpm() + 1);
              }
            }));
  }

  @Test
  void aLeaseThatIsRenewedAfterItsContractEnded() {
    var lease =
        history.leases.stream().filter(seen -> seen.value().getPosition() == 0).toList().getLast();
    long last = 1_000_000;
    var query = EventQuery.newBuilder().setParty(lease.party()).setAfter(last).build();
    EventPage.Builder page = EventPage.newBuilder();
    page.addEventsBuilder()
        .setNumber(last + 1)
        .setHeight(last)
        .setKind(PartyEvent.Kind.LEASE_RENEWED)
        .setSubject(lease.value().getId());
    says(
        Promise.PRICE,
        "had a contract end",
        plus(new Entry("ListEvents", 1, 1, query, page.build(), "")));
  }

  @Test
  void aCorrectionThatALateRepeatUndoes() {
    Order last = history.done(Request::hasPostFixings).getLast();
    says(
        Promise.FUNDS, "the fixings are", tell(last, result -> result.setNumber(number(last) + 1)));
  }

  @Test
  void aPayoutByFixingsThatCameTooLateToCount() {
    says(
        Promise.PAID,
        "in place of",
        answers(
            entry -> entry.query() instanceof Request request && request.hasPostFixings(),
            Result.class,
            result -> result.toBuilder().setNumber(result.getNumber() + 100_000).build()));
  }

  @Test
  void aRowWhoseTextChanges() {
    says(Promise.ROWS, "read", closingRows("(,DEPOSITED,([^,]*,){4})", "$1changed"));
  }

  @Test
  void aBlockWithTwoTimes() {
    says(Promise.ROWS, "in a block of", closingRows("(\\n1,\\d+),\\d{4}-", "$1,1999-"));
  }

  @Test
  void anOpenThatCostsMoreThanItsQuote() {
    says(
        Promise.QUOTE,
        "and opened at",
        answers(
            _ -> true,
            Quote.class,
            quote -> quote.toBuilder().setAcceptRatePpm(quote.getAcceptRatePpm() - 1).build()));
  }

  @Test
  void aMonthThatIsUnwoundUnaskedAtAnotherPrice() {
    String strip = maturedStrip().getId();
    says(
        Promise.EXACTLY_ONCE,
        strip,
        closingContracts(
            contract -> {
              if (contract.getId().equals(strip)) {
                var held = contract.getStateBuilder().getForwardBuilder();
                var month = held.getMonthsBuilder(0).getPositionBuilder();
                held.setRealised(held.getRealised() + 1);
                month.setRealised(month.getRealised() + 1);
              }
            }));
  }

  @Test
  void aStripThatPaysByOtherValuesThanItsMonthsHad() {
    Order january = history.done(Request::hasPostFixings).getFirst();
    says(
        Promise.EXACTLY_ONCE,
        maturedStrip().getId(),
        ask(
            january,
            request ->
                request
                    .getPostFixingsBuilder()
                    .getValuesBuilderList()
                    .forEach(value -> value.setValue(value.getValue() / 2))));
  }

  @Test
  void aRowWhoseColumnsDoNotAddUp() {
    says(Promise.BOOKS, "does not add up", closingRows("(,DEPOSITED,.*),0\\.00,", "$1,0.01,"));
  }

  @Test
  void aStatementWithNoGainColumn() {
    says(Promise.BOOKS, "has no closing rows", closingRows(",gain,", ",other,"));
  }

  @Test
  void aStatementWithNoRows() {
    says(Promise.BOOKS, "has no closing rows", closingRows("(?s)\\n.*", "\n"));
  }

  @Test
  void aStatementWithNoTimeColumn() {
    says(Promise.ROWS, "in a block of", closingRows(",time,", ",other,"));
  }

  /** An end that loses all of its stake is paid nothing, so that row changes no balance. */
  @Test
  void aTradeWhosePayoutHasNoRow() {
    says(Promise.BOOKS, "are booked as", closingRows(".*,UNLOCKED,.*,closed,[0-9a-f].*\\R", ""));
  }

  @Test
  void aTradeWhoseProfitIsACentOut() {
    says(
        Promise.BOOKS,
        "but its profit is",
        closing(
            ProfitPage.class,
            page -> {
              ProfitPage.Builder doctored = page.toBuilder();
              doctored.getTradesBuilderList().stream()
                  .map(ProfitPage.Trade.Builder::getProfitBuilder)
                  .forEach(profit -> profit.setGain(profit.getGain() + 1));
              return doctored.build();
            }));
  }

  /** One whose first two months have been unwound. */
  private Contract maturedStrip() {
    return history.contracts.stream()
        .map(History.Seen::value)
        .filter(one -> StripModel.withLots(one.getState().getForward()).equals(List.of(2)))
        .findFirst()
        .orElseThrow();
  }

  private static void says(Promise promise, String words, List<Entry> doctored) {
    assertThat(Verdict.of(new History(doctored)).broken(promise))
        .anyMatch(one -> one.contains(words));
  }

  private static List<Entry> closingRows(String pattern, String replacement) {
    return closing(
        StatementChunk.class,
        chunk ->
            chunk.toBuilder().setCsv(chunk.getCsv().replaceFirst(pattern, replacement)).build());
  }

  private static List<Entry> contracts(Consumer<Contract.Builder> lie) {
    return answers(
        _ -> true,
        Message.class,
        answer -> {
          Message.Builder doctored = answer.toBuilder();
          switch (doctored) {
            case Contract.Builder one -> lie.accept(one);
            case ContractPage.Builder page -> page.getContractsBuilderList().forEach(lie);
            default -> {}
          }
          return doctored.build();
        });
  }

  private static Entry read(Contract.Builder contract) {
    return new Entry("GetContract", 1, 1, ObjectQuery.getDefaultInstance(), contract.build(), "");
  }

  private static Order trust() {
    return done(request -> request.getSetPolicy().hasTrusted());
  }

  private Stream<Order> changes(String contract) {
    return history.done(Asks::isChange).stream().filter(one -> one.contract().equals(contract));
  }

  private static long number(Order order) {
    return order.result().getNumber();
  }
}
