package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.check.judge.Lies.answers;
import static org.keelrow.check.judge.Lies.honest;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

/** A month's end excuses only what came after it, and comes only once the month has matured. */
class StripVerdictTest {
  private final History history = new History(honest);

  /** One whose first two months were unwound with no request. */
  private final Order open =
      history.done(Request::hasOpen).stream()
          .filter(
              one ->
                  history.readsOf(one.contract()).stream()
                      .map(seen -> StripModel.withLots(seen.value().getState().getForward()))
                      .anyMatch(List.of(2)::equals))
          .findFirst()
          .orElseThrow();

  private final String id = open.contract();
  private final Forward terms = open.request().getOpen().getTerms().getForward();
  private final StripModel model = new StripModel(terms, history.posts);
  private final ForwardPosition whole = model.start();
  private final ForwardPosition lastMonth = model.matured(whole, Long.MAX_VALUE).getLast();

  @Test
  void aMonthThatIsUnwoundAtItsFinalPriceBeforeItMatures() {
    long early = terms.getLaterCutOffs(0) - 1;
    List<Entry> doctored =
        answers(
            _ -> true,
            EventPage.class,
            page -> {
              EventPage.Builder other = page.toBuilder();
              other.getEventsBuilderList().stream()
                  .filter(event -> event.getSubject().equals(id))
                  .forEach(event -> event.setHeight(Math.min(early, event.getHeight())));
              return other.build();
            });
    assertThat(broken(Promise.EXACTLY_ONCE, doctored)).anyMatch(one -> one.contains(id));
  }

  @Test
  void aMonthThatIsUnwoundAndThenComesBack() {
    assertThat(broken(Promise.EXACTLY_ONCE, alone(read(1, 2, whole), read(2, 3, lastMonth))))
        .noneMatch(one -> one.contains("in place of"));
    assertThat(broken(Promise.EXACTLY_ONCE, alone(read(1, 2, lastMonth), read(2, 3, whole))))
        .anyMatch(one -> one.contains("in place of"));
  }

  @Test
  void anAskThatFailsAsStaleBeforeAnyMonthEnds() {
    Entry before = read(10, 2, whole);
    Entry after = read(20, 3, lastMonth);
    assertThat(broken(Promise.AS_SEEN, alone(before, staleAt(15, 2), after))).isEmpty();
    assertThat(broken(Promise.AS_SEEN, alone(staleAt(5, 2), before, after)))
        .anyMatch(one -> one.contains("failed as stale"));
  }

  @Test
  void anAskThatFailsAsStaleBeforeTheChangeThatWouldExplainIt() {
    Entry before = read(10, 2, whole);
    Entry change = halving(whole);
    assertThat(broken(Promise.AS_SEEN, alone(before, change, staleAt(200, 2)))).isEmpty();
    assertThat(broken(Promise.AS_SEEN, alone(staleAt(5, 2), before, change)))
        .anyMatch(one -> one.contains("failed as stale"));
  }

  /** Half of the first collateral is a fall for three months, and a rise for the last alone. */
  @Test
  void trustCoversCollateralOnlyIfItRoseFromWhatWasLeft() {
    assertThat(isCovered(halving(lastMonth))).isTrue();
    assertThat(isCovered(halving(whole))).isFalse();
  }

  private boolean isCovered(Entry change) {
    var policy = Request.newBuilder().setParty(open.request().getOpen().getPeer());
    policy.getSetPolicyBuilder().getTrustedBuilder().addParties(open.party());
    var done = Result.newBuilder().setOutcome(Result.Outcome.DONE);
    History trusting = new History(alone(execute(1, policy, done), change));
    return new Trust(trusting).covers(trusting.done(Request::hasUpdate).getFirst());
  }

  /** Version 3 sets half of the first collateral, and is signed on this position. */
  private Entry halving(ForwardPosition held) {
    Operation.Builder half = Operation.newBuilder();
    half.getCollateralBuilder()
        .setBuyer(terms.getBuyerCollateral() / 2)
        .setSeller(terms.getSellerCollateral() / 2);
    Request.Builder request = Request.newBuilder().setParty(open.party()).setRequestId("half");
    request.getUpdateBuilder().setContract(id).setOperation(half);
    ContractState signed = state(3, model.after(held, half.build()).orElseThrow());
    var done = Result.newBuilder().setOutcome(Result.Outcome.DONE).setNumber(3);
    return execute(100, request, done.setState(Model.withoutMonths(signed)));
  }

  private Entry staleAt(long time, long seen) {
    var settle = Request.newBuilder().setParty(open.party()).setRequestId("s").setSeenVersion(seen);
    settle.getSettleBuilder().setContract(id);
    var stale = Result.newBuilder().setOutcome(Result.Outcome.FAILED).setCode(ErrorCode.STALE);
    return execute(time, settle, stale);
  }

  private Entry read(long time, long version, ForwardPosition held) {
    var query = ObjectQuery.newBuilder().setParty(open.party()).build();
    var contract = Contract.newBuilder().setId(id).setState(state(version, held)).build();
    return new Entry("GetContract", time, time, query, contract, "");
  }

  /** A record of the fixings, the open, and only these. */
  private List<Entry> alone(Entry... more) {
    List<Entry> entries = new ArrayList<>(open.tries());
    history.done(Request::hasPostFixings).forEach(post -> entries.addAll(post.tries()));
    entries.addAll(List.of(more));
    return entries;
  }

  private static Entry execute(long time, Request.Builder request, Result.Builder result) {
    return new Entry("Execute", time, time, request.build(), result.build(), "");
  }

  private static ContractState state(long version, ForwardPosition held) {
    return ContractState.newBuilder().setVersion(version).setForward(held).build();
  }

  private static List<String> broken(Promise promise, List<Entry> entries) {
    return Verdict.of(new History(entries)).broken(promise);
  }
}
