package org.keelrow.node.api.commands;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.TextFormat;
import java.time.Clock;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AcceptRate;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.CountersignProposal;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PostFixings;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RouteChoice;
import org.keelrow.api.v1.SettleContract;
import org.keelrow.api.v1.SponsorParty;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.IssuerMapping;
import org.keelrow.node.api.common.MarkAges;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.PolicyMapping;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.rules.ForwardTerms;

/** Turns a request into a party's command, and refuses whatever is out of range. */
final class CommandMapping {
  /** Where each date begins first. */
  private static final ZoneOffset EARLIEST_ZONE = ZoneOffset.ofHours(14);

  private CommandMapping() {}

  /** {@link TradingLimits} narrows what a trading token may do. */
  static Role roleFor(Request request) {
    Operation operation = request.getUpdate().getOperation();
    return switch (request.getCommandCase()) {
      case UPDATE ->
          operation.hasPay() || operation.hasRaw() || operation.hasPortfolio()
              ? Role.ADMIN
              : Role.TRADING;
      case OPEN, SETTLE, REROUTE, DECIDE, WITHDRAW_ASK, ACCEPT_RATE -> Role.TRADING;
      // The party refuses a trading token these, once it has seen that they are no repeats.
      case FREEZE, HAND_OFF -> Role.TRADING;
      case DECLINE_RENEWAL, OPEN_CHANNEL, DEPOSIT, WITHDRAW, CLOSE_CHANNEL -> Role.ADMIN;
      case TRANSFER, SPONSOR, PUBLISH, SET_POLICY, POST_FIXINGS, CHECK_FIXINGS -> Role.ADMIN;
      case POST_CURVE, REDEEM, SIGN_ORDER, SET_LIMIT -> Role.ADMIN;
      case COUNTERSIGN -> request.getCountersign().getApprove() ? Role.ADMIN : Role.TRADING;
      case COMMAND_NOT_SET -> throw ApiError.invalid("the request has no command");
    };
  }

  /** Refuses what is out of range among the fields in which a repeat may differ, but its wait. */
  static void checkWhatMayDiffer(Request request) {
    Inputs.cents("seen_version", request.getSeenVersion());
    Inputs.cents("ask_lifetime_ms", request.getAskLifetimeMs());
    if (request.hasDecide()) {
      Inputs.text("reason", request.getDecide().getReason(), Command.Decide.MAX_REASON);
    } else if (request.hasCloseChannel()) {
      Inputs.text("reason", request.getCloseChannel().getReason(), Command.CloseChannel.MAX_REASON);
    }
  }

  /** For a change of policy or listing, gives the command that fetches what is to be changed. */
  static Command read(
      Request request,
      int account,
      Names names,
      Params params,
      Function<Hash, @Nullable ContractTerms> contracts) {
    return switch (request.getCommandCase()) {
      case OPEN -> open(request.getOpen(), scope(request), account, names, params);
      case UPDATE ->
          new Command.Update(
              contract(request.getUpdate().getContract()),
              TermsMapping.read(
                  request.getUpdate().getOperation(),
                  () -> contracts.apply(contract(request.getUpdate().getContract()))),
              request.getAgeMs(),
              MarkAges.sourceOf(request),
              scope(request),
              urgencyOf(request.getUpdate().getOperation()));
      case SETTLE -> settle(request.getSettle(), scope(request));
      case REROUTE ->
          new Command.Reroute(
              contract(request.getReroute().getContract()),
              route(request.getReroute().getRoute(), account, names),
              scope(request));
      case ACCEPT_RATE -> acceptRate(request.getAcceptRate());
      case DECIDE ->
          new Command.Decide(
              contract(request.getDecide().getContract()),
              request.getDecide().getAsk(),
              request.getDecide().getApprove(),
              Inputs.text("reason", request.getDecide().getReason(), Command.Decide.MAX_REASON),
              Long.MAX_VALUE,
              Inputs.cents("limit", request.getDecide().getLimit()));
      case SET_LIMIT ->
          new Command.SetLimit(
              contract(request.getSetLimit().getContract()),
              Inputs.payment("limit", request.getSetLimit().getLimit()));
      case WITHDRAW_ASK ->
          new Command.WithdrawAsk(
              contract(request.getWithdrawAsk().getContract()), request.getWithdrawAsk().getAsk());
      case FREEZE -> new Command.Freeze(contract(request.getFreeze().getContract()));
      case HAND_OFF -> new Command.HandOff(Inputs.hash("id", request.getHandOff().getId()));
      case DECLINE_RENEWAL ->
          new Command.DeclineRenewal(Inputs.hash("lease", request.getDeclineRenewal().getLease()));
      case OPEN_CHANNEL ->
          new Command.OpenChannel(
              other("peer", request.getOpenChannel().getPeer(), account, names),
              Inputs.given(
                  "deposit",
                  request.getOpenChannel().hasDeposit(),
                  request.getOpenChannel().getDeposit()));
      case DEPOSIT ->
          new Command.Deposit(
              Inputs.index("channel", request.getDeposit().getChannel()),
              Inputs.payment("amount", request.getDeposit().getAmount()));
      case WITHDRAW ->
          new Command.Withdraw(
              Inputs.index("channel", request.getWithdraw().getChannel()),
              Inputs.payment("amount", request.getWithdraw().getAmount()));
      case CLOSE_CHANNEL ->
          new Command.CloseChannel(
              Inputs.index("channel", request.getCloseChannel().getChannel()),
              Inputs.text(
                  "reason",
                  request.getCloseChannel().getReason(),
                  Command.CloseChannel.MAX_REASON));
      case TRANSFER ->
          new Command.Transfer(
              other("to", request.getTransfer().getTo(), account, names),
              Inputs.payment("amount", request.getTransfer().getAmount()),
              Inputs.text("reference", request.getTransfer().getReference(), Payment.MAX_TEXT));
      case REDEEM -> IssuerMapping.read(request.getRedeem(), names);
      case SIGN_ORDER -> IssuerMapping.read(request.getSignOrder(), names);
      case SPONSOR -> sponsor(request.getSponsor());
      case POST_FIXINGS -> fixings(request.getPostFixings(), Command.PostFixings.MAX_VALUES);
      case POST_CURVE -> CurveMapping.read(request.getPostCurve(), Clock.systemUTC());
      case CHECK_FIXINGS ->
          new Command.CheckFixings(
              fixings(request.getCheckFixings().getPost(), Command.CheckFixings.MAX_VALUES),
              Inputs.cents("cost_before", request.getCheckFixings().getCostBefore()));
      case COUNTERSIGN -> countersign(request.getCountersign());
      case SET_POLICY, PUBLISH -> new Command.Summarise(false);
      case COMMAND_NOT_SET -> throw ApiError.invalid("the request has no command");
    };
  }

  /** Only the API's form of an operation tells what it is for. */
  private static Urgency urgencyOf(Operation operation) {
    if (operation.hasMark()) {
      return Urgency.MARK;
    }
    return operation.hasCollateral()
            || (operation.hasPortfolio() && !operation.getPortfolio().hasTrade())
        ? Urgency.PROTECTIVE
        : Urgency.ORDINARY;
  }

  /** A request's command alone, as the same bytes in each repeat. */
  static Blob asked(Request request) {
    var field = Request.getDescriptor().findFieldByNumber(request.getCommandCase().getNumber());
    Request command = Request.newBuilder().setField(field, request.getField(field)).build();
    // Unlike the binary form, the text has a map's entries in order.
    return new Blob(TextFormat.printer().printToString(command).getBytes(UTF_8));
  }

  static Route route(RouteChoice route, int account, Names names) {
    Inputs.range("the number of hubs in via", route.getViaCount(), 0, LeaseTerms.MAX_HUBS);
    List<Integer> via = names.accounts("via", route.getViaList());
    Inputs.require(
        !via.contains(account) && Set.copyOf(via).size() == via.size(),
        "via: a path visits each party once");
    return new Route(
        via,
        Inputs.cents("deadline", route.getDeadline()),
        Inputs.cents("renew_at", route.getRenewAt()),
        route.getStay());
  }

  static Command.Open open(
      OpenContract open, Ask.Scope scope, int account, Names names, Params params) {
    int peer = other("peer", open.getPeer(), account, names);
    TermsMapping.Checked terms = TermsMapping.read(open.getTerms(), names, params);
    Route route = route(open.getRoute(), account, names);
    Inputs.require(!route.via().contains(peer), "via: list only the hubs, not the peer");
    String reference = Inputs.text("reference", open.getReference(), Command.Open.MAX_REFERENCE);
    return new Command.Open(
        peer,
        terms.rules().name(),
        terms.params(),
        reference,
        route,
        scope,
        open.getConfirm(),
        Inputs.cents("limit", open.getLimit()));
  }

  private static Ask.Scope scope(Request request) {
    long seen = Inputs.cents("seen_version", request.getSeenVersion());
    return new Ask.Scope(
        seen == 0 && couldUndo(request) ? Ask.Scope.AS_OPENED : seen,
        Inputs.cents("ask_lifetime_ms", request.getAskLifetimeMs()),
        namedRate(request));
  }

  private static @Nullable Long namedRate(Request request) {
    if (request.getReroute().hasAcceptRatePpm()) {
      return rate("accept_rate_ppm", request.getReroute().getAcceptRatePpm());
    }
    return request.getOpen().hasAcceptRatePpm()
        ? rate("accept_rate_ppm", request.getOpen().getAcceptRatePpm())
        : null;
  }

  /** Whether it sets amounts that its maker must have worked out from some state. */
  private static boolean couldUndo(Request request) {
    Operation operation = request.getUpdate().getOperation();
    return request.getSettle().hasGain() || operation.hasCollateral() || operation.hasRaw();
  }

  private static Long rate(String field, long ratePpm) {
    return Inputs.range(field, ratePpm, 0, LeaseTerms.MAX_HUBS * Interest.MAX_RATE_PPM);
  }

  private static Command acceptRate(AcceptRate accept) {
    long ratePpm = Inputs.given("rate_ppm", accept.hasRatePpm(), accept.getRatePpm());
    return new Command.AcceptRate(contract(accept.getContract()), rate("rate_ppm", ratePpm));
  }

  private static Command settle(SettleContract settle, Ask.Scope scope) {
    Inputs.range("gain", settle.getGain(), -LeaseTerms.MAX_TOTAL, LeaseTerms.MAX_TOTAL);
    return new Command.Settle(
        contract(settle.getContract()), settle.hasGain() ? settle.getGain() : null, scope);
  }

  private static Command countersign(CountersignProposal decision) {
    Inputs.require(
        decision.getProposal().matches("[0-9a-f]{24}"), "proposal must be all 24 digits of an id");
    return new Command.Countersign(decision.getProposal(), decision.getApprove(), false);
  }

  private static Command sponsor(SponsorParty sponsor) {
    return new Command.Sponsor(
        new Item.Register(
            new Blob(Inputs.hash("key", sponsor.getListing().getKey()).encode()),
            PolicyMapping.read(sponsor.getListing()),
            new Signature(sponsor.getConsent().toByteArray()),
            Inputs.given("funds", sponsor.hasFunds(), sponsor.getFunds())));
  }

  private static Command.PostFixings fixings(PostFixings post, int most) {
    Inputs.range("the number of values", post.getValuesCount(), 1, most);
    List<Command.PostFixings.Value> values = new ArrayList<>();
    Set<Map.Entry<String, Integer>> seen = new HashSet<>();
    for (IndexValue value : post.getValuesList()) {
      String index = Inputs.text("index", value.getIndex(), ForwardTerms.MAX_INDEX_BYTES);
      int date = Inputs.date("date", value.getDate());
      String key = IndexNames.key(index);
      Inputs.require(!key.isEmpty(), "index is required");
      Inputs.require(
          seen.add(Map.entry(key, date)), index + " has two values for " + value.getDate());
      long cents = Inputs.given("value", value.hasValue() || value.getHoliday(), value.getValue());
      Inputs.require(!value.getHoliday() || cents == 0, "a holiday has no value");
      Inputs.require(value.getUnit() != Forward.Unit.HALF_DAY, "post a value for the whole DAY");
      String unit =
          value.hasUnit() && !value.getHoliday() ? TermsMapping.unit(value.getUnit()).word() : "";
      values.add(new Command.PostFixings.Value(index, date, cents, unit, value.getHoliday()));
    }
    return new Command.PostFixings(values, post.getConfirm(), today());
  }

  private static int today() {
    return (int) LocalDate.now(EARLIEST_ZONE).toEpochDay();
  }

  private static int other(String field, String party, int account, Names names) {
    int other = names.account(field, party);
    if (other == account) {
      throw ApiError.invalid(field + " must be another party");
    }
    return other;
  }

  private static Hash contract(String hex) {
    return Inputs.hash("contract", hex);
  }
}
