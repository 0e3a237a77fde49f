package org.keelrow.node.api.common;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.RunningBalance;
import org.keelrow.api.v1.Split;
import org.keelrow.api.v1.Terms;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Command;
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
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PortfolioOperation;
import org.keelrow.rules.PortfolioRules;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripRules;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;

/** Terms, operations and states, between the schema's typed forms and the rules' encodings. */
public final class TermsMapping {
  public static final String NO_RULES =
      "this node lacks the jar with its rules, and so knows neither its value nor its maturity";

  private TermsMapping() {}

  /** Terms that the named rules accept. */
  public record Checked(ContractRules rules, Blob params) {}

  public static Amounts stakesOf(Command.Open open) {
    ContractRules rules = StandardRules.BOOK.named(open.rules());
    return rules.stakes(open.params(), rules.start(open.params()));
  }

  public static Checked read(Terms terms, Names names, Params params) {
    Checked checked =
        switch (terms.getKindCase()) {
          case FORWARD -> {
            StripTerms forward = ForwardMapping.read(terms.getForward(), names, params);
            yield new Checked(StandardRules.BOOK.named(forward.rules()), forward.toBlob());
          }
          case PORTFOLIO -> {
            PortfolioTerms its =
                PortfolioMapping.read(terms.getPortfolio(), names, params.blockMs());
            yield new Checked(its.rules(), its.toBlob());
          }
          case BALANCE -> new Checked(StandardRules.BALANCE, balance(terms.getBalance()).toBlob());
          case RAW ->
              new Checked(
                  StandardRules.BOOK.named(Inputs.text("rules", terms.getRaw().getRules(), 32)),
                  Inputs.blob("params", terms.getRaw().getParams(), ContractTerms.MAX_PARAMS));
          case KIND_NOT_SET ->
              throw ApiError.invalid("terms need forward, portfolio, balance or raw");
        };
    checked.rules().start(checked.params());
    return checked;
  }

  /**
   * @param contract gives the terms of the contract that it is for, or null if there is none
   */
  public static Blob read(Operation operation, Supplier<@Nullable ContractTerms> contract) {
    Blob plain = withoutMonth(operation, contract);
    if (operation.getMonth().isEmpty()) {
      return plain;
    }
    Inputs.require(
        operation.hasMark() || operation.hasUnwind(), "month is for a mark or an unwind");
    return new StripOperation(ForwardOperation.of(plain), Inputs.month(operation.getMonth()))
        .toBlob();
  }

  private static Blob withoutMonth(
      Operation operation, Supplier<@Nullable ContractTerms> contract) {
    Operation.Unwind unwind = operation.getUnwind();
    Operation.Collateral collateral = operation.getCollateral();
    return switch (operation.getKindCase()) {
      case MARK -> new ForwardOperation.Mark(operation.getMark()).toBlob();
      case UNWIND ->
          new ForwardOperation.Unwind(
                  Inputs.range("lots", unwind.getLots(), 1, ForwardTerms.MAX_LOTS),
                  Inputs.given("price", unwind.hasPrice(), unwind.getPrice()))
              .toBlob();
      case COLLATERAL ->
          new ForwardOperation.Collateral(
                  Inputs.given("buyer", collateral.hasBuyer(), collateral.getBuyer()),
                  Inputs.given("seller", collateral.hasSeller(), collateral.getSeller()))
              .toBlob();
      case PAY -> new BalancePayment(Inputs.payment("pay", operation.getPay())).toBlob();
      case PORTFOLIO -> PortfolioMapping.read(operation.getPortfolio(), contract.get()).toBlob();
      case RAW -> Inputs.blob("raw", operation.getRaw(), Step.MAX_OPERATION);
      case KIND_NOT_SET -> throw ApiError.invalid("an update needs an operation");
    };
  }

  /** The rules that a typed operation belongs to; empty for a raw one. */
  public static String rulesOf(Operation operation) {
    return switch (operation.getKindCase()) {
      case MARK, UNWIND, COLLATERAL -> ForwardRules.NAME_2;
      case PAY -> BalanceRules.NAME;
      case PORTFOLIO -> PortfolioRules.NAME_2;
      case RAW, KIND_NOT_SET -> "";
    };
  }

  public static Terms show(ContractTerms terms, Names names) {
    Terms.Builder shown = Terms.newBuilder();
    switch (terms.rules()) {
      case ForwardRules.NAME, ForwardRules.NAME_2, StripRules.NAME ->
          shown.setForward(ForwardMapping.show(StripTerms.of(terms.params()), names));
      case PortfolioRules.NAME, PortfolioRules.NAME_2 ->
          shown.setPortfolio(PortfolioMapping.show(PortfolioTerms.of(terms.params()), names));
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
  public static ContractState.Builder show(String rules, ContractVersion version) {
    ContractState.Builder shown =
        ContractState.newBuilder()
            .setVersion(version.number())
            .setSettled(version.settled())
            .setGain(version.gain());
    if (version.state().size() == 0) {
      return shown;
    }
    return switch (rules) {
      case ForwardRules.NAME, ForwardRules.NAME_2, StripRules.NAME ->
          shown.setForward(ForwardMapping.show(StripState.of(version.state()).whole()));
      case PortfolioRules.NAME, PortfolioRules.NAME_2 ->
          shown.setPortfolio(PortfolioMapping.show(PortfolioState.of(version.state())));
      case BalanceRules.NAME -> shown.setBalance(BalanceState.of(version.state()).gain());
      default -> shown.setRaw(bytes(version.state()));
    };
  }

  /** An operation that the other end sent may be anything, so it falls back to its bytes. */
  public static Operation show(ContractTerms terms, Blob operation) {
    String rules = terms.rules();
    Operation.Builder shown = Operation.newBuilder().setRaw(bytes(operation));
    try {
      if (rules.equals(BalanceRules.NAME)) {
        shown.setPay(BalancePayment.of(operation).cents());
      } else if (PortfolioMapping.termsOf(terms) instanceof PortfolioTerms portfolio) {
        shown.setPortfolio(
            PortfolioMapping.show(PortfolioOperation.of(operation).order(), portfolio));
      } else if (StripRules.isStripOrForward(rules)) {
        StripOperation asked = StripOperation.of(operation);
        shown.setMonth(Objects.toString(asked.month(), ""));
        switch (asked.operation()) {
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

  /** Null if this node has lost their jar. */
  public static @Nullable ContractRules rulesIfKnown(ContractTerms terms) {
    return StandardRules.BOOK.has(terms.rules()) ? StandardRules.BOOK.named(terms.rules()) : null;
  }

  /** A contract's state, which until it opens is the one that it would open in. */
  public static Blob stateOf(ContractView view) {
    return view.isOpened()
        ? view.version().state()
        : StandardRules.BOOK.named(view.terms().rules()).start(view.terms().params());
  }

  /** A single forward reads as a strip of one month. */
  public static @Nullable StripTerms forwardOf(ContractTerms terms) {
    return StripRules.isStripOrForward(terms.rules()) ? StripTerms.of(terms.params()) : null;
  }

  /** It starts with the month of the first pricing date. */
  public static Period periodOf(StripTerms terms) {
    return new Period(terms.first().dates().month(), terms.length());
  }

  public static Split split(Amounts amounts) {
    return Split.newBuilder().setFirst(amounts.first()).setSecond(amounts.second()).build();
  }

  public static End end(Side side) {
    return side == Side.FIRST ? End.FIRST : End.SECOND;
  }

  public static String hex(Hash hash) {
    return hash.isZero() ? "" : hash.toString();
  }

  public static LotUnit unit(Forward.Unit unit) {
    Inputs.require(
        unit != Forward.Unit.UNRECOGNIZED, "unit must be DAY, HALF_DAY, TONNE or CONTAINER");
    return LotUnit.valueOf(unit.name());
  }

  private static BalanceTerms balance(RunningBalance balance) {
    Split stakes = balance.getStakes();
    return new BalanceTerms(
        new Amounts(
            Inputs.given("stakes.first", stakes.hasFirst(), stakes.getFirst()),
            Inputs.given("stakes.second", stakes.hasSecond(), stakes.getSecond())),
        Inputs.positive("maturity", balance.getMaturity()));
  }

  private static ByteString bytes(Blob blob) {
    return ByteString.copyFrom(blob.bytes());
  }
}
