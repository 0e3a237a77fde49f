package org.keelrow.node.api.common;

import java.time.LocalDate;
import java.util.List;
import org.keelrow.api.Maturity;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.ForwardState;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/** A forward's or a strip's terms and position, between the schema and the rules. */
public final class ForwardMapping {
  private ForwardMapping() {}

  static StripTerms read(Forward forward, Names names, Params params) {
    ForwardTerms first = firstMonth(forward, names, params);
    Period period =
        forward.getDatesCount() == 0
            ? Inputs.period(forward.getMonth())
            : Period.of(first.dates().month());
    Inputs.require(
        period.months() > 1 || !forward.getMonth().matches("(?i).*(Q|Cal).*"),
        "a strip settles on its months' weekdays, so it takes no dates");
    List<Long> later =
        forward.getLaterCutOffsCount() == 0
            ? Maturity.laterCutOffs(period, first.cutOff(), params.blockMs())
            : forward.getLaterCutOffsList();
    Inputs.require(
        later.size() == period.months() - 1, "later_cut_offs has one for each month but the first");
    return new StripTerms(first, later);
  }

  static Forward show(StripTerms strip, Names names) {
    ForwardTerms terms = strip.first();
    List<Integer> dates = strip.isStrip() ? List.of() : terms.dates().all();
    Waits waits = terms.waits();
    return Forward.newBuilder()
        .setRules(strip.rules())
        .setCorrectionBlocks(waits == null ? 0 : waits.correction())
        .setLongStop(waits == null ? 0 : waits.longStop())
        .setBuyer(TermsMapping.end(terms.buyer()))
        .setIndex(terms.index())
        .setPublisher(names.nameOf(terms.publisher()))
        .setMonth(TermsMapping.periodOf(strip).toString())
        .addAllDates(dates.stream().map(day -> LocalDate.ofEpochDay(day).toString()).toList())
        .setCutOff(terms.cutOff())
        .addAllLaterCutOffs(strip.laterCutOffs())
        .setLots(terms.lots())
        .setUnit(Forward.Unit.valueOf(terms.unit().name()))
        .setPrice(terms.price())
        .setStep(terms.step())
        .setBuyerCollateral(terms.buyerCollateral())
        .setSellerCollateral(terms.sellerCollateral())
        .build();
  }

  static ForwardPosition show(ForwardState state) {
    return ForwardPosition.newBuilder()
        .setLots(state.lots())
        .setBuyerCollateral(state.buyerCollateral())
        .setSellerCollateral(state.sellerCollateral())
        .setRealised(state.realised())
        .setMark(state.mark())
        .build();
  }

  /** Empty for a single forward. */
  public static List<ForwardPosition.Month> months(StripTerms terms, StripState state) {
    return !terms.isStrip()
        ? List.of()
        : state.holdings(terms).stream().map(ForwardMapping::show).toList();
  }

  private static ForwardPosition.Month show(StripState.Holding month) {
    return ForwardPosition.Month.newBuilder()
        .setMonth(month.terms().dates().month().toString())
        .setPosition(
            ForwardPosition.newBuilder()
                .setLots(month.lots())
                .setBuyerCollateral(month.buyerCollateral())
                .setSellerCollateral(month.sellerCollateral())
                .setRealised(month.realised())
                .setMark(month.mark()))
        .build();
  }

  private static ForwardTerms firstMonth(Forward forward, Names names, Params params) {
    Inputs.require(
        forward.getBuyer() == End.FIRST || forward.getBuyer() == End.SECOND,
        "buyer must be FIRST or SECOND");
    LotUnit unit = TermsMapping.unit(forward.getUnit());
    Inputs.range("the number of dates", forward.getDatesCount(), 0, PricingDates.MAX_SPAN);
    PricingDates dates =
        forward.getDatesCount() == 0
            ? PricingDates.weekdaysOf(Inputs.period(forward.getMonth()).first())
            : PricingDates.of(
                forward.getDatesList().stream().map(date -> Inputs.date("dates", date)).toList());
    long cutOff = Inputs.positive("cut_off", forward.getCutOff());
    Waits usual = Waits.usual(cutOff, params.lease());
    return new ForwardTerms(
        forward.getBuyer() == End.FIRST ? Side.FIRST : Side.SECOND,
        Inputs.text("index", forward.getIndex(), ForwardTerms.MAX_INDEX_BYTES),
        names.account("publisher", forward.getPublisher()),
        dates,
        cutOff,
        forward.getLots(),
        unit,
        Inputs.given("price", forward.hasPrice(), forward.getPrice()),
        forward.getStep() == 0 ? 1 : forward.getStep(),
        Inputs.given(
            "buyer_collateral", forward.hasBuyerCollateral(), forward.getBuyerCollateral()),
        Inputs.given(
            "seller_collateral", forward.hasSellerCollateral(), forward.getSellerCollateral()),
        new Waits(
            forward.getCorrectionBlocks() == 0 ? usual.correction() : forward.getCorrectionBlocks(),
            forward.getLongStop() == 0 ? usual.longStop() : forward.getLongStop()));
  }
}
