package org.keelrow.rules;

import java.math.BigInteger;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;

/** A fully collateralised freight forward, settled in cash on the average of an index. */
public final class ForwardRules implements ContractRules {
  public static final String NAME = "forward.1";

  private static final BigInteger MILLION = BigInteger.valueOf(1_000_000);

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public Blob start(Blob params) {
    return ForwardTerms.of(params).opening().toBlob();
  }

  @Override
  public Blob apply(Blob params, Blob state, Side by, Blob operation) {
    return ForwardState.of(state)
        .after(ForwardTerms.of(params), ForwardOperation.of(operation))
        .toBlob();
  }

  @Override
  public Amounts stakes(Blob params, Blob state) {
    return ForwardState.of(state).stakes(ForwardTerms.of(params));
  }

  @Override
  public long value(Blob params, Blob state) {
    ForwardState now = ForwardState.of(state);
    return now.gainAt(ForwardTerms.of(params), now.mark());
  }

  @Override
  public long maturity(Blob params) {
    return ForwardTerms.of(params).cutOff();
  }

  @Override
  public long outcome(Blob params, Blob state, Fixings fixings) {
    ForwardTerms terms = ForwardTerms.of(params);
    ForwardState now = ForwardState.of(state);
    return now.gainAt(terms, terms.settlementPrice(fixings).orElse(now.mark()));
  }

  @Override
  public Manner manner(Blob operation) {
    return ForwardOperation.of(operation) instanceof ForwardOperation.Mark
        ? Manner.MARK
        : Manner.NEGOTIATED;
  }

  @Override
  public boolean isAcceptable(
      Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    if (!(ForwardOperation.of(operation) instanceof ForwardOperation.Mark(long price))) {
      return false;
    }
    ForwardTerms terms = ForwardTerms.of(params);
    // Not the last mark: with no fixing that decides the payout, and could be walked anywhere.
    long reference = fixings.latest(terms.publisher(), terms.index()).orElse(terms.price());
    BigInteger distance = BigInteger.valueOf(price - reference).abs().multiply(MILLION);
    BigInteger band = BigInteger.valueOf(reference).abs().multiply(BigInteger.valueOf(bandPpm));
    return distance.compareTo(band) <= 0;
  }
}
