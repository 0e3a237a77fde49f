package org.keelrow.node.api.books;

import java.util.function.BiFunction;
import org.keelrow.api.RequestIds;
import org.keelrow.api.v1.DecideAsk;
import org.keelrow.api.v1.DoubtQuery;
import org.keelrow.api.v1.Doubts;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.SettleContract;
import org.keelrow.api.v1.Terms;
import org.keelrow.api.v1.UpdateContract;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.ForwardDoubts;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.MarkAges;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.node.api.common.Tries;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.MarkTrace;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.StripRules;
import org.keelrow.rules.StripTerms;

/** Weighs a party's requests before they are sent, so that no client has a rule of its own. */
public record RequestDoubts(Host host, Names names, Tries tries, int account) {
  private static final int MOST = 1000;

  public Doubts of(DoubtQuery query) {
    Inputs.range("the number of requests", query.getRequestsCount(), 0, MOST);
    return Doubts.newBuilder()
        .addAllDoubts(query.getRequestsList().stream().map(this::of).toList())
        .build();
  }

  private String of(Request request) {
    try {
      if (isRepeat(request)) {
        return "";
      }
      return switch (request.getCommandCase()) {
        case OPEN -> of(request.getOpen().getTerms());
        case UPDATE -> of(request.getUpdate());
        case SETTLE -> of(request.getSettle());
        case DECIDE -> request.getDecide().getApprove() ? of(request.getDecide()) : "";
        default -> "";
      };
    } catch (ApiError | Refused | Malformed refused) {
      ErrorCode code = ApiError.of(refused).code();
      if (code != ErrorCode.INVALID && code != ErrorCode.NOT_FOUND) {
        throw refused;
      }
      // Sending it says what is wrong with it or, for a repeat, how it has ended.
      return "";
    }
  }

  /**
   * A request under an id that the party has starts nothing, so today's market is beside the point.
   */
  private boolean isRepeat(Request request) {
    String id = Inputs.text("request_id", request.getRequestId(), RequestIds.MAX_BYTES);
    if (id.isEmpty()) {
      return false;
    }
    if (tries.isUnderWay(account, id)) {
      return true;
    }
    Views views = host.views(account);
    if (!MarkAges.mayBeMark(request)) {
      return views.knows(id);
    }
    ContractView view = Listings.named(views, request.getUpdate().getContract());
    return views.knows(id)
        || (view != null && views.traceOf(id, view.address()) == MarkTrace.FOUND);
  }

  private String of(Terms terms) {
    TermsMapping.Checked read = TermsMapping.read(terms, names, host.network().params());
    return StripRules.isStripOrForward(read.rules().name())
        ? doubts(StripTerms.of(read.params())).ofOpen()
        : "";
  }

  private String of(UpdateContract update) {
    return on(
        update.getContract(),
        (doubts, view) -> doubts.ofUpdate(view, TermsMapping.read(update.getOperation())));
  }

  private String of(SettleContract settle) {
    return on(settle.getContract(), (doubts, view) -> doubts.ofSettlement(view, settle.getGain()));
  }

  private String of(DecideAsk approval) {
    return on(
        approval.getContract(),
        (doubts, view) ->
            view.asks().stream()
                .filter(ask -> ask.step().id() == approval.getAsk())
                .filter(ask -> ViewMapping.needsDecision(ask, view))
                .map(ask -> doubts.ofAsk(view, ask.step()))
                .findAny()
                .orElse(""));
  }

  private String on(String contract, BiFunction<ForwardDoubts, ContractView, String> weigh) {
    ContractView view = Listings.named(host.views(account), contract);
    if (view == null || view.version().settled() || view.phase() == ContractView.Phase.ENDED) {
      return "";
    }
    StripTerms terms = TermsMapping.forwardOf(view.terms());
    return terms == null ? "" : weigh.apply(doubts(terms), view);
  }

  private ForwardDoubts doubts(StripTerms terms) {
    return new ForwardDoubts(
        terms, host.directory().datedFixings(host.network().params().blockMs()));
  }
}
