package org.keelrow.drill.load;

import java.time.LocalDate;
import org.keelrow.api.v1.CurvePrice;
import org.keelrow.api.v1.DecideAsk;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.api.v1.PostCurve;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RouteChoice;
import org.keelrow.api.v1.Terms;
import org.keelrow.drill.market.CurvePlan;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.run.Call;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.party.core.Requests;

/** The commands that a drill sends about curves and portfolios. */
record PortfolioRequests(Market market) {
  /** Within ten years of the months, and so long ago that the curves' dates stay in the past. */
  private static final LocalDate FIRST_DATE = LocalDate.of(2020, 1, 1);

  /**
   * @param earlier how many curves have been posted
   */
  Request.Builder postCurve(int curve, int earlier) {
    PostCurve.Builder post =
        PostCurve.newBuilder().setDate(FIRST_DATE.plusDays(earlier).toString()).setConfirm(true);
    for (int index = 0; index < market.indexes().count(); index++) {
      for (int month = 0; month < CurvePlan.MONTHS; month++) {
        post.addPrices(
            CurvePrice.newBuilder()
                .setIndex(market.indexes().name(index))
                .setMonth(CurvePlan.FIRST_MONTH.plusMonths(month).toString())
                .setUnit(Forward.Unit.DAY)
                .setPrice(market.curves().price(curve, index, month)));
      }
    }
    return Request.newBuilder().setPostCurve(post);
  }

  Request.Builder open(Deal deal, long seal, RouteChoice.Builder route) {
    Portfolio.Builder terms =
        Portfolio.newBuilder()
            .setPublisher(Integer.toString(market.roster().publisher()))
            .addIndexes(
                Portfolio.Index.newBuilder()
                    .setName(market.indexes().name(deal.index()))
                    .setUnit(Forward.Unit.DAY)
                    .setMarginPpm(market.curves().marginPpm()))
            .setFirstMonth(CurvePlan.FIRST_MONTH.toString())
            .setMonths(CurvePlan.MONTHS)
            .setFirstCutOff(CurvePlan.CUT_OFF)
            .setDayBlocks(market.curves().day())
            .setCushionPpm(CurvePlan.CUSHION_PPM)
            .setLeastStake(deal.firstStake())
            .setCurveHeight(seal);
    return Request.newBuilder()
        .setOpen(
            OpenContract.newBuilder()
                .setPeer(Integer.toString(deal.second()))
                .setConfirm(true)
                .setLimit(In.MAX_CENTS)
                .setTerms(Terms.newBuilder().setPortfolio(terms))
                .setRoute(route));
  }

  /**
   * @param lots what the first end buys of each month, or if negative sells
   */
  Operation trade(Deal deal, String id, int month, int months, long lots, long price) {
    Portfolio.Trade.Builder trade =
        Portfolio.Trade.newBuilder()
            .setId(id)
            .setBuyer(lots > 0 ? End.FIRST : End.SECOND)
            .setIndex(market.indexes().name(deal.index()))
            .setMonth(CurvePlan.FIRST_MONTH.plusMonths(month).toString())
            .setMonths(months)
            .setLots(Math.abs(lots))
            .setPrice(price);
    return Operation.newBuilder()
        .setPortfolio(Portfolio.Order.newBuilder().setTrade(trade))
        .build();
  }

  /** An ask has the id of its request, which spares the drill a look at the other end's asks. */
  static Request.Builder approve(Call call, String contract) {
    DecideAsk.Builder decision =
        DecideAsk.newBuilder()
            .setContract(contract)
            .setAsk(Requests.idOf(call.party(), call.request().getRequestId()))
            .setApprove(true);
    return Request.newBuilder()
        .setDecide(call.request().hasOpen() ? decision.setLimit(In.MAX_CENTS) : decision);
  }
}
