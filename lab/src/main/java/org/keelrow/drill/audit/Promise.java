package org.keelrow.drill.audit;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Position;
import org.keelrow.drill.run.Call;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/** What the record says of one contract whose open was confirmed. Only the recorder changes it. */
final class Promise {
  final Deal deal;
  final Hash id;
  final long cutOff;

  /** The heights at which the open was sent and confirmed. */
  final long askedAt;

  final long openedAt;

  /** A portfolio's trades that have had an outcome, in order. */
  final List<PortfolioModel.Trade> trades;

  /** What a portfolio's first end gains by its close-out, once the audit has found that due. */
  volatile @Nullable Long closedOutAt;

  /** The highest version that was confirmed to either end. */
  long version;

  /** The highest of those that was an update's. */
  long updatedIn;

  /** The gain of the settlement that was confirmed, and the height at which that was sent. */
  @Nullable Long settledAt;

  long settleAskedAt;

  /** Whether any update of it has failed. */
  boolean troubled;

  /** What its unwinds and top-ups have left. There are several if one of them is in doubt. */
  List<Position> positions;

  private List<Position> positionsBefore = List.of();

  /** The stakes that each earlier position called for, and so a lease of its may have. */
  private List<Amounts> earlierStakes = List.of();

  /** When {@link #version} was confirmed. */
  long confirmedNanos;

  /** The call that {@link #version} was confirmed to, and the version confirmed before it. */
  private @Nullable Call latest;

  private long versionBefore;
  private long markVersion;

  /** One version can carry several marks, and the record does not say which came last. */
  private long[] marks;

  private long[] marksBefore = {};
  private List<Request> inDoubt = List.of();

  /** The hash codes of the leases that replies have named. A large book has no room for more. */
  private int[] namedLeases = {};

  Promise(Deal deal, Hash id, long cutOff, long askedAt, long openedAt) {
    this.deal = deal;
    this.id = id;
    this.cutOff = cutOff;
    this.askedAt = askedAt;
    this.openedAt = openedAt;
    this.trades = deal.portfolio() ? Collections.synchronizedList(new ArrayList<>()) : List.of();
    this.marks = new long[] {deal.price()};
    this.positions = List.of(Position.opened(deal));
  }

  void confirm(long number, Call call, long nanos) {
    if (call.request().hasUpdate()) {
      updatedIn = Math.max(updatedIn, number);
    }
    if (number > version) {
      versionBefore = version;
      version = number;
      latest = call;
      confirmedNanos = nanos;
    } else if (number < version || (latest != null && call.party() != latest.party())) {
      versionBefore = Math.max(versionBefore, number);
    }
  }

  void name(String lease) {
    if (!lease.isEmpty() && !hasNamed(lease)) {
      namedLeases = Ints.concat(namedLeases, new int[] {lease.hashCode()});
    }
  }

  boolean hasNamed(String lease) {
    return Ints.contains(namedLeases, lease.hashCode());
  }

  /** The call that the latest version was confirmed to, if a freeze here leaves out no other. */
  @Nullable Call aloneAbove(long frozenAt) {
    return versionBefore <= frozenAt && frozenAt < version ? latest : null;
  }

  void confirmMark(long number, long price) {
    if (number > markVersion) {
      markVersion = number;
      marksBefore = marks;
      marks = new long[] {price};
    } else if (number == markVersion) {
      marks = Arrays.copyOf(marks, marks.length + 1);
      marks[marks.length - 1] = price;
    }
  }

  /** The drill sends a contract one unwind or top-up at a time, so they come in order. */
  void resize(Operation operation, boolean certain) {
    earlierStakes = allStakes().toList();
    positionsBefore = positions;
    positions =
        Stream.concat(
                positions.stream().map(position -> position.after(operation)),
                certain ? Stream.empty() : positions.stream())
            .distinct()
            .toList();
  }

  /** A top-up that failed may have got as far as a lease. */
  void failToResize(Operation operation) {
    earlierStakes =
        Stream.concat(
                earlierStakes.stream(),
                positions.stream().map(position -> position.after(operation).stakes()))
            .toList();
  }

  Stream<Amounts> allStakes() {
    return Stream.concat(earlierStakes.stream(), positions.stream().map(Position::stakes));
  }

  /** A thaw has brought back the version before the latest. */
  void undoLatest() {
    positions = possiblePositions(true);
    marks = possibleMarks(true).stream().mapToLong(Long::longValue).toArray();
  }

  static boolean isResize(Request request) {
    Operation operation = request.getUpdate().getOperation();
    return operation.hasUnwind() || operation.hasCollateral();
  }

  static boolean isTrade(Request request) {
    return request.getUpdate().getOperation().hasPortfolio();
  }

  /** Notes an update or settlement that may or may not have happened. */
  void doubt(Request request) {
    if (isResize(request)) {
      resize(request.getUpdate().getOperation(), false);
      return;
    }
    if (inDoubt.isEmpty()) {
      inDoubt = new ArrayList<>();
    }
    inDoubt.add(request);
  }

  /** The marks that its latest version may have, and those that undoing it would bring back. */
  List<Long> possibleMarks(boolean undone) {
    LongStream back =
        undone && markVersion == version ? Arrays.stream(marksBefore) : LongStream.empty();
    return Stream.concat(
            LongStream.concat(Arrays.stream(marks), back).boxed(),
            inDoubt.stream()
                .filter(Request::hasUpdate)
                .map(request -> request.getUpdate().getOperation().getMark()))
        .toList();
  }

  List<Position> possiblePositions(boolean undone) {
    return undone && latest != null && isResize(latest.request()) ? positionsBefore : positions;
  }

  Stream<Long> gainsInDoubt() {
    return inDoubt.stream()
        .filter(Request::hasSettle)
        .map(request -> request.getSettle().getGain());
  }
}
