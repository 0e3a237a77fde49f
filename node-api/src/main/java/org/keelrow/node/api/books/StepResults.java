package org.keelrow.node.api.books;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.api.v1.AskQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Result;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;

/** Says where a step came to less than its words suggest, and how the other end's asks ended. */
public final class StepResults {
  private StepResults() {}

  public static Result ofAsk(Views views, AskQuery query) {
    Hash address = Inputs.hash("contract", query.getContract());
    Result.Builder result = Result.newBuilder().setId(address.toString());
    switch (views.askOutcome(address, query.getAsk())) {
      case Reply.Done done -> {
        result.setOutcome(Result.Outcome.DONE).setNumber(done.number());
        if (done.version() instanceof ContractVersion version
            && views.contract(address) instanceof ContractView view) {
          result.setState(TermsMapping.show(view.terms().rules(), version));
          addRemarks(result, view.terms(), view.side(), done);
        }
      }
      case Reply.Failed failed ->
          result
              .setOutcome(Result.Outcome.FAILED)
              .setCode(ApiError.codeOf(failed.code()))
              .setDetail(failed.detail());
      case Reply.Pending pending ->
          result.setOutcome(Result.Outcome.PENDING).setDetail(pending.waitingFor());
      case null, default ->
          throw new ApiError(
              ErrorCode.NOT_FOUND, "this party knows of no such ask, or no longer how it ended");
    }
    return result.build();
  }

  public static void addRemarks(
      Result.Builder result, ContractTerms terms, Side side, Reply.Done done) {
    if (!(done.applied() instanceof Reply.Applied applied
        && done.version() instanceof ContractVersion version
        && TermsMapping.rulesIfKnown(terms) instanceof ContractRules rules)) {
      return;
    }
    long needed = rules.stakes(terms.params(), version.state()).of(side);
    result.setStillLocked(Math.max(0, applied.stakes().of(side) - needed));
    if (TermsMapping.forwardOf(terms) instanceof StripTerms strip) {
      long buyers =
          StripState.of(applied.before()).cutFrom(strip, StripOperation.of(applied.operation()));
      result.setCutByCap(side == strip.first().buyer() ? buyers : -buyers);
    }
    result.setDetail(String.join(" ", remarks(result.getStillLocked(), result.getCutByCap())));
  }

  static List<String> remarks(long stillLocked, long cutByCap) {
    List<String> remarks = new ArrayList<>();
    if (cutByCap != 0) {
      remarks.add(
          "The cap cuts your %s by %s, since %s collateral behind those lots is used up."
              .formatted(
                  cutByCap > 0 ? "gain" : "loss",
                  Amounts.dollars(Math.abs(cutByCap)),
                  cutByCap > 0 ? "their" : "your"));
    }
    if (stillLocked > 0) {
      remarks.add(
          Amounts.dollars(stillLocked)
              + " of your collateral stays locked until the contract has moved to a smaller lease."
              + " That usually follows at once. If no hubs lend at the accepted price, the end that"
              + " pays them must re-route it at a higher one.");
    }
    return remarks;
  }
}
