package org.keelrow.node.api.commands;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.node.Host;
import org.keelrow.node.Revocable;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Askers;
import org.keelrow.node.api.access.Audit;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.ReservedPlace;
import org.keelrow.node.api.access.Share;
import org.keelrow.node.api.access.Tokens;
import org.keelrow.node.api.access.TradingLimits;
import org.keelrow.node.api.books.StepResults;
import org.keelrow.node.api.common.ApiError;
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
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Gives requests to their parties, and words the replies as results. */
public final class Commands {
  private static final int QUOTES_A_PARTY = 4096;
  private static final int DEFAULT_WAIT_MS = 30_000;
  private static final Duration SUMMARY_LIMIT = Duration.ofSeconds(5);
  private static final String REPEAT = "; repeat the request under the same id";
  private static final Reply WAIT_ELAPSED = new Reply.Pending("no outcome yet" + REPEAT);

  private final Host host;
  private final Names names;
  private final Audit audit;
  private final QuotedRates quoted;
  private final OtherParties others;
  private final Waits waits;
  private final Askers askers;
  private final Countersigning countersigning;
  private final Set<Change> changing = ConcurrentHashMap.newKeySet();
  private final Tries<Accepted> tries = new Tries<>();
  private final Refusals refusals;
  private final WaitingAsks asks;
  private final RequestChecks checks;

  /** A change that reads a value first. One at a time, so that none undoes another. */
  private record Change(int account, Request.CommandCase kind) {}

  /**
   * A request that has passed every check.
   *
   * @param id the contract that an open will make, or that its first try made; otherwise empty
   * @param entry what its entries in the audit trail share; null if it is only counted there
   * @param place null unless it protects money
   * @param early whether it came before the node served, and so before its records could revoke the
   *     token
   * @param flawed whether it is refused for what another try under its id need not share
   */
  public record Accepted(
      Caller caller,
      Request request,
      int account,
      Command command,
      String id,
      @Nullable AuditEntry entry,
      @Nullable ReservedPlace place,
      boolean early,
      boolean flawed,
      Waits.Wait waited) {
    public boolean isBulk() {
      return request.getBulk() && command instanceof Command.Update;
    }

    /** Whatever it says of itself, it is protective only while it holds its place. */
    Urgency urgency(boolean holdsItsPlace) {
      if (isBulk()) {
        return Urgency.BULK;
      } else if (holdsItsPlace) {
        return Urgency.PROTECTIVE;
      }
      return Urgency.of(command).isAMark() ? Urgency.MARK : Urgency.ORDINARY;
    }

    public long waitMs() {
      return request.getWaitMs() == 0 ? DEFAULT_WAIT_MS : request.getWaitMs();
    }

    /** Whether its party would take the one for a repeat of the other. */
    boolean asksTheSameAs(Accepted other) {
      if (command instanceof Command.Once own && other.command instanceof Command.Once others) {
        return Arrays.equals(own.encode(), others.encode())
            && Objects.equals(namedPpm(), other.namedPpm());
      }
      return command.equals(other.command)
          && CommandMapping.asked(request).equals(CommandMapping.asked(other.request));
    }

    private @Nullable Long namedPpm() {
      return command instanceof Command.Priced priced ? priced.scope().namedPpm() : null;
    }
  }

  public Commands(Host host, Access access, Audit audit, Tokens tokens) {
    this.audit = audit;
    this.host = host;
    this.names = access.names();
    this.quoted = new QuotedRates(host, QUOTES_A_PARTY);
    this.refusals = new Refusals(access, tries);
    this.asks = new WaitingAsks(host);
    this.others = new OtherParties(access, refusals);
    this.checks = new RequestChecks(refusals, audit, quoted, others, asks);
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

  public Tries<Accepted> tries() {
    return tries;
  }

  WaitingAsks asks() {
    return asks;
  }

  public QuotedRates quoted() {
    return quoted;
  }

  /** Throws for a request that is refused, which {@link #refusal} then words. */
  public Accepted accept(Caller caller, Request request) {
    return checks.accept(caller, request, false);
  }

  /** The same, and finds the contract that a reference names. It blocks. */
  public Accepted acceptByReference(Caller caller, Request request) {
    return checks.accept(caller, request, true);
  }

  /** The callback gets one reply, on any thread, unless the try {@link Try#leave leaves} first. */
  public Try submit(Accepted accepted, Share share, Consumer<Reply> callback) {
    Try attempt = new Try(this, accepted, share, callback);
    attempt.start();
    return attempt;
  }

  /** Gives the one try that is under way to its party. */
  void give(Accepted accepted, Urgency urgency, Consumer<Reply> callback) {
    Consumer<Reply> noted =
        reply -> {
          try {
            asks.onReply(accepted, reply);
            if (accepted.entry() instanceof AuditEntry entry && accepted.waited().wasTaken) {
              audit.answered(entry, reply);
            }
          } finally {
            callback.accept(reply);
          }
        };
    try {
      give(accepted, asks.onSent(accepted), urgency, noted);
    } catch (RuntimeException failure) {
      // With no reply, every repeat would wait for this try for good.
      noted.accept(new Reply.Failed(Refusal.NOT_READY, ApiError.of(failure).detail()));
    }
  }

  private void give(Accepted accepted, Command command, Urgency urgency, Consumer<Reply> callback) {
    Request request = accepted.request();
    if (command instanceof Command.Countersign) {
      countersigning.submit(
          accepted, (decision, reply) -> offer(accepted, decision, urgency, reply), callback);
      return;
    }
    if (command instanceof Command.WithdrawAsk(var contract, long ask, var reason, _)) {
      var waiting = asks.on(accepted.account(), contract);
      offer(accepted, new Command.WithdrawAsk(contract, ask, reason, waiting), urgency, callback);
      return;
    }
    if (command instanceof Command.Update mark && MarkAges.isNeededFor(request)) {
      new MarkAges(host)
          .submit(
              accepted.account(),
              request.getRequestId(),
              mark,
              urgency,
              aged -> askers.of(accepted.caller(), request, aged),
              whileAllowed(accepted, callback));
      return;
    }
    if (command instanceof Command.ToIssuer(Item item, _)) {
      var _ =
          host.ledger()
              .rehearse(accepted.account(), item)
              .whenComplete(
                  (_, refused) ->
                      offer(
                          accepted,
                          new Command.ToIssuer(item, refused == null ? null : objection(refused)),
                          urgency,
                          callback));
      return;
    }
    if (!(command instanceof Command.Summarise)) {
      offer(accepted, command, urgency, callback);
      return;
    }
    Change change = new Change(accepted.account(), request.getCommandCase());
    if (!changing.add(change)) {
      callback.accept(new Reply.Failed(Refusal.OVERLOADED, "an earlier change is under way"));
      return;
    }
    onTaken(accepted);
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

  private void offer(
      Accepted accepted, Command command, Urgency urgency, Consumer<Reply> callback) {
    Request request = accepted.request();
    Caller caller = accepted.caller();
    Revocable reply = whileAllowed(accepted, callback); // Before the token's limits are read.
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
        urgency,
        reply);
  }

  private Revocable whileAllowed(Accepted accepted, Consumer<Reply> callback) {
    Caller caller = accepted.caller();
    AccessToken token = caller.token();
    return new Revocable(() -> caller.mayDoLessThan(token), () -> onTaken(accepted), callback);
  }

  private void onTaken(Accepted accepted) {
    if (accepted.entry() instanceof AuditEntry entry) {
      accepted.waited().wasTaken = true;
      audit.asked(entry, accepted.request());
    }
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
          yield refusals.word(result, new ApiError(ErrorCode.NOT_READY, "the node is stopping"));
        }
      }
      case Reply.Pending pending ->
          result.setOutcome(Result.Outcome.PENDING).setDetail(inWords(accepted, pending)).build();
      case Reply.Failed failed when failed.code().isTransient() ->
          refusals.word(
              result.setRetryAfterMs(RetryTimes.after(accepted.request(), failed.retryAfterMs())),
              new ApiError(ApiError.codeOf(failed.code()), failed.detail()));
      case Reply.Failed failed when accepted.flawed() && failed.code() == Refusal.REQUEST_REUSED ->
          refusals.word(
              result,
              ApiError.invalid(((Command.Refuse) accepted.command()).why().detail())
                  .withholding("repeat it as it was first sent"));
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
    return refusals.word(Result.newBuilder().setTag(request.getTag()), ApiError.of(failure));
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
    if (done.started() instanceof Reply.Failed failed && !failed.code().isTransient()) {
      result.setDetail("It is approved, but it failed: %s.".formatted(failed.detail()));
    } else if (done.started() != null) {
      result.setDetail(
          done.started() instanceof Reply.Done ? "It has happened." : "It is still under way.");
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
      command = RequestChecks.refuse(request, refused);
    }
    host.submit(
        accepted.account(),
        request.getRequestId(),
        askers.of(accepted.caller(), request, command),
        callback);
  }
}
