package org.keelrow.node.api.commands;

import org.jspecify.annotations.Nullable;
import org.keelrow.api.RequestIds;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Audit;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.ReservedPlace;
import org.keelrow.node.api.commands.Commands.Accepted;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.ContractNames;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;

/** Makes a command of a request, or refuses it. */
final class RequestChecks {
  private static final int MAX_WAIT_MS = 600_000;

  private final Host host;
  private final Access access;
  private final Names names;
  private final Audit audit;
  private final QuotedRates quoted;
  private final OtherParties others;
  private final Refusals refusals;
  private final WaitingAsks asks;

  RequestChecks(
      Refusals refusals, Audit audit, QuotedRates quoted, OtherParties others, WaitingAsks asks) {
    this.access = refusals.access();
    this.host = access.host();
    this.names = access.names();
    this.audit = audit;
    this.quoted = quoted;
    this.others = others;
    this.refusals = refusals;
    this.asks = asks;
  }

  /**
   * @param mayBlock whether it may wait to save what a reference means
   */
  Accepted accept(Caller caller, Request request, boolean mayBlock) {
    others.requireNoneTook(caller, request);
    try {
      return check(caller, request, mayBlock);
    } catch (RuntimeException failure) {
      ApiError refused = ApiError.of(failure);
      if (refused.code() == ErrorCode.FORBIDDEN) {
        audit.forbidden(caller, request, refused.detail());
      }
      throw refusals.judge(caller, request, refused);
    }
  }

  /**
   * A flaw in what may differ between tries, such as the wait, need not be in a try that is still
   * on its way. So the party saves that refusal. A repeat with a bad wait is answered all the same.
   */
  private Accepted check(Caller caller, Request sent, boolean mayBlock) {
    boolean early = !access.isServing() || !host.store().archive().hasAllRecords();
    int account = access.party(caller, sent.getParty(), CommandMapping.roleFor(sent));
    String requestId = requestId(sent.getRequestId());
    Request request = sent;
    boolean byReference = ContractNames.hasReference(sent);
    boolean needsAMeaning = byReference && !mayBlock;
    if (flawIn(sent, account, needsAMeaning) instanceof ApiError flaw) {
      int waitMs = sent.getWaitMs() < 0 ? 1 : Math.min(sent.getWaitMs(), MAX_WAIT_MS);
      request = sent.toBuilder().setWaitMs(waitMs).build();
      Command.Refuse refusal = refuse(sent, flaw);
      if (!refusals.mayHaveTaken(account, sent) || hasEnded(account, requestId, refusal)) {
        return new Accepted(
            caller,
            sent.toBuilder().clearWaitMs().build(),
            account,
            refusal,
            "",
            entryFor(caller, account, sent, refusal, null, ""),
            null,
            early,
            true,
            new Waits.Wait());
      } else if (flawIn(request, account, needsAMeaning) instanceof ApiError other) {
        throw other;
      }
    }
    Command asked =
        byReference ? readByReference(request, account, mayBlock) : read(request, account);
    Command command =
        asked instanceof Command.Open open ? quoted.hold(caller, account, open) : asked;
    if (command instanceof Command.Open open && !request.getOpen().getTerms().hasRaw() && !early) {
      Command underWay =
          refusals.tries().firstOf(account, requestId) instanceof Accepted first
              ? first.command()
              : null;
      command = EarlierOpens.asTaken(savedOf(account), underWay, requestId, open);
    }
    String id =
        command instanceof Command.Open open
            ? open.terms(account, requestId).address().toString()
            : "";
    ReservedPlace place =
        early
            ? null
            : ReservedPlace.of(account, command, request.getSerializedSize(), savedOf(account));
    // An early open is refused, and without the records its contract is not known.
    AuditEntry entry = entryFor(caller, account, request, command, place, early ? "" : id);
    return new Accepted(
        caller, request, account, command, id, entry, place, early, false, new Waits.Wait());
  }

  /** Its reads wait for nothing but the disk. */
  private Views savedOf(int account) {
    return new Views(account, host.network(), host.store());
  }

  private @Nullable ApiError flawIn(Request request, int account, boolean needsAMeaning) {
    try {
      Inputs.range("wait_ms", request.getWaitMs(), 0, MAX_WAIT_MS);
      CommandMapping.checkWhatMayDiffer(request);
    } catch (ApiError flaw) {
      return flaw;
    }
    return !needsAMeaning || ContractNames.asResolved(request, host.views(account)).isPresent()
        ? null
        : ApiError.invalid("on a stream, name the contract by its id, which is 64 hex digits");
  }

  private Command readByReference(Request request, int account, boolean mayBlock) {
    if (!mayBlock) {
      return read(ContractNames.asResolved(request, host.views(account)).orElseThrow(), account);
    }
    Hash unopened =
        request.hasWithdrawAsk() && request.getWithdrawAsk().getAsk() == 0
            ? asks.openUnder(account, request.getWithdrawAsk().getContract())
            : Hash.ZERO;
    try {
      return read(
          ContractNames.resolve(request, host, account, unopened, one -> read(one, account)),
          account);
    } catch (ContractNames.Unclear unclear) {
      return refuse(request, unclear.why());
    }
  }

  /** Null if the trail only counts it. A full trail stops what is new, and no repeat. */
  private @Nullable AuditEntry entryFor(
      Caller caller,
      int account,
      Request request,
      Command command,
      @Nullable ReservedPlace place,
      String opens) {
    if (Audit.isCounted(request)) {
      audit.count(caller, account, request);
      return null;
    }
    AuditEntry entry =
        audit
            .entryFor(caller, account, request)
            .setKey(Audit.keyOf(account, request))
            .setDigest(Views.digestOf(asKnown(request, command)))
            .setContract(command instanceof Command.OnContract on ? "" + on.contract() : opens)
            .build();
    try {
      audit.requireRoom(caller, place);
    } catch (ApiError full) {
      if (audit.has(entry)) {
        return entry;
      } else if (hasEnded(account, request.getRequestId(), asKnown(request, command))
          || (!opens.isEmpty() && host.views(account).terms(Hash.parse(opens)) != null)) {
        return null;
      } else if (place == null || !audit.takeReserved(caller, place)) {
        throw full;
      }
    }
    return entry;
  }

  private boolean hasEnded(int account, String requestId, Command.Once command) {
    Reply saved = host.views(account).outcome(requestId, Views.digestOf(command), Hash.ZERO);
    return saved != null && !(saved instanceof Reply.Pending);
  }

  static String requestId(String given) {
    Inputs.require(!given.isEmpty(), "request_id is required, so that a retry is safe");
    return Inputs.text("request_id", given, RequestIds.MAX_BYTES);
  }

  /** A change of policy or listing is known by what was asked, whatever comes of it. */
  private static Command.Once asKnown(Request request, Command command) {
    return command instanceof Command.Once once
        ? once
        : new Command.SetPolicy(Policy.DEFAULT, CommandMapping.asked(request));
  }

  /** A refusal that depends on the directory goes to the party, which makes it final. */
  private Command read(Request request, int account) {
    if (request.hasPostCurve()
        && access.isServing()
        && CurveMapping.asTaken(savedOf(account), request.getRequestId(), request.getPostCurve())
            instanceof Command earlier) {
      return earlier;
    }
    try {
      return CommandMapping.read(
          request, account, names, host.network().params(), id -> host.views(account).terms(id));
    } catch (ApiError | Malformed refused) {
      if (ApiError.of(refused).code() == ErrorCode.NOT_FOUND) {
        return refuse(request, refused);
      }
      throw refused;
    }
  }

  static Command.Refuse refuse(Request request, RuntimeException refused) {
    ApiError error = ApiError.of(refused);
    return new Command.Refuse(
        new Reply.Failed(Refusal.valueOf(error.code().name()), error.detail()),
        CommandMapping.asked(request));
  }
}
