package org.keelrow.protocol.party.contract;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.MarginRules;
import org.keelrow.protocol.rules.Refusal;

/** What an end signs in a portfolio, which is any contract under {@link MarginRules}. */
final class Portfolios {
  private static final String OUTDATED =
      "a new curve counts, or a month has matured, since this was asked; ask again";

  private Portfolios() {}

  /** Null for any other contract. */
  static @Nullable MarginRules rulesOf(ContractContext c, ContractState contract) {
    return !c.lacksRules(contract) && c.rulesOf(contract) instanceof MarginRules rules
        ? rules
        : null;
  }

  static boolean isOne(ContractContext c, ContractState contract) {
    return rulesOf(c, contract) != null;
  }

  /** The step by which this end carries out an order on the held state. */
  static Step stepFor(
      ContractContext c, ContractState contract, MarginRules rules, long id, Blob order) {
    ContractVersion held = contract.versions.held();
    Blob params = contract.terms.params();
    Blob operation =
        rules.draft(params, held.state(), order, held.lease(), c.directory.fixings(), c.height());
    Blob next = rules.apply(params, held.state(), contract.side, operation);
    Step.Kind kind =
        needsAMove(rules, params, held.state(), next) ? Step.Kind.MOVE : Step.Kind.APPLY;
    return new Step(contract.side, id, kind, operation, 0, Hash.ZERO);
  }

  static void requireOpenable(ContractContext c, ContractState contract) {
    if (rulesOf(c, contract) instanceof MarginRules rules) {
      ContractTerms terms = contract.terms;
      Refusal.INVALID.unless(
          Collections.disjoint(
              rules.publishers(terms.params()), List.of(terms.first(), terms.second())),
          "a portfolio's publisher cannot be one of its ends");
      rules.requireOpenable(terms.params(), c.directory.fixings(), c.height());
    }
  }

  /** An operation must be just what its order gives now, so whoever approves reads only that. */
  static void requireSignable(
      ContractContext c, ContractState contract, Step step, Blob before, Blob after) {
    if (!(rulesOf(c, contract) instanceof MarginRules rules)) {
      return;
    }
    Blob params = contract.terms.params();
    Hash payer =
        PayingMoves.between(rules, before, after) instanceof LeasePayment payment
            ? payment.lease()
            : Hash.ZERO;
    Blob order = rules.orderOf(step.operation());
    Blob now = rules.draft(params, before, order, payer, c.directory.fixings(), c.height());
    Refusal.STALE.unless(now.equals(step.operation()), OUTDATED);
    Refusal.INVALID.unless(
        step.kind() != Step.Kind.MOVE || needsAMove(rules, params, before, after),
        "it needs no new lease");
    Refusal.WRONG_STATE.unless(
        !(keyOfTrade(c, contract, step) instanceof Long key && stands(c, contract, key)),
        "the portfolio has a trade with this id");
  }

  /**
   * Refuses a step that raises what this end can lose above a limit.
   *
   * @param before empty for an open
   */
  static void requireWithin(
      long limit, ContractContext c, ContractState contract, Blob before, Blob after) {
    if (rulesOf(c, contract) instanceof MarginRules rules) {
      Blob params = contract.terms.params();
      requireWithin(
          limit,
          before.size() == 0 ? 0 : rules.atRisk(params, before, contract.side),
          rules.atRisk(params, after, contract.side));
    }
  }

  /**
   * The same for a settlement at the first end's gain, since a lease may hold more than its state.
   */
  static void requireWithinLimit(ContractContext c, ContractState contract, Blob state, long gain) {
    if (rulesOf(c, contract) instanceof MarginRules rules && state.size() > 0) {
      long inAll = rules.paid(state) + gain;
      requireWithin(
          contract.margining.limit(),
          rules.atRisk(contract.terms.params(), state, contract.side),
          contract.side.pick(-inAll, inAll));
    }
  }

  /** Refuses a limit that a command cannot set. Only a person's word raises what can be lost. */
  static void checkLimit(
      ContractContext c, ContractState contract, long limit, @Nullable TokenLimit token) {
    Refusal.INVALID.unless(isOne(c, contract), "only a portfolio has a limit");
    Refusal.INVALID.unless(limit > 0 && limit <= In.MAX_CENTS, "the limit must be above 0");
    Refusal.FORBIDDEN.unless(
        token == null, "a portfolio's limit needs the role ADMIN, not TRADING");
  }

  /**
   * A version with this step is held, or has stood. Any other step with its trade's id would be
   * built on that version, so this write is in time to refuse it.
   */
  static void onStep(ContractContext c, ContractState contract, Step step, long version) {
    if (keyOfTrade(c, contract, step) instanceof Long key) {
      c.requests.note(key, version);
    }
    if (step.kind() != Step.Kind.SETTLE
        && step.operation().size() > 0
        && rulesOf(c, contract) instanceof MarginRules rules
        && rules.waivedAt(step.operation()) instanceof Long curve
        && !isWaivedAt(c, contract, curve)) {
      c.requests.note(keyOfWaiver(contract, curve), version);
    }
    if (!step.isPathOnly()) {
      contract.margining.startAfresh();
      MarginEvents.onNewState(contract);
    }
  }

  /** Whether the ends have signed a waiver at the curve with this seal. */
  static boolean isWaivedAt(ContractContext c, ContractState contract, long curve) {
    return stands(c, contract, keyOfWaiver(contract, curve));
  }

  /** The id of a step's trade, which may be empty. Null if it has no trade. */
  static @Nullable String tradeId(ContractContext c, ContractState contract, Step step) {
    return step.kind() != Step.Kind.SETTLE
            && step.operation().size() > 0
            && rulesOf(c, contract) instanceof MarginRules rules
        ? rules.tradeId(step.operation())
        : null;
  }

  /** What this end has gained by a version's payments and all before them. */
  static long paid(ContractContext c, ContractState contract, ContractVersion version) {
    return !version.lease().isZero() && rulesOf(c, contract) instanceof MarginRules rules
        ? contract.side.pick(1, -1) * rules.paid(version.state())
        : 0;
  }

  private static void requireWithin(long limit, long atRiskBefore, long atRisk) {
    if (atRisk > Math.max(limit, atRiskBefore)) {
      throw Refusal.DECLINED.because(
          "this end could then lose %s in all, and %s"
              .formatted(
                  Amounts.dollars(atRisk),
                  limit == 0
                      ? "a portfolio needs a limit"
                      : "its limit is " + Amounts.dollars(limit)));
    }
  }

  private static boolean needsAMove(MarginRules rules, Blob params, Blob before, Blob after) {
    return PayingMoves.between(rules, before, after) != null
        || !rules.stakes(params, before).equals(rules.stakes(params, after));
  }

  /** Whether {@link #onStep} has noted this, in a version that no freeze has left out. */
  private static boolean stands(ContractContext c, ContractState contract, long key) {
    return c.requests.recall(key) instanceof Long version && !contract.thaws.undid(version);
  }

  private static long keyOfWaiver(ContractState contract, long curve) {
    return Requests.idOf("waiver", out -> out.put(contract.address).count(curve));
  }

  private static @Nullable Long keyOfTrade(ContractContext c, ContractState contract, Step step) {
    return tradeId(c, contract, step) instanceof String id && !id.isEmpty()
        ? Requests.idOf("trade", out -> out.put(contract.address).text(Labels.key(id)))
        : null;
  }
}
