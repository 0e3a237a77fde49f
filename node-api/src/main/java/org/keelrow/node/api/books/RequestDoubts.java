package org.keelrow.node.api.books;

import java.util.function.Function;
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
import org.keelrow.node.api.common.PortfolioMapping;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.node.api.common.Tries;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.MarkTrace;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.PortfolioDoubts;
import org.keelrow.rules.PortfolioOrder;
import org.keelrow.rules.PortfolioRules;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.StripRules;
import org.keelrow.rules.StripTerms;

/** Weighs a party's requests before they are sent, so that no client has a rule of its own. */
public record RequestDoubts(Host host, Names names, Tries<?> tries, int account) {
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
    if (read.rules() instanceof PortfolioRules) {
      return new PortfolioDoubts(PortfolioTerms.of(read.params()), fixings())
          .ofOpen(PortfolioMapping.usualDay(blockMs()));
    }
    return StripRules.isStripOrForward(read.rules().name())
        ? new ForwardDoubts(StripTerms.of(read.params()), fixings()).ofOpen()
        : "";
  }

  private String of(UpdateContract update) {
    return on(
        update.getContract(),
        view -> {
          Blob asked = TermsMapping.read(update.getOperation(), view::terms);
          return weigh(
              view,
              forward -> forward.ofUpdate(view, asked),
              portfolio -> portfolio.doubts().ofOrder(PortfolioOrder.of(asked)));
        });
  }

  private String of(SettleContract settle) {
    long gain = settle.getGain();
    return on(
        settle.getContract(),
        view ->
            weigh(
                view,
                forward -> forward.ofSettlement(view, gain),
                portfolio -> portfolio.doubtOfSettlement(gain)));
  }

  private String of(DecideAsk approval) {
    return on(
        approval.getContract(),
        view ->
            view.asks().stream()
                .filter(ask -> ask.step().id() == approval.getAsk())
                .filter(ask -> ViewMapping.needsDecision(ask, view))
                .map(ask -> new AskMapping(names, fixings(), blockMs()).doubtOf(ask.step(), view))
                .findAny()
                .orElse(""));
  }

  private String on(String contract, Function<ContractView, String> weigh) {
    ContractView view = Listings.named(host.views(account), contract);
    return view == null || view.version().settled() || view.phase() == ContractView.Phase.ENDED
        ? ""
        : weigh.apply(view);
  }

  private String weigh(
      ContractView view,
      Function<ForwardDoubts, String> asForward,
      Function<PortfolioReport, String> asPortfolio) {
    if (PortfolioMapping.termsOf(view.terms()) instanceof PortfolioTerms portfolio) {
      return asPortfolio.apply(new PortfolioReport(view, portfolio, fixings()));
    }
    StripTerms terms = TermsMapping.forwardOf(view.terms());
    return terms == null ? "" : asForward.apply(new ForwardDoubts(terms, fixings()));
  }

  private Fixings fixings() {
    return host.directory().datedFixings(blockMs());
  }

  private int blockMs() {
    return host.network().params().blockMs();
  }
}
