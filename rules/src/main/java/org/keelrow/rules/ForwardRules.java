package org.keelrow.rules;

import java.math.BigInteger;
import java.util.List;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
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
    return ForwardOperation.of(operation) instanceof ForwardOperation.Mark(long price)
        && Band.around(ForwardTerms.of(params), fixings, bandPpm).has(price);
  }

  @Override
  public boolean isFair(Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    ForwardTerms terms = ForwardTerms.of(params);
    ForwardState now = ForwardState.of(state);
    Band band = Band.around(terms, fixings, bandPpm);
    ForwardOperation asked = ForwardOperation.of(operation);
    return switch (asked) {
      case ForwardOperation.Mark mark -> band.has(mark.price());
      case ForwardOperation.Unwind unwind -> band.has(unwind.price());
      // Collateral caps a loss, so a change of it can move as much money as a price does.
      case ForwardOperation.Collateral(long buyer, long seller) ->
          buyer >= now.buyerCollateral()
              && seller >= now.sellerCollateral()
              && band.allows(terms, now, now.after(terms, asked).gainAt(terms, band.middle));
    };
  }

  @Override
  public boolean isFairGain(Blob params, Blob state, long gain, Fixings fixings, long bandPpm) {
    ForwardTerms terms = ForwardTerms.of(params);
    return Band.around(terms, fixings, bandPpm).allows(terms, ForwardState.of(state), gain);
  }

  @Override
  public List<Integer> publishers(Blob params) {
    return List.of(ForwardTerms.of(params).publisher());
  }

  @Override
  public long publishedValue(Blob params, Blob state, Fixings fixings) {
    ForwardTerms terms = ForwardTerms.of(params);
    return ForwardState.of(state).gainAt(terms, Band.around(terms, fixings, 0).middle);
  }

  /** The prices that a standing policy takes unseen. */
  private record Band(long middle, long reach) {
    static Band around(ForwardTerms terms, Fixings fixings, long ppm) {
      // Not the last mark: with no fixing that decides the payout, and could be walked anywhere.
      long middle = fixings.latest(terms.publisher(), terms.index()).orElse(terms.price());
      BigInteger reach =
          BigInteger.valueOf(middle).abs().multiply(BigInteger.valueOf(ppm)).divide(MILLION);
      return new Band(middle, reach.min(BigInteger.valueOf(In.MAX_CENTS)).longValueExact());
    }

    boolean has(long price) {
      return Math.abs(price - middle) <= reach;
    }

    /** Whether the gain lies between those at the two edges of the band. */
    boolean allows(ForwardTerms terms, ForwardState state, long gain) {
      long one = state.gainAt(terms, Math.max(0, middle - reach));
      long other = state.gainAt(terms, middle + reach);
      return gain >= Math.min(one, other) && gain <= Math.max(one, other);
    }
  }
}
