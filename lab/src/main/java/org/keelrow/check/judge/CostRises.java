package org.keelrow.check.judge;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;

/**
 * What can have made an ask dearer while it waited, from docs/reference/waits-and-prices.md. The
 * clients ask as owners, so only the cost to the end that approves is worked out again.
 */
final class CostRises {
  private static final PartySummary NEVER =
      PartySummary.newBuilder().setHeight(Long.MAX_VALUE).build();

  private final History history;
  private final Order open;
  private final Order ask;
  private final String approver;

  /** What the approver had seen before the ask was sent, and by some time after it ended. */
  private final PartySummary before;

  private final PartySummary after;

  CostRises(History history, Order open, Order ask) {
    this.history = history;
    this.open = open;
    this.ask = ask;
    approver = ask.party().equals(open.party()) ? open.request().getOpen().getPeer() : open.party();
    List<History.Seen<PartySummary>> reads =
        history.summaries.stream().filter(seen -> seen.party().equals(approver)).toList();
    long sent = ask.sentAt();
    long ended = ask.endedAt();
    before =
        reads.stream()
            .filter(seen -> seen.answered() < sent)
            .max(Comparator.comparingLong(History.Seen::sent))
            .map(History.Seen::value)
            .orElse(PartySummary.getDefaultInstance());
    after =
        reads.stream()
            .filter(seen -> seen.sent() > ended)
            .min(Comparator.comparingLong(History.Seen::answered))
            .map(History.Seen::value)
            .orElse(NEVER);
  }

  boolean any(Events events) {
    Operation operation = ask.request().getUpdate().getOperation();
    boolean moreInterest =
        operation.hasCollateral()
            ? priceRose() || wasHandedOff(events) || aLargerLeaseWasSought()
            : operation.hasUnwind() && priceRose();
    Trust trust = new Trust(history);
    // Only the first end pays interest, and a person agrees to a price wherever the index goes.
    return (moreInterest && approver.equals(open.party()))
        || ((operation.hasUnwind() || ask.request().hasSettle())
            && trust.trusts(approver, ask.party())
            && indexMoved()
            && mayHaveLackedRoom(trust.limitOf(approver), events));
  }

  /** What trust has used falls only as a contract ends, so otherwise the next read bounds it. */
  private boolean mayHaveLackedRoom(long limit, Events events) {
    return after.equals(NEVER)
        || after.getTrustUsed() + mostConceded() > limit
        || events.of(approver).tailMap(before.getLastEvent(), false).values().stream()
            .filter(event -> event.getNumber() <= after.getLastEvent())
            .map(PartyEvent::getKind)
            .anyMatch(
                kind ->
                    kind == PartyEvent.Kind.CONTRACT_ENDED
                        || kind == PartyEvent.Kind.CONTRACT_FAILED);
  }

  /** The most that it can give up against any value that was ever posted. */
  private long mostConceded() {
    Forward forward = open.request().getOpen().getTerms().getForward();
    Operation.Unwind unwind = ask.request().getUpdate().getOperation().getUnwind();
    boolean settles = ask.request().hasSettle();
    long price = settles ? forward.getPrice() : unwind.getPrice();
    long furthest =
        history.orders.stream()
            .flatMap(post -> post.request().getPostFixings().getValuesList().stream())
            .filter(value -> value.getIndex().equals(forward.getIndex()))
            .mapToLong(value -> Math.abs(value.getValue() - price))
            .max()
            .orElse(0);
    long lots = (settles ? forward.getLots() : unwind.getLots());
    long months = 1L + forward.getLaterCutOffsCount();
    return Math.abs(ask.request().getSettle().getGain())
        + (settles ? mostRealised(forward) : 0)
        + lots * months * (furthest + forward.getStep());
  }

  /** A settlement also gives up what unwinds have realised. */
  private long mostRealised(Forward forward) {
    return history.orders.stream()
        .filter(other -> other.contract().equals(ask.contract()))
        .map(other -> other.request().getUpdate().getOperation())
        .filter(Operation::hasUnwind)
        .map(Operation::getUnwind)
        .mapToLong(
            unwind ->
                unwind.getLots()
                    * (1L + forward.getLaterCutOffsCount())
                    * Math.abs(unwind.getPrice() - forward.getPrice()))
        .sum();
  }

  private boolean priceRose() {
    List<History.Seen<Contract>> reads =
        history.readsOf(ask.contract()).stream()
            .filter(seen -> seen.value().hasAcceptedRatePpm() && seen.sent() < ask.endedAt())
            .toList();
    long from =
        reads.stream()
            .filter(seen -> seen.answered() < ask.sentAt())
            .mapToLong(History.Seen::sent)
            .max()
            .orElse(Long.MAX_VALUE);
    long least =
        reads.stream()
            .filter(seen -> seen.sent() >= from)
            .mapToLong(seen -> seen.value().getAcceptedRatePpm())
            .min()
            .orElse(0);
    return meanwhile().anyMatch(one -> one.isDone() && Prices.mostAccepted(one.request()) > least);
  }

  /** A busy node saves the event some blocks after it has seen the pot. */
  private boolean wasHandedOff(Events events) {
    Set<String> leases =
        history.leases.stream()
            .filter(seen -> seen.value().getContract().equals(ask.contract()))
            .map(seen -> seen.value().getId())
            .collect(Collectors.toSet());
    return events.of(approver).tailMap(before.getLastEvent(), false).values().stream()
        .filter(
            event -> event.getHeight() - history.params().getWindowBlocks() <= after.getHeight())
        .filter(event -> event.getKind() == PartyEvent.Kind.HANDED_OFF)
        .anyMatch(event -> leases.contains(event.getSubject()));
  }

  /** The largest of a contract's leases is the one that may stand unused. */
  private boolean aLargerLeaseWasSought() {
    return meanwhile().anyMatch(other -> collateralOf(other) > collateralOf(ask));
  }

  /** A value counts differently once the time for its correction is over. */
  private boolean indexMoved() {
    Forward forward = open.request().getOpen().getTerms().getForward();
    return history.done(Request::hasPostFixings).stream()
        .filter(
            post ->
                post.request().getPostFixings().getValuesList().stream()
                    .anyMatch(value -> value.getIndex().equals(forward.getIndex())))
        .mapToLong(post -> post.result().getNumber())
        .anyMatch(
            height ->
                height + forward.getCorrectionBlocks() > before.getHeight()
                    && height <= after.getHeight());
  }

  private Stream<Order> meanwhile() {
    return history.orders.stream()
        .filter(other -> Prices.contract(other).equals(ask.contract()))
        .filter(ask::overlaps);
  }

  private static long collateralOf(Order order) {
    Operation.Collateral asked = order.request().getUpdate().getOperation().getCollateral();
    return asked.getBuyer() + asked.getSeller();
  }
}
