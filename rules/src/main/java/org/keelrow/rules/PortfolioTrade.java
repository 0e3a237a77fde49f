package org.keelrow.rules;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * One trade in a portfolio, of a month or of a strip.
 *
 * @param id acts once in a portfolio, unless it is empty, as when a matured month is freed
 * @param first its index and its first month
 * @param lots what the first end buys of each month, or if negative sells
 * @param price in cents a lot
 */
public record PortfolioTrade(String id, Lots.Slot first, int months, long lots, long price)
    implements Writable {
  public static final int MAX_ID = 64;

  public PortfolioTrade {
    Refusal.INVALID.unless(
        id.getBytes(StandardCharsets.UTF_8).length <= MAX_ID, "a trade's id is at most 64 bytes");
    Refusal.INVALID.unless(
        months > 0 && months <= PortfolioTerms.MOST_MONTHS - first.month(),
        "the portfolio has no such months");
    Refusal.INVALID.unless(
        lots != 0 && lots >= -ForwardTerms.MAX_LOTS && lots <= ForwardTerms.MAX_LOTS,
        "lots must be from 1 to 1,000,000");
    Limits.checkPrice(price, Math.abs(lots) * months);
    Refusal.INVALID.unless(price <= PortfolioPrices.HIGHEST, "the price is too high");
  }

  static PortfolioTrade read(In in) {
    return new PortfolioTrade(
        in.text(MAX_ID), new Lots.Slot(in.id(), in.id()), in.id(), in.signed(), in.cents());
  }

  public List<Lots.Slot> slots() {
    return IntStream.range(0, months)
        .mapToObj(n -> new Lots.Slot(first.index(), first.month() + n))
        .toList();
  }

  /** What the first end pays for it out of the portfolio's cash. Its size is the notional. */
  public long cost() {
    return lots * months * price;
  }

  /** It names the end that buys, since both ends read it. */
  String describe(PortfolioTerms terms) {
    Refusal.INVALID.unless(terms.has(slots().getLast()), "the portfolio has no such month");
    LotUnit unit = terms.indexes().get(first.index()).unit();
    return "trade %s lots%s of %s%s at %s, bought by the %s end%s"
        .formatted(
            unit.size(Math.abs(lots)),
            months == 1 ? "" : " a month",
            terms.nameOf(first),
            months == 1 ? "" : " to " + terms.firstMonth().plusMonths(first.month() + months - 1L),
            unit.quote(price),
            lots > 0 ? "first" : "second",
            id.isEmpty() ? "" : " (" + id + ")");
  }

  @Override
  public void write(Out out) {
    out.text(id).count(first.index()).count(first.month()).count(months).signed(lots).count(price);
  }
}
