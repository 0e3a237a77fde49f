package org.keelrow.drill.run;

import java.time.LocalDate;
import java.util.List;
import org.keelrow.api.v1.CloseChannel;
import org.keelrow.api.v1.DeclineLease;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.HandOffLease;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PostFixings;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RerouteContract;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.RouteChoice;
import org.keelrow.api.v1.SettleContract;
import org.keelrow.api.v1.Terms;
import org.keelrow.api.v1.UpdateContract;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Indexes;
import org.keelrow.drill.market.Market;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;

/** The commands that a drill sends. */
public final class Requests {
  private Requests() {}

  /** Whether the drill gave it up, so that the outcome says nothing about its contract. */
  public static boolean wasGivenUp(Result result) {
    return result.getCode() == ErrorCode.UNREACHABLE || result.getCode() == ErrorCode.NO_ERROR;
  }

  /** The name under which a failure is counted. */
  public static String failureOf(Result result) {
    return result.getCode() == ErrorCode.NO_ERROR ? "UNSENT" : result.getCode().name();
  }

  public static boolean isDone(Result result) {
    return result.getOutcome() == Result.Outcome.DONE;
  }

  public static RouteChoice.Builder via(List<Integer> hubs) {
    return RouteChoice.newBuilder().addAllVia(hubs.stream().map(String::valueOf).toList());
  }

  public static Request.Builder open(
      Market market, Deal deal, long cutOff, RouteChoice.Builder route) {
    Forward.Builder forward =
        Forward.newBuilder()
            .setBuyer(deal.buyer() == Side.FIRST ? End.FIRST : End.SECOND)
            .setIndex(market.indexes().name(deal.index()))
            .setPublisher(Integer.toString(market.roster().publisher()))
            .addAllDates(
                market.indexes().pricingDates(cutOff).stream().map(Requests::date).toList())
            .setCutOff(cutOff)
            .setCorrectionBlocks(market.indexes().correction())
            .setLongStop(market.indexes().longStop(cutOff))
            .setLots(deal.lots())
            .setPrice(deal.price())
            .setBuyerCollateral(deal.buyer().pick(deal.firstStake(), deal.secondStake()))
            .setSellerCollateral(deal.buyer().pick(deal.secondStake(), deal.firstStake()));
    return Request.newBuilder()
        .setOpen(
            OpenContract.newBuilder()
                .setPeer(Integer.toString(deal.second()))
                // The first values of many indexes take several blocks.
                .setConfirm(true)
                .setTerms(Terms.newBuilder().setForward(forward))
                .setRoute(route));
  }

  public static Request.Builder mark(Hash contract, long price) {
    return update(contract, Operation.newBuilder().setMark(price).build());
  }

  public static Request.Builder update(Hash contract, Operation operation) {
    return Request.newBuilder()
        .setUpdate(
            UpdateContract.newBuilder().setContract(contract.toString()).setOperation(operation));
  }

  public static Request.Builder settle(Hash contract, long gain) {
    return Request.newBuilder()
        .setSettle(SettleContract.newBuilder().setContract(contract.toString()).setGain(gain));
  }

  public static Request.Builder reroute(Hash contract, List<Integer> hubs) {
    return Request.newBuilder()
        .setReroute(
            RerouteContract.newBuilder().setContract(contract.toString()).setRoute(via(hubs)));
  }

  public static Request.Builder handOff(String leaseOrContract) {
    return Request.newBuilder().setHandOff(HandOffLease.newBuilder().setId(leaseOrContract));
  }

  public static Request.Builder declineRenewal(String lease) {
    return Request.newBuilder().setDeclineRenewal(DeclineLease.newBuilder().setLease(lease));
  }

  public static Request.Builder closeChannel(int channel, String reason) {
    return Request.newBuilder()
        .setCloseChannel(CloseChannel.newBuilder().setChannel(channel).setReason(reason));
  }

  /** Every index's value for one date. */
  public static Request.Builder postFixings(Indexes indexes, int date) {
    // The made-up dates overtake the calendar in a long run.
    PostFixings.Builder values = PostFixings.newBuilder().setConfirm(true);
    for (int index = 0; index < indexes.count(); index++) {
      values.addValues(
          IndexValue.newBuilder()
              .setIndex(indexes.name(index))
              .setDate(date(date))
              .setUnit(Forward.Unit.DAY)
              .setValue(indexes.fixing(index, date)));
    }
    return Request.newBuilder().setPostFixings(values);
  }

  private static String date(int daysSince1970) {
    return LocalDate.ofEpochDay(daysSince1970).toString();
  }
}
