package org.keelrow.node.api.books;

import java.time.YearMonth;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelPage;
import org.keelrow.api.v1.ChannelQuery;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.node.Host;
import org.keelrow.node.api.blotter.SaleNotices;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.ContractNames;
import org.keelrow.node.api.common.IdPrefix;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Page;
import org.keelrow.node.api.common.PortfolioMapping;
import org.keelrow.node.api.common.Search;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.StripTerms;

/** A party's channels, leases and contracts, one at a time or in pages. */
public record Listings(Host host, Names names, ViewMapping mapping) {
  /** Fewer would match ids by chance when a reference or an index is meant. */
  private static final int LEAST_DIGITS = 4;

  private static final Set<LeaseView.Stage> ARMED =
      Set.of(LeaseView.Stage.ACTIVE, LeaseView.Stage.LEAVING);

  public Channel channel(int account, ObjectQuery query) {
    ChannelView view = host.views(account).channel(Inputs.number("id", query.getId()));
    return mapping.show(found(view, "channel", query), query.getWithDocuments());
  }

  public Lease lease(int account, ObjectQuery query) {
    Views views = host.views(account);
    LeaseView view = views.lease(Inputs.hash("id", query.getId()));
    return show(
        views, found(view, "lease", query), host.health().height(), query.getWithDocuments());
  }

  public Contract contract(int account, ObjectQuery query) {
    ContractView view = named(host.views(account), query.getId());
    return mapping.show(found(view, "contract", query), query.getWithDocuments());
  }

  static @Nullable ContractView named(Views views, String idOrReference) {
    return ContractNames.isId(idOrReference)
        ? views.contract(Inputs.hash("id", idOrReference))
        : ContractNames.find(views, idOrReference, false);
  }

  public ChannelPage channels(int account, ChannelQuery query) {
    Integer peer = names.optional("peer", query.getPeer());
    Predicate<Enum<?>> stages = among(query.getStagesList());
    Page page = new Page(query.getPageSize());
    ChannelPage.Builder found = ChannelPage.newBuilder();
    host.views(account)
        .channels(
            Page.numberAt(query.getPageToken()),
            page.visitor(
                view -> view.status().id(),
                view ->
                    (peer == null || peer == view.peer())
                        && stages.test(ViewMapping.stageOf(view.status())),
                view -> found.addChannels(mapping.show(view, query.getWithDocuments()))));
    return found.setNextPageToken(page.nextToken()).build();
  }

  public LeasePage leases(int account, LeaseQuery query) {
    Views views = host.views(account);
    IdPrefix ids = IdPrefix.of("id_prefix", query.getIdPrefix());
    Search.Found<LeaseView> found =
        new Search<>(
                (from, visitor) ->
                    views.leases(
                        ids.skip(from), view -> ids.has(view.address()) && visitor.test(view)),
                LeaseView::address)
            .page(query.getPageToken(), query.getPageSize(), filter(query));
    LeasePage.Builder page = LeasePage.newBuilder();
    long height = host.health().height();
    Function<LeaseView, Lease> show = view -> show(views, view, height, query.getWithDocuments());
    return page.setNextPageToken(Page.fill(found, LeaseView::address, show, page::addLeases))
        .build();
  }

  public ContractPage contracts(int account, ContractQuery query) {
    Views views = host.views(account);
    String reference = query.getReference();
    Search.Found<ContractView> found =
        new Search<ContractView>(
                reference.isEmpty()
                    ? views::contracts
                    : (from, visitor) -> views.contractsUnder(reference, from, visitor),
                ContractView::address)
            .page(
                query.getPageToken(),
                query.getPageSize(),
                filter(query).and(forwardFilter(query)).and(search(query.getSearch())));
    ContractPage.Builder page = ContractPage.newBuilder();
    Function<ContractView, Contract> show = view -> mapping.show(view, query.getWithDocuments());
    return page.setNextPageToken(Page.fill(found, ContractView::address, show, page::addContracts))
        .build();
  }

  private Lease show(Views views, LeaseView view, long height, boolean withDocuments) {
    return mapping.show(
        view, Release.of(view, views, host.network().params()), height, withDocuments);
  }

  private Predicate<LeaseView> filter(LeaseQuery query) {
    Integer through = names.optional("through", query.getThrough());
    Predicate<Enum<?>> stages = among(query.getStagesList());
    long before = Inputs.cents("deadline_before", query.getDeadlineBefore());
    IdPrefix contracts = IdPrefix.of("contract_prefix", query.getContractPrefix());
    return view -> {
      LeaseVersion.Active term = ViewMapping.termOf(view);
      return stages.test(view.stage())
          && contracts.has(view.terms().contract())
          && (through == null || view.terms().parties().contains(through))
          && (!query.hasChannel() || view.terms().channels().contains(query.getChannel()))
          && (before == 0
              || (ARMED.contains(view.stage()) && term != null && term.deadline() < before));
    };
  }

  private Predicate<ContractView> filter(ContractQuery query) {
    Integer peer = names.optional("peer", query.getPeer());
    Predicate<Enum<?>> phases = among(query.getPhasesList());
    return view ->
        phases.test(view.phase())
            // A notice is a message between blotters, so it is listed only for one who asks.
            && (!query.getReference().isEmpty()
                || !query.getSearch().isEmpty()
                || (view.phase() == ContractView.Phase.FAILED && query.getPhasesCount() > 0)
                || !SaleNotices.isNotice(view))
            && (peer == null || peer == view.terms().account(view.side().other()))
            && (!query.getNeedsRateConsent() || view.needsRateConsent())
            && (!query.getHasMarginCall() || hasMarginCall(view))
            && (!query.getNeedsDecision()
                || view.asks().stream().anyMatch(ask -> ViewMapping.needsDecision(ask, view)));
  }

  /** Only a portfolio has a limit, so no other contract is valued. */
  private boolean hasMarginCall(ContractView view) {
    if (view.limit() == 0) {
      return false;
    }
    var margin = mapping.show(view, false).getMargin();
    return margin.hasCall() && !margin.getClosedOut();
  }

  private Predicate<ContractView> search(String text) {
    if (text.isEmpty()) {
      return _ -> true;
    }
    String wanted = Labels.key(text).toLowerCase(Locale.ROOT);
    Predicate<String> holds = field -> Labels.key(field).toLowerCase(Locale.ROOT).contains(wanted);
    Predicate<Hash> starts =
        IdPrefix.fits(text) && text.length() >= LEAST_DIGITS
            ? IdPrefix.of("search", text)::has
            : _ -> false;
    return view -> {
      StripTerms forward = TermsMapping.forwardOf(view.terms());
      return starts.test(view.address())
          || holds.test(view.reference())
          || holds.test(names.nameOf(view.terms().account(view.side().other())))
          || (forward != null && holds.test(forward.first().index()))
          || (PortfolioMapping.termsOf(view.terms()) instanceof PortfolioTerms terms
              && terms.indexes().stream().anyMatch(index -> holds.test(index.name())));
    };
  }

  private static Predicate<ContractView> forwardFilter(ContractQuery query) {
    String index = query.getIndex();
    YearMonth month = query.getMonth().isEmpty() ? null : Inputs.month(query.getMonth());
    if (index.isEmpty() && month == null) {
      return _ -> true;
    }
    return view -> {
      if (PortfolioMapping.termsOf(view.terms()) instanceof PortfolioTerms terms) {
        return view.isOpened()
            && PortfolioState.of(view.version().state()).lots().bySlot().keySet().stream()
                .anyMatch(
                    slot ->
                        (index.isEmpty()
                                || IndexNames.match(
                                    index, terms.indexes().get(slot.index()).name()))
                            && (month == null
                                || month.equals(terms.firstMonth().plusMonths(slot.month()))));
      }
      StripTerms forward = TermsMapping.forwardOf(view.terms());
      return forward != null
          && (index.isEmpty() || IndexNames.match(index, forward.first().index()))
          && (month == null || TermsMapping.periodOf(forward).all().contains(month));
    };
  }

  /** The schema's enums have the protocol's names. An empty list means any. */
  private static Predicate<Enum<?>> among(List<? extends Enum<?>> wanted) {
    Set<String> names = wanted.stream().map(Enum::name).collect(Collectors.toSet());
    Inputs.require(!names.contains("UNRECOGNIZED"), "the filter has an unknown stage or phase");
    return value -> names.isEmpty() || names.contains(value.name());
  }

  private static <T> T found(@Nullable T view, String kind, ObjectQuery query) {
    if (view == null) {
      throw new ApiError(ErrorCode.NOT_FOUND, "this party has no " + kind + " " + query.getId());
    }
    return view;
  }
}
