package org.keelrow.drill.audit;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Terms;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.run.Call;
import org.keelrow.drill.run.Observer;
import org.keelrow.drill.run.Requests;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;

/** Keeps what the requests and replies promise. For the recorder's thread, or once that is idle. */
final class RequestRecord implements Observer {
  /** A call with no outcome yet, and the highest version that was confirmed before it left. */
  private record Sent(Call call, long height, long version) {}

  /** Says whether a fault has held a party's node at any time between two moments. */
  interface Outages {
    boolean between(int party, long fromNanos, long toNanos);

    default boolean since(int party, long nanos) {
      return between(party, nanos, System.nanoTime());
    }
  }

  /** How long a node may take to show its keepers a version that it has signed last. */
  static final Duration TIME_TO_SHOW = Duration.ofSeconds(5);

  private final LedgerRecord ledger;
  private final Findings findings;
  final Outages outages;
  private final Map<Long, Sent> outstanding = new HashMap<>();
  private final Map<Integer, Promise> byDeal = new HashMap<>();
  private final Map<Hash, Promise> byId = new ConcurrentHashMap<>();
  final Misconduct misconduct = new Misconduct();
  private long operations;
  private long openedAcrossFaults;

  RequestRecord(LedgerRecord ledger, Findings findings, Outages outages) {
    this.ledger = ledger;
    this.findings = findings;
    this.outages = outages;
  }

  @Override
  public void onSent(Call call) {
    Promise promise = promiseOf(call);
    outstanding.put(
        call.request().getTag(),
        new Sent(call, ledger.height(), promise == null ? 0 : promise.version));
  }

  @Override
  public void onResult(Call call, Result result, long nanos) {
    Sent sent = requireNonNull(outstanding.remove(call.request().getTag()));
    Request request = call.request();
    Deal deal = call.deal();
    Promise promise = promiseOf(call);
    operations++;
    if (deal != null && request.hasOpen() && Requests.isDone(result)) {
      opened(deal, sent, result, nanos);
    } else if (promise != null
        && (request.hasUpdate() || request.hasSettle() || request.hasReroute())) {
      if (Promise.isTrade(request)) {
        promise.trades.add(
            PortfolioModel.Trade.of(request, Requests.isDone(result), ledger.height()));
      }
      if (Requests.isDone(result)) {
        promise.name(result.getState().getLease());
        confirmed(promise, sent, result.getNumber(), nanos);
      } else {
        promise.troubled = true;
        // No other failure can follow a try that took effect.
        if (result.getCode() == ErrorCode.TOO_OLD && outages.since(call.party(), call.dueNanos())) {
          promise.doubt(request);
        } else if (Promise.isResize(request)) {
          promise.failToResize(request.getUpdate().getOperation());
        }
      }
    }
  }

  /** Every node serves by now, so a request that still has no outcome is a violation. */
  void closeOutstanding() {
    for (Sent sent : outstanding.values()) {
      Request request = sent.call().request();
      findings.add(
          Finding.of(
              Finding.Kind.WRONG,
              "request " + request.getRequestId(),
              "party %d's %s never had an outcome",
              sent.call().party(),
              request.getCommandCase()));
      Promise promise = promiseOf(sent.call());
      if (promise != null) {
        promise.doubt(request);
      }
    }
  }

  @Nullable Promise promise(Hash contract) {
    return byId.get(contract);
  }

  Collection<Promise> promises() {
    return byId.values();
  }

  /**
   * Whether a freeze undid only the last step of a cheat, whose other end went down before it had
   * to show that version to its keepers.
   */
  boolean cheatUndidItsOwnStep(Promise promise, long frozenAt, Misconduct misconduct) {
    Call last = promise.aloneAbove(frozenAt);
    if (last == null || !misconduct.isCheat(last.party())) {
      return false;
    }
    int other = promise.deal.first() + promise.deal.second() - last.party();
    return outages.between(other, last.dueNanos(), promise.confirmedNanos + TIME_TO_SHOW.toNanos());
  }

  long operations() {
    return operations;
  }

  /** Opens that were confirmed although a node on their path was down while they were under way. */
  long openedAcrossFaults() {
    return openedAcrossFaults;
  }

  private @Nullable Promise promiseOf(Call call) {
    Deal deal = call.deal();
    return deal == null ? null : byDeal.get(deal.number());
  }

  private void opened(Deal deal, Sent sent, Result result, long nanos) {
    Terms terms = sent.call().request().getOpen().getTerms();
    long cutOff =
        deal.portfolio() ? terms.getPortfolio().getFirstCutOff() : terms.getForward().getCutOff();
    Promise promise =
        new Promise(deal, Hash.parse(result.getId()), cutOff, sent.height(), ledger.height());
    promise.confirm(result.getNumber(), sent.call(), nanos);
    promise.name(result.getState().getLease());
    byDeal.put(deal.number(), promise);
    byId.put(promise.id, promise);
    if (Stream.concat(deal.hubs().stream(), Stream.of(deal.first(), deal.second()))
        .anyMatch(party -> outages.since(party, sent.call().dueNanos()))) {
      openedAcrossFaults++;
    }
  }

  private void confirmed(Promise promise, Sent sent, long number, long nanos) {
    Request request = sent.call().request();
    checkThaws(promise, number);
    if (request.hasSettle()) {
      if (promise.settledAt != null && promise.settledAt != request.getSettle().getGain()) {
        findings.add(
            Finding.of(
                Finding.Kind.CONFIRMED_LOST,
                promise.id,
                "two different settlements were confirmed"));
      }
      promise.settledAt = request.getSettle().getGain();
      promise.settleAskedAt = sent.height();
    } else if (number <= sent.version()) {
      findings.add(
          Finding.of(
              Finding.Kind.CONFIRMED_LOST,
              promise.id,
              "version %d was confirmed for a request sent after version %d was",
              number,
              sent.version()));
    } else if (Promise.isResize(request)) {
      promise.resize(request.getUpdate().getOperation(), true);
    } else if (request.getUpdate().getOperation().hasMark()) {
      promise.confirmMark(number, request.getUpdate().getOperation().getMark());
    }
    promise.confirm(number, sent.call(), nanos);
  }

  /** A later confirmation would hide one that a freeze left out. */
  private void checkThaws(Promise promise, long number) {
    for (ContractVersion floor : ledger.floors(promise.id)) {
      long below = number < floor.number() ? number : promise.version;
      if (floor.base() < below && below < floor.number()) {
        if (below != number && cheatUndidItsOwnStep(promise, floor.base(), misconduct)) {
          promise.undoLatest();
        } else {
          findings.add(
              Finding.of(
                  Finding.Kind.STALE_WON,
                  promise.id,
                  "thawed from version %d, below the confirmed %d",
                  floor.base(),
                  below));
        }
      }
    }
  }
}
