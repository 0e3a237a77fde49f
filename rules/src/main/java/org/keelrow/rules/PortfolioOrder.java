package org.keelrow.rules;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * What an owner or its node wants of a portfolio. It holds nothing that depends on the state or the
 * prices, so a repeated request has the same bytes.
 */
public record PortfolioOrder(Kind kind, @Nullable PortfolioTrade trade) implements Writable {
  public static final PortfolioOrder MARGIN_STEP = new PortfolioOrder(Kind.PAYING, null);
  public static final PortfolioOrder WAIVER = new PortfolioOrder(Kind.WAIVING, null);

  /** Agrees the same book at the latest curve. */
  public static final PortfolioOrder REFRESH = new PortfolioOrder(Kind.COVERED, null);

  private static final Kind[] KINDS = Kind.values();

  /** What it does about the stakes. Only ever appended to. */
  public enum Kind {
    /** They stay, unless an end would be short. Both ends then go to their targets. */
    COVERED,
    /** The value is paid, and both ends go to their targets. */
    PAYING,
    /** They stay, even if an end is short. */
    WAIVING
  }

  public PortfolioOrder {
    Refusal.INVALID.unless(kind != Kind.PAYING || trade == null, "a margin step has no trade");
  }

  public static PortfolioOrder trading(PortfolioTrade trade) {
    return new PortfolioOrder(Kind.COVERED, trade);
  }

  public static PortfolioOrder of(Blob order) {
    return In.decode(order.bytes(), PortfolioOrder::read);
  }

  static PortfolioOrder read(In in) {
    return new PortfolioOrder(in.choice(KINDS), in.maybe(PortfolioTrade::read));
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  @Override
  public void write(Out out) {
    out.choice(kind).maybe(trade);
  }
}
