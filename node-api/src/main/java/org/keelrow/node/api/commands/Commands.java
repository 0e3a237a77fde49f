package org.keelrow.node.api.commands;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Errors;
import org.keelrow.api.RequestIds;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Terms;
import org.keelrow.node.Host;
import org.keelrow.node.Revocable;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Askers;
import org.keelrow.node.api.access.Audit;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.Share;
import org.keelrow.node.api.access.Tokens;
import org.keelrow.node.api.access.TradingLimits;
import org.keelrow.node.api.books.StepResults;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.ContractNames;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.MarkAges;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.PolicyMapping;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.node.api.common.Tries;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.StandardRules;

/** Gives requests to their parties, and words the replies as results. */
public final class Commands {
  private static final int QUOTES_A_PARTY = 4096;
  private static final int COMMAND_BYTES = 512;
  private static final int DEFAULT_WAIT_MS = 30_000;
  private static final int MAX_WAIT_MS = 600_000;
  private static final Duration SUMMARY_LIMIT = Duration.ofSeconds(5);
  private static final String REPEAT = "; repeat the request under the same id";
  private static final Reply WAIT_ELAPSED = new Reply.Pending("no outcome yet" + REPEAT);

  private final Host host;
  private final Access access;
  private final Names names;
  private final Audit audit;
  private final QuotedRates quoted;
  private final OtherParties others;
  private final Waits waits;
  private final Askers askers;
  private final Countersigning countersigning;
  private final Set<Change> changing = ConcurrentHashMap.newKeySet();
  private final Tries tries = new Tries();

  /** A change that reads a value first. One at a time, so that none undoes another. */
  private record Change(int account, Request.CommandCase kind) {}

  /**
   * A request that has passed every check.
   *
   * @param id the contract that an open will make, or that its first try made; otherwise empty
   * @param entry what its entries in the audit trail share; null if it is only counted there
   * @param early whether it came before the node served, and so before its records could revoke the
   *     token
   */
  public record Accepted(
      Caller caller,
      Request request,
      int account,
      Command command,
      String id,
      @Nullable AuditEntry entry,
      boolean early,
      Waits.Wait waited) {
    public boolean isBulk() {
      return request.getBulk() && command instanceof Command.Update;
    }

    public long waitMs() {
      return request.getWaitMs() == 0 ? DEFAULT_WAIT_MS : request.getWaitMs();
    }
  }

  public Commands(Host host, Access access, Audit audit, Tokens tokens) {
    this.audit = audit;
    this.host = host;
    this.access = access;
    this.names = access.names();
    this.quoted = new QuotedRates(host, QUOTES_A_PARTY);
    this.others = new OtherParties(access, tries);
    this.waits = new Waits(host);
    this.askers = new Askers(host);
    this.countersigning = new Countersigning(this, access, tokens, audit);
  }

  public Countersigning countersigning() {
    return countersigning;
  }

  public Waits waits() {
    return waits;
  }

  public OtherParties others() {
    return others;
  }

  public Tries tries() {
    return tries;
  }

  public QuotedRates quoted() {
    return quoted;
  }

  /** Throws for a request that is refused, which {@link #refusal} then words. */
  public Accepted accept(Caller caller, Request request) {
    return accept(caller, request, account -> read(request, account));
  }

  /** The same for a request that names its contract by a reference. It blocks. */
  public Accepted acceptByReference(Caller caller, Request request) {
    return accept(
        caller,
        request,
        account -> {
          Request named;
          try {
            named = ContractNames.resolve(request, host, account, one -> read(one, account));
          } catch (ContractNames.Unclear unclear) {
            return refuse(request, unclear.why());
          }
          return read(named, account);
        });
  }

  private Accepted accept(Caller caller, Request request, IntFunction<Command> reader) {
    others.requireNoneTook(caller, request);
    Terms terms = request.getOpen().getTerms();
    if (terms.hasRaw()
        && !StandardRules.BOOK.has(terms.getRaw().getRules())
        && isKnown(caller, request)) {
      throw new ApiError(
          ErrorCode.NOT_READY, "this id is in use, and the node lacks the jar with those rules");
    }
    try {
      return check(caller, request, reader);
    } catch (ApiError refused) {
      if (refused.code() == ErrorCode.FORBIDDEN) {
        audit.forbidden(caller, request, refused.detail());
        throw isKnown(caller, request) ? refused.withholding("ask with that role") : refused;
      }
      throw refused;
    }
  }

  /** Whether the party has the request's id. A caller that may not read the party is not told. */
  private boolean isKnown(Caller caller, Request request) {
    try {
      int account = access.party(caller, request.getParty(), Role.READ_ONLY);
      access.requireLatest();
      return tries.knows(account, request.getRequestId(), host.views(account));
    } catch (ApiError refused) {
      return Errors.isTransient(refused.code());
    }
  }

  private Accepted check(Caller caller, Request request, IntFunction<Command> reader) {
    boolean early = !access.isServing() || !host.store().archive().hasAllRecords();
    int account = access.party(caller, request.getParty(), CommandMapping.roleFor(request));
    String requestId = requestId(request.getRequestId());
    Inputs.range("wait_ms", request.getWaitMs(), 0, MAX_WAIT_MS);
    Command asked = reader.apply(account);
    Command command =
        asked instanceof Command.Open open ? quoted.hold(caller, account, open) : asked;
    if (command instanceof Command.Open open
        && request.getOpen().getTerms().hasForward()
        && !early) {
      command =
          EarlierOpens.asTaken(new Views(account, host.network(), host.store()), requestId, open);
    }
    String id =
        command instanceof Command.Open open
            ? open.terms(account, requestId).address().toString()
            : "";
    if (Audit.isCounted(request)) {
      audit.count(caller, account, request);
      return new Accepted(caller, request, account, command, id, null, early, new Waits.Wait());
    }
    audit.requireRoom(caller, request);
    long key = Audit.keyOf(account, request);
    AuditEntry.Builder entry =
        audit.entryFor(caller, account, request).setKey(key).setDigest(digestOf(request, command));
    // An early open is refused, and without the records its contract is not known.
    entry.setContract(
        command instanceof Command.OnContract on ? on.contract().toString() : early ? "" : id);
    Accepted accepted =
        new Accepted(caller, request, account, command, id, entry.build(), early, new Waits.Wait());
    audit.asked(entry.setRequest(request));
    return accepted;
  }

  static String requestId(String given) {
    Inputs.require(!given.isEmpty(), "request_id is required, so that a retry is safe");
    return Inputs.text("request_id", given, RequestIds.MAX_BYTES);
  }

  /** A change of policy or listing is known by what was asked, whatever comes of it. */
  private static long digestOf(Request request, Command command) {
    return Views.digestOf(
        command instanceof Command.Once once
            ? once
            : new Command.SetPolicy(Policy.DEFAULT, CommandMapping.asked(request)));
  }

  /** A refusal that depends on the directory goes to the party, which makes it final. */
  private Command read(Request request, int account) {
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

  private static Command refuse(Request request, RuntimeException refused) {
    ApiError error = ApiError.of(refused);
    return new Command.Refuse(
        new Reply.Failed(Refusal.valueOf(error.code().name()), error.detail()),
        CommandMapping.asked(request));
  }

  /**
   * The callback gets one reply, on any thread. Until then the command counts against the share.
   */
  public void submit(Accepted accepted, Share share, Consumer<Reply> callback) {
    if (accepted.early()) {
      callback.accept(new Reply.Failed(Refusal.NOT_READY, "the node is starting or stopping"));
      return;
    }
    if (share.commands.isUsedUp()
        || (MarkAges.mayBeMark(accepted.request()) && share.commands.isNearlyUsed())) {
      callback.accept(
          new Reply.Failed(Refusal.OVERLOADED, "this token has too many commands under way"));
      return;
    }
    long bytes = COMMAND_BYTES + 4L * accepted.request().getSerializedSize();
    share.commands.add(bytes);
    tries.begin(accepted.account(), accepted.request().getRequestId());
    waits.begin(accepted);
    ApprovalWait.start(
        answer -> {
          if (accepted.request().hasCountersign()) {
            countersigning.submit(
                accepted, share, (decision, reply) -> offer(accepted, decision, reply), answer);
          } else {
            submit(accepted, answer);
          }
        },
        accepted.request().getWaitMs(),
        reply -> {
          share.commands.add(-bytes);
          tries.end(accepted.account(), accepted.request().getRequestId());
          waits.end(accepted, reply);
          AuditEntry entry = accepted.entry();
          if (entry != null) {
            audit.answered(entry, reply);
          }
          callback.accept(reply);
        });
  }

  private void submit(Accepted accepted, Consumer<Reply> callback) {
    Request request = accepted.request();
    if (accepted.command() instanceof Command.Update mark && MarkAges.isNeededFor(request)) {
      new MarkAges(host)
          .submit(
              accepted.account(),
              request.getRequestId(),
              mark,
              request.getBulk(),
              command -> askers.of(accepted.caller(), request, command),
              whileAllowed(accepted.caller(), callback));
      return;
    }
    if (accepted.command() instanceof Command.ToIssuer(Item item, _)) {
      var _ =
          host.ledger()
              .rehearse(accepted.account(), item)
              .whenComplete(
                  (_, refused) ->
                      offer(
                          accepted,
                          new Command.ToIssuer(item, refused == null ? null : objection(refused)),
                          callback));
      return;
    }
    if (!request.hasSetPolicy() && !request.hasPublish()) {
      offer(accepted, accepted.command(), callback);
      return;
    }
    Change change = new Change(accepted.account(), request.getCommandCase());
    if (!changing.add(change)) {
      callback.accept(new Reply.Failed(Refusal.OVERLOADED, "an earlier change is under way"));
      return;
    }
    Consumer<Reply> finish =
        reply -> {
          changing.remove(change);
          callback.accept(reply);
        };
    host.submit(
        accepted.account(),
        request.getRequestId(),
        accepted.command(),
        reply -> {
          if (reply instanceof Summary summary) {
            change(accepted, summary, finish);
          } else {
            finish.accept(reply);
          }
        });
  }

  private void offer(Accepted accepted, Command command, Consumer<Reply> callback) {
    Request request = accepted.request();
    Caller caller = accepted.caller();
    Revocable reply = whileAllowed(caller, callback); // Before the token's limits are read.
    boolean limited = TradingLimits.applyTo(caller) && !Audit.isCounted(request);
    host.offer(
        accepted.account(),
        request.getRequestId(),
        askers.of(
            caller,
            request,
            limited && command instanceof Command.Once once
                ? new Command.Limited(once, TradingLimits.of(host, caller))
                : command),
        request.getBulk(),
        reply);
  }

  private static Revocable whileAllowed(Caller caller, Consumer<Reply> callback) {
    AccessToken token = caller.token();
    return new Revocable(() -> caller.mayDoLessThan(token), callback);
  }

  private static Reply.Failed objection(Throwable failure) {
    return failure.getCause() instanceof Refused refused
        ? Reply.Failed.of(refused)
        : new Reply.Failed(Refusal.OVERLOADED, "the ledger did not answer");
  }

  public CompletableFuture<Summary> summary(int account) {
    return summary(account, true);
  }

  /** One that is not of saved records needs no keepers. */
  public CompletableFuture<Summary> summary(int account, boolean saved) {
    CompletableFuture<Summary> summary = new CompletableFuture<>();
    host.submit(
        account,
        "summary",
        new Command.Summarise(saved),
        reply -> {
          switch (reply) {
            case Summary found -> summary.complete(found);
            case Reply.Failed failed ->
                summary.completeExceptionally(failed.code().because(failed.detail()));
            default -> summary.completeExceptionally(new TimeoutException());
          }
        });
    return summary.orTimeout(SUMMARY_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * For metrics, which must work without keepers. Blocks, and leaves out parties that do not
   * answer.
   */
  public List<Summary> summaries(Collection<Integer> accounts) {
    List<CompletableFuture<Optional<Summary>>> asked =
        accounts.stream()
            .map(
                account -> summary(account, false).handle((found, _) -> Optional.ofNullable(found)))
            .toList();
    return asked.stream().flatMap(one -> one.join().stream()).toList();
  }

  public Result result(Accepted accepted, Reply reply) {
    Result.Builder result =
        Result.newBuilder().setTag(accepted.request().getTag()).setId(accepted.id());
    return switch (reply) {
      case Reply.Done done -> {
        try {
          yield done(accepted, done, result.clone());
        } catch (Refused stopping) {
          // Its state cannot be read without the contract's rules, and a repeat will have them.
          yield refused(result, new ApiError(ErrorCode.NOT_READY, "the node is stopping"));
        }
      }
      case Reply.Pending pending ->
          result.setOutcome(Result.Outcome.PENDING).setDetail(inWords(accepted, pending)).build();
      case Reply.Failed failed when failed.code().isTransient() ->
          refused(
              result.setRetryAfterMs(RetryTimes.after(accepted.request(), failed.retryAfterMs())),
              new ApiError(ApiError.codeOf(failed.code()), failed.detail()));
      case Reply.Failed failed ->
          result
              .setOutcome(Result.Outcome.FAILED)
              .setCode(ApiError.codeOf(failed.code()))
              .setDetail(failed.detail())
              .build();
      case Summary _ -> throw new IllegalStateException("a summary answered " + accepted);
    };
  }

  public static Reply waitElapsed() {
    return WAIT_ELAPSED;
  }

  private static String inWords(Accepted accepted, Reply.Pending pending) {
    return pending.equals(WAIT_ELAPSED) && accepted.waited().latest() instanceof Delay delay
        ? "waiting for " + delay.words() + REPEAT
        : pending.waitingFor();
  }

  public Result refusal(Request request, Throwable failure) {
    return refused(Result.newBuilder().setTag(request.getTag()), ApiError.of(failure));
  }

  /**
   * A node that is busy, starting or at fault cannot tell what became of an earlier try: that is
   * pending.
   */
  private Result refused(Result.Builder result, ApiError error) {
    ErrorCode code = error.code();
    if ((code == ErrorCode.NOT_FOUND || code == ErrorCode.OVERLOADED) && !access.isServing()) {
      return refused(result, new ApiError(ErrorCode.NOT_READY, "the node is starting or stopping"));
    }
    boolean unknown = Errors.isTransient(code) || code == ErrorCode.INTERNAL || error.isWithheld();
    return result
        .setOutcome(unknown ? Result.Outcome.PENDING : Result.Outcome.FAILED)
        .setCode(code)
        .setDetail(error.detail())
        .build();
  }

  private Result done(Accepted accepted, Reply.Done done, Result.Builder result) {
    result.setOutcome(Result.Outcome.DONE).setNumber(done.number());
    boolean update = accepted.request().hasUpdate();
    if (!update && !done.subject().isZero()) {
      result.setId(done.subject().toString());
    }
    ContractVersion version = done.version();
    if (version != null) {
      ContractState.Builder state = TermsMapping.show(rulesOf(accepted, version), version);
      result.setState(update ? state : state.setLease(TermsMapping.hex(version.lease())));
    }
    if (done.applied() != null
        && host.views(accepted.account()).terms(done.subject()) instanceof ContractTerms terms) {
      Side side = terms.first() == accepted.account() ? Side.FIRST : Side.SECOND;
      StepResults.addRemarks(result, terms, side, done);
    }
    return result.build();
  }

  /** Empty if they are not known, and then the state is shown as bytes. */
  private String rulesOf(Accepted accepted, ContractVersion version) {
    if (accepted.command() instanceof Command.Open open) {
      return open.rules();
    }
    if (accepted.request().hasUpdate()) {
      return TermsMapping.rulesOf(accepted.request().getUpdate().getOperation());
    }
    // The record has just been written, and its terms need no further save, so this never waits.
    var terms = host.views(accepted.account()).terms(version.contract());
    return terms == null ? "" : terms.rules();
  }

  private void change(Accepted accepted, Summary summary, Consumer<Reply> callback) {
    Request request = accepted.request();
    Blob asked = CommandMapping.asked(request);
    Command command;
    try {
      if (request.hasPublish()) {
        Status.Listing listed = requireNonNull(host.directory().listing(accepted.account()));
        Profile next = PolicyMapping.change(listed, summary.withdrawnOffer(), request.getPublish());
        command = new Command.Publish(next, asked, listed.revision());
      } else {
        countersigning.checkApprovers(accepted.account(), request.getSetPolicy());
        Policy next = PolicyMapping.change(summary.policy(), request.getSetPolicy(), names);
        command = new Command.SetPolicy(next, asked);
      }
    } catch (ApiError | Malformed refused) {
      command = refuse(request, refused);
    }
    host.submit(
        accepted.account(),
        request.getRequestId(),
        askers.of(accepted.caller(), request, command),
        callback);
  }
}
