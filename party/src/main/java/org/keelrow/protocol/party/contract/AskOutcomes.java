package org.keelrow.protocol.party.contract;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Tells an end's owner how each ask has ended, whichever end made it. */
public final class AskOutcomes {
  private static final String UNDONE =
      Refusal.DISPUTED + ": the contract froze at an earlier version";

  private static final Reply SIGNATURES = new Reply.Pending("both ends' signatures");

  private AskOutcomes() {}

  /** How an ask of the other end's stands, by the saved records. Null if they do not know it. */
  public static @Nullable Reply saved(Store store, int account, Hash address, long id) {
    byte[] value = store.get(Records.key(account, Records.Kind.CONTRACT, address));
    ContractState contract =
        value == null ? null : ContractRecord.join(store, account, address, value);
    if (contract == null) {
      return null;
    }
    StepId step = new StepId(contract.side.other(), id);
    Ask ask = contract.asks.get(step);
    if (ask != null && ask.stage() == Ask.Stage.WAITING) {
      return new Reply.Pending("this end's approval");
    } else if ((ask != null && ask.stage() == Ask.Stage.GRANTED)
        || contract.inFlight.queue.containsKey(step)) {
      return SIGNATURES;
    }
    Reply outcome = outcome(store, account, contract, step);
    long version = outcome instanceof Reply.Done done ? done.number() : -1;
    return outcome != null && contract.untold.decide(id, version) ? SIGNATURES : outcome;
  }

  private static @Nullable Reply outcome(
      Store store, int account, ContractState contract, StepId step) {
    RequestState shown = Requests.load(store, account, AskBases.recordOf(contract, step.id()));
    if (shown != null && !shown.isPending()) {
      return shown.done() != null ? shown.done() : shown.failed();
    } else if (contract.phase() instanceof Phase.Failed(Refusal code, _)) {
      return new Reply.Failed(code, contract.reason());
    } else if (contract.recent.get(step) instanceof RecentSteps.Done done) {
      return new Reply.Done(contract.address, done.number(), null);
    }
    return null;
  }

  /** A complete version has a step under the id of the other end's ask, which may be another. */
  static void signed(
      ContractContext c, ContractState contract, Ask ask, Step step, Reply.Done done) {
    if (isFor(ask, step)) {
      c.requests.remember(AskBases.recordOf(contract, step.id()), done);
    } else if (ask.stage() != Ask.Stage.REJECTED) {
      AskBases.ended(c, contract, step.id(), AskBases.STALE);
      failed(c, contract, ask, AskBases.STALE);
    }
  }

  /** The held version has either end's ask on an open contract, and does not count yet. */
  static void mayBeUndone(
      ContractContext c, ContractState contract, ContractVersion before, Ask ask, Step step) {
    if (isFor(ask, step) && !isTheNodesOwn(c, contract, before, ask)) {
      // Every close writes this, so a settlement's words are few.
      String asked = step.kind() == Step.Kind.SETTLE ? "settle" : describe(c, contract, step);
      StepEvents.askFailsIfUndone(contract, step, Out.fitted(asked, Event.MAX_TEXT));
    }
  }

  /** The text of such an ask's failure. */
  static String undone(String asked) {
    return words(UNDONE, asked);
  }

  private static boolean isFor(Ask ask, Step step) {
    Step asked = ask.step();
    return asked.kind() == step.kind()
        && asked.operation().equals(step.operation())
        && asked.gain() == step.gain();
  }

  /** An ask on an open contract will not be carried out. */
  static void failed(ContractContext c, ContractState contract, Ask ask, Reply.Failed why) {
    Step step = ask.step();
    if (why.code() == Refusal.REJECTED) {
      c.book(Event.Kind.ASK_REJECTED, contract, step.id(), words(c, contract, step, why.detail()));
    } else if (!isTheNodesOwn(c, contract, contract.versions.held(), ask)) {
      StepEvents.askFailed(
          c, contract, step, words(c, contract, step, why.code() + ": " + why.detail()));
    }
  }

  /** Nobody has asked for such a step or been shown it, and the node tries it again by itself. */
  private static boolean isTheNodesOwn(
      ContractContext c, ContractState contract, ContractVersion basis, Ask ask) {
    return ask.step().isPathOnly()
        ? ask.step().by() == Side.FIRST
            && (contract.side == Side.SECOND || ContractMoves.isUnprompted(ask.step()))
        : !c.lacksRules(contract)
            && ask.stage() != Ask.Stage.WAITING
            && (DueOperations.isDueOn(c, contract, basis, ask.step())
                || MarginSteps.isRoutine(c, contract, ask.step()));
  }

  private static String words(ContractContext c, ContractState contract, Step step, String why) {
    return words(why, describe(c, contract, step));
  }

  private static String words(String why, String asked) {
    return Out.fitted(why + "; the ask was to " + asked, Event.MAX_TEXT);
  }

  private static String describe(ContractContext c, ContractState contract, Step step) {
    if (step.kind() == Step.Kind.SETTLE) {
      long gain = contract.side.pick(step.gain(), -step.gain());
      return "settle, with this end "
          + (gain < 0 ? "losing " : "gaining ")
          + Amounts.dollars(Math.abs(gain));
    }
    if (c.lacksRules(contract)) {
      return "change the contract";
    }
    return step.isPathOnly()
        ? "move to other hubs"
        : c.rulesOf(contract).describe(contract.terms.params(), step.operation());
  }
}
