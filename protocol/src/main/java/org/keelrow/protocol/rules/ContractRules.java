package org.keelrow.protocol.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;

/**
 * A kind of contract. The ledger and both ends run the same rules, so they must be pure and
 * deterministic. Bad parameters, states or operations throw {@link Refused} or {@link Malformed},
 * and nothing else. A gain is what the first end wins from the second, in cents.
 */
public interface ContractRules {
  /** The band of a party that trusts the other end at any price. */
  long ANY_PRICE = Long.MAX_VALUE;

  /** The name in a contract's terms. A changed layout or formula takes a new name. */
  String name();

  /** The lowest edition of the ledger's own rules that can enforce it. */
  default int firstEdition() {
    return 1;
  }

  /**
   * Rules with the same answers, which one thread uses for one contract while that is in memory. So
   * they may keep its parameters as they parsed them.
   */
  default ContractRules forOneContract() {
    return this;
  }

  /** Checks the parameters and returns the first state. */
  Blob start(Blob params);

  /**
   * The most bytes that ordinary trading could make its state take. An open must leave that room.
   */
  default int longestState(Blob params) {
    return start(params).size();
  }

  /** The state after one end's operation. */
  Blob apply(Blob params, Blob state, Side by, Blob operation);

  /**
   * The most that each end can lose from this state on, which the backing lease must cover. An
   * operation that raises it moves the contract to a larger lease; one that lowers it frees money.
   */
  Amounts stakes(Blob params, Blob state);

  /**
   * The most that each end can lose beyond what is already final. That is more than its stake if
   * the state has a gain for it which is final, and which a loss would take first.
   */
  default Amounts collateral(Blob params, Blob state) {
    return stakes(params, state);
  }

  /** The gain if both ends settled now on what they have signed. */
  long value(Blob params, Blob state);

  /** The earliest height at which {@link #outcome} can be known. Nothing opens from then on. */
  long maturity(Blob params);

  /**
   * The maturity if it has come by this height, and otherwise a later height before which it cannot
   * come, whatever is posted. Whether it has come by a height, and the outcome from then on, must
   * depend only on the fixings in blocks before it.
   */
  default long maturity(Blob params, Fixings fixings, long height) {
    return maturity(params);
  }

  /**
   * The same for a kind whose state bears on its maturity, which is then no later than {@link
   * #latestMaturity}.
   */
  default long maturity(Blob params, Blob state, Fixings fixings, long height) {
    return maturity(params, fixings, height);
  }

  /** The height by which it matures, whatever is posted. */
  default long latestMaturity(Blob params) {
    return maturity(params);
  }

  /** What a delayed maturity waits for, in at most 500 bytes of words for its ends. */
  default String awaited(Blob params, Fixings fixings) {
    return "";
  }

  /** The earliest maturity of each part, in order, if parts of it mature by themselves. */
  default List<Long> partMaturities(Blob params) {
    return List.of(maturity(params));
  }

  /** One of those parts, counted from 0, as a contract. Null if nothing depends on it any more. */
  default @Nullable Part part(Blob params, Blob state, int n) {
    return new Part(this, params);
  }

  /**
   * Why this end must not sign a step from one state to the next, although the rules allow it: it
   * would change what a part pays that has matured by this height. Empty if it would not.
   */
  default String reopened(Blob params, Blob state, Blob next, Fixings fixings, long height) {
    return "";
  }

  /** Why these terms look like a slip, so that opening them must be confirmed. Empty if not. */
  default String doubt(Blob params, Fixings fixings) {
    return "";
  }

  /** Whether trust may accept these terms with no person, on a network with such leases. */
  default boolean mayOpenUnseen(Blob params, Fixings fixings, long leaseBlocks) {
    return doubt(params, fixings).isEmpty();
  }

  /** The gain at maturity, which needs no signature. */
  long outcome(Blob params, Blob state, Fixings fixings);

  /**
   * The last payment that a move has made. Every other lease that does not back the state is
   * refunded. The ledger reads this from edition 5 on, so a kind that has any must say so in {@link
   * #firstEdition}.
   */
  default @Nullable LeasePayment payment(Blob state) {
    return null;
  }

  /**
   * The next operation that frees collateral and cannot change the {@link #outcome}, because a part
   * of the contract matures before the rest. The ends agree on it with no person. Null if there is
   * none to come.
   */
  default @Nullable Due due(Blob params, Blob state, Fixings fixings, long height) {
    return null;
  }

  /** What a valid operation does, in a few words that follow "the ask was to". */
  default String describe(Blob params, Blob operation) {
    return "update the contract";
  }

  /** How the operation is agreed. */
  Manner manner(Blob operation);

  /**
   * Whether an operation leaves the position as it is, and changes only what backs it. What it lets
   * one end take out then counts against the other end's limits.
   */
  default boolean changesOnlyCollateral(Blob operation) {
    return false;
  }

  /**
   * Whether the other end's standing policy accepts an operation of a manner other than {@code
   * NEGOTIATED}, given its tolerance around published prices.
   */
  boolean isAcceptable(Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm);

  /** Whether a trusted party's {@code NEGOTIATED} operation needs no approval, given that band. */
  default boolean isFair(Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    return false;
  }

  /** The same for settling at this gain. An open is judged as settling its first state at 0. */
  default boolean isFairGain(Blob params, Blob state, long gain, Fixings fixings, long bandPpm) {
    return gain == value(params, state);
  }

  /** The accounts whose index values can decide the outcome. */
  default List<Integer> publishers(Blob params) {
    return List.of();
  }

  /** The gain at maturity if published prices stayed as they are, whatever the marks say. */
  default long publishedValue(Blob params, Blob state, Fixings fixings) {
    return value(params, state);
  }

  /**
   * The same if no value is posted before its date or after a later one, so that some dates never
   * count. A deal is weighed by whichever of the two is worse.
   */
  default long timelyValue(Blob params, Blob state, Fixings fixings) {
    return publishedValue(params, state, fixings);
  }

  /**
   * What the next state is worth above this one, at any prices that may still stand. That takes in
   * the newest values, and those that would be left if the newest were corrected. Trust, trading
   * tokens and second approvals count a step at the worst of this.
   *
   * @param next null for a settlement, after which the contract is worth nothing
   */
  default Gains possibleGains(Blob params, Blob state, @Nullable Blob next, Fixings fixings) {
    return Gains.asPublished(this, params, state, next, fixings);
  }

  /** What the published prices can still move. An end is warned as these use up a collateral. */
  default List<Leg> legs(Blob params, Blob state) {
    return List.of();
  }

  /** Whether {@link #value} rests on no price, so that an end may settle without naming one. */
  default boolean settlesWithNoPrice() {
    return false;
  }

  /**
   * Whether {@link #outcome} may depend on an operation whose manner is {@code MARK}. If it never
   * does, the end that accepts a mark is spared a save.
   */
  default boolean marksMaySetPayout() {
    return true;
  }

  /** The rules and parameters that say when a part matures, and what it waits for. */
  record Part(ContractRules rules, Blob params) {}

  /** Until that part has matured, the operation is empty and the height is the next to look at. */
  record Due(long height, Blob operation) {}

  /** How an operation is agreed. */
  enum Manner {
    /** Proposed at once; it moves no money, so applying it twice does no harm. */
    MARK,
    /** Proposed at once; it can only cost the end that proposes it. */
    PAYMENT,
    /** Nobody signs it until the other end has approved. */
    NEGOTIATED
  }
}
