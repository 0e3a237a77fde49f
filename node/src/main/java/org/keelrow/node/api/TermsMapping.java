package org.keelrow.node.api;

import com.google.protobuf.ByteString;
import java.time.LocalDate;
import java.time.YearMonth;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.RunningBalance;
import org.keelrow.api.v1.Split;
import org.keelrow.api.v1.Terms;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceState;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardRules;
import org.keelrow.rules.ForwardState;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.Waits;

/** Terms, operations and states, between the schema's typed forms and the rules' encodings. */
final class TermsMapping {
  private TermsMapping() {}

  /** Terms that the named rules accept. */
  record Checked(ContractRules rules, Blob params) {
    Amounts stakes() {
      return rules.stakes(params, rules.start(params));
    }
  }

  static Checked read(Terms terms, Names names, Params params) {
    Checked checked =
        switch (terms.getKindCase()) {
          case FORWARD ->
              new Checked(
                  StandardRules.FORWARD_2, forward(terms.getForward(), names, params).toBlob());
          case BALANCE -> new Checked(StandardRules.BALANCE, balance(terms.getBalance()).toBlob());
          case RAW ->
              new Checked(
                  StandardRules.BOOK.named(Inputs.text("rules", terms.getRaw().getRules(), 32)),
                  Inputs.blob("params", terms.getRaw().getParams(), ContractTerms.MAX_PARAMS));
          case KIND_NOT_SET -> throw ApiError.invalid("terms need forward, balance or raw");
        };
    checked.rules().start(checked.params());
    return checked;
  }

  static Blob read(Operation operation) {
    return switch (operation.getKindCase()) {
      case MARK -> new ForwardOperation.Mark(operation.getMark()).toBlob();
      case UNWIND ->
          new ForwardOperation.Unwind(
                  Inputs.range("lots", operation.getUnwind().getLots(), 1, ForwardTerms.MAX_LOTS),
                  operation.getUnwind().getPrice())
              .toBlob();
      case COLLATERAL ->
          new ForwardOperation.Collateral(
                  Inputs.cents("buyer", operation.getCollateral().getBuyer()),
                  Inputs.cents("seller", operation.getCollateral().getSeller()))
              .toBlob();
      case PAY -> new BalancePayment(Inputs.positive("pay", operation.getPay())).toBlob();
      case RAW -> Inputs.blob("raw", operation.getRaw(), Step.MAX_OPERATION);
      case KIND_NOT_SET -> throw ApiError.invalid("an update needs an operation");
    };
  }

  /** The rules that a typed operation belongs to; empty for a raw one. */
  static String rulesOf(Operation operation) {
    return switch (operation.getKindCase()) {
      case MARK, UNWIND, COLLATERAL -> ForwardRules.NAME_2;
      case PAY -> BalanceRules.NAME;
      case RAW, KIND_NOT_SET -> "";
    };
  }

  static Terms show(ContractTerms terms, Names names) {
    Terms.Builder shown = Terms.newBuilder();
    switch (terms.rules()) {
      case ForwardRules.NAME, ForwardRules.NAME_2 ->
          shown.setForward(show(ForwardTerms.of(terms.params()), names));
      case BalanceRules.NAME -> {
        BalanceTerms balance = BalanceTerms.of(terms.params());
        shown
            .getBalanceBuilder()
            .setStakes(split(balance.stakes()))
            .setMaturity(balance.maturity());
      }
      default -> shown.getRawBuilder().setRules(terms.rules()).setParams(bytes(terms.params()));
    }
    return shown.build();
  }

  /** Leaves the lease out, since a mark's result has no use for it. */
  static ContractState.Builder show(String rules, ContractVersion version) {
    ContractState.Builder shown =
        ContractState.newBuilder()
            .setVersion(version.number())
            .setSettled(version.settled())
            .setGain(version.gain());
    if (version.state().size() == 0) {
      return shown;
    }
    return switch (rules) {
      case ForwardRules.NAME, ForwardRules.NAME_2 ->
          shown.setForward(show(ForwardState.of(version.state())));
      case BalanceRules.NAME -> shown.setBalance(BalanceState.of(version.state()).gain());
      default -> shown.setRaw(bytes(version.state()));
    };
  }

  /** An operation that the other end sent may be anything, so it falls back to its bytes. */
  static Operation show(String rules, Blob operation) {
    Operation.Builder shown = Operation.newBuilder().setRaw(bytes(operation));
    try {
      if (rules.equals(BalanceRules.NAME)) {
        shown.setPay(BalancePayment.of(operation).cents());
      } else if (ForwardRules.isForward(rules)) {
        switch (ForwardOperation.of(operation)) {
          case ForwardOperation.Mark(long price) -> shown.setMark(price);
          case ForwardOperation.Unwind(long lots, long price) ->
              shown.getUnwindBuilder().setLots(lots).setPrice(price);
          case ForwardOperation.Collateral(long buyer, long seller) ->
              shown.getCollateralBuilder().setBuyer(buyer).setSeller(seller);
        }
      }
      return shown.build();
    } catch (Malformed | Refused _) {
      return shown.build();
    }
  }

  /** A contract's state, which until it opens is the one that it would open in. */
  static Blob stateOf(ContractView view) {
    return view.isOpened()
        ? view.version().state()
        : StandardRules.BOOK.named(view.terms().rules()).start(view.terms().params());
  }

  static @Nullable ForwardTerms forwardOf(ContractTerms terms) {
    return ForwardRules.isForward(terms.rules()) ? ForwardTerms.of(terms.params()) : null;
  }

  /** The month of a forward's first pricing date. */
  static YearMonth monthOf(ForwardTerms terms) {
    return YearMonth.from(LocalDate.ofEpochDay(terms.dates().first()));
  }

  static Split split(Amounts amounts) {
    return Split.newBuilder().setFirst(amounts.first()).setSecond(amounts.second()).build();
  }

  static End end(Side side) {
    return side == Side.FIRST ? End.FIRST : End.SECOND;
  }

  static String hex(Hash hash) {
    return hash.isZero() ? "" : hash.toString();
  }

  private static ForwardTerms forward(Forward forward, Names names, Params params) {
    Inputs.require(
        forward.getBuyer() == End.FIRST || forward.getBuyer() == End.SECOND,
        "buyer must be FIRST or SECOND");
    LotUnit unit = unit(forward.getUnit());
    Inputs.range("the number of dates", forward.getDatesCount(), 0, PricingDates.MAX_SPAN);
    PricingDates dates =
        forward.getDatesCount() == 0
            ? PricingDates.weekdaysOf(Inputs.month(forward.getMonth()))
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
        forward.getPrice(),
        forward.getStep() == 0 ? 1 : forward.getStep(),
        Inputs.cents("buyer_collateral", forward.getBuyerCollateral()),
        Inputs.cents("seller_collateral", forward.getSellerCollateral()),
        new Waits(
            forward.getCorrectionBlocks() == 0 ? usual.correction() : forward.getCorrectionBlocks(),
            forward.getLongStop() == 0 ? usual.longStop() : forward.getLongStop()));
  }

  static LotUnit unit(Forward.Unit unit) {
    Inputs.require(
        unit != Forward.Unit.UNRECOGNIZED, "unit must be DAY, HALF_DAY, TONNE or CONTAINER");
    return LotUnit.valueOf(unit.name());
  }

  private static BalanceTerms balance(RunningBalance balance) {
    return new BalanceTerms(
        new Amounts(
            Inputs.cents("stakes.first", balance.getStakes().getFirst()),
            Inputs.cents("stakes.second", balance.getStakes().getSecond())),
        Inputs.positive("maturity", balance.getMaturity()));
  }

  private static Forward show(ForwardTerms terms, Names names) {
    Waits waits = terms.waits();
    return Forward.newBuilder()
        .setRules(terms.rules())
        .setCorrectionBlocks(waits == null ? 0 : waits.correction())
        .setLongStop(waits == null ? 0 : waits.longStop())
        .setBuyer(end(terms.buyer()))
        .setIndex(terms.index())
        .setPublisher(names.nameOf(terms.publisher()))
        .setMonth(monthOf(terms).toString())
        .addAllDates(
            terms.dates().all().stream().map(day -> LocalDate.ofEpochDay(day).toString()).toList())
        .setCutOff(terms.cutOff())
        .setLots(terms.lots())
        .setUnit(Forward.Unit.valueOf(terms.unit().name()))
        .setPrice(terms.price())
        .setStep(terms.step())
        .setBuyerCollateral(terms.buyerCollateral())
        .setSellerCollateral(terms.sellerCollateral())
        .build();
  }

  private static ForwardPosition show(ForwardState state) {
    return ForwardPosition.newBuilder()
        .setLots(state.lots())
        .setBuyerCollateral(state.buyerCollateral())
        .setSellerCollateral(state.sellerCollateral())
        .setRealised(state.realised())
        .setMark(state.mark())
        .build();
  }

  private static ByteString bytes(Blob blob) {
    return ByteString.copyFrom(blob.bytes());
  }
}
