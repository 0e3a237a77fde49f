package org.keelrow.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Errors;
import org.keelrow.api.RequestIds;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.cli.client.FirstChoices.Earlier;
import org.keelrow.cli.text.Effects;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Failure.Exit;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.crypto.Hash;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends one command, and says how it ended or how to ask again. */
public final class Order {
  static final String NOTHING_SENT = "Nothing was sent.";

  private static final int AT_ONCE = 32;
  private static final Duration LEAST_WAIT = Duration.ofMillis(100);

  private static final String ASK_WITH_OPTIONS =
      "To hear how it ended, ask under the same id with the options that it left out, and with"
          + " numbers in place of names.";

  @Mixin private Session session;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      order = 82,
      defaultValue = "",
      description = "Makes a repeat safe: under one id it happens once. Default: a new id")
  private String requestId;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      order = 83,
      defaultValue = "30s",
      description = "How long to wait before saying that it is pending. Default: 30s")
  private Duration patience;

  /** Options that a repeat needs in order to be the same request. */
  private final List<String> pinned = new ArrayList<>();

  private int doneParts;
  private boolean newId;
  private @Nullable FirstChoices choices;

  /** What to do if an earlier run may have sent another form of the request. Empty if none can. */
  private String ifOtherForm = "";

  /** Whether its requests' ids come from the state, so that the node cannot be asked about them. */
  private boolean inParts;

  /** Whether the node has been asked for its doubts, or they have been confirmed away. */
  private boolean weighed;

  void noteWeighed() {
    weighed = true;
  }

  Session session() {
    return session;
  }

  /** Records the value that this run chose for an option that was left out. */
  void pin(String option, Object value) {
    pinned.addAll(List.of(option, value.toString()));
  }

  void pin(String flag) {
    pinned.add(flag);
  }

  /**
   * Learns what went before under a given id. Until then, a refusal that does not come from the
   * party is judged as if an earlier run had sent its request.
   */
  void resume() {
    if (!requestId.isEmpty()) {
      choices();
    }
  }

  /** The same for a command with a request for each contract that it finds. */
  void resumeInParts() {
    inParts = true;
    resume();
  }

  /** The same for a request that release 0.5.0 worked out from the state that it found. */
  void resumeOtherForm(String advice) {
    ifOtherForm = advice;
    resume();
  }

  /** The contract or lease that a name stood for in the first run under this id. */
  String chooseId(String name, Supplier<String> now) {
    ifOtherForm = ASK_WITH_OPTIONS;
    return choices().choose(name, () -> Hash.parse(now.get())).toString();
  }

  /** The number that the first run under this id worked out. See {@link FirstChoices#choose}. */
  long choose(String name, LongSupplier now) {
    ifOtherForm = ASK_WITH_OPTIONS;
    return choices().choose(name, () -> new Hash(now.getAsLong(), 0, 0, 0)).w0();
  }

  /** The same for the value of an option that was left out, which a printed repeat then gives. */
  long chooseOption(String option, String name, LongSupplier now) {
    long value = requestId.isEmpty() ? now.getAsLong() : choose(option + " " + name, now);
    pin(option, value);
    return value;
  }

  /**
   * The same for a value that the caller pins, and that a repeat may leave out. It is left out if
   * the node has the request but not its choices, since a guess could make it another request.
   */
  long chooseOr(long leftOut, String name, long now) {
    if (requestId.isEmpty()) {
      return now;
    }
    boolean unkept = choices().earlier() == Earlier.UNKNOWN;
    return unkept ? leftOut : choices().choose(name, () -> new Hash(now, 0, 0, 0)).w0();
  }

  private FirstChoices choices() {
    if (choices == null) {
      choices = new FirstChoices(session, id(), newId);
      // The first try of a printed repeat may be on its way, having kept nothing.
      if (!inParts
          && choices.earlier() == Earlier.NOTHING
          && RequestIds.ageMs(requestId).isEmpty()) {
        session.screen().effects().answered();
      }
    }
    return choices;
  }

  void send(Request.Builder request, Function<Result, String> done) {
    finish(execute(request, ""), done);
  }

  private void finish(Result result, Function<Result, String> done) {
    session.screen().effects().allDone();
    if (!session.json()) {
      session.screen().say(withRemarks(done.apply(result), result));
    }
  }

  private static String withRemarks(String words, Result done) {
    return done.getDetail().isEmpty() ? words : words + " " + Words.plain(done.getDetail());
  }

  /** For a request that only lets something happen. The command ends as that does. */
  void sendAndFollow(
      Request.Builder request,
      Runnable taken,
      Supplier<Result> outcome,
      Function<Result, String> done) {
    long giveUp = System.nanoTime() + patience.toNanos();
    check(request, "");
    if (!session.json()) {
      taken.run();
    }
    session.screen().effects().sending(advice());
    Result result = outcome.get();
    while (result.getOutcome() == Result.Outcome.PENDING && System.nanoTime() - giveUp < 0) {
      LockSupport.parkNanos(LEAST_WAIT.toNanos());
      result = outcome.get();
    }
    session.screen().effects().answered();
    finish(require(result), done);
  }

  /**
   * One of a command's requests.
   *
   * @param id is added to the command's request id, so a repeat must give it again
   */
  record Part(String label, String id, Request.Builder request) {
    private String suffix() {
      return id.isEmpty() ? "" : "/" + id;
    }
  }

  /** With the id under which an earlier run may have sent it. */
  Part underItsId(Part part) {
    return requestId.isEmpty()
        ? part
        : new Part(part.label, part.id, part.request.clone().setRequestId(idOf(part.suffix())));
  }

  /** Sends all before any is waited for, and says how each ended. Returns only if all are done. */
  void sendAll(List<Part> parts, Function<Result, String> done) {
    List<Request> requests =
        parts.stream().map(part -> identified(part.request, part.suffix())).toList();
    var client = session.client();
    session.screen().effects().sending(advice());
    long giveUp = System.nanoTime() + patience.toNanos();
    List<Result> results =
        requests.stream()
            .gather(
                Gatherers.mapConcurrent(
                    AT_ONCE, request -> Map.entry(request, client.execute(request, Duration.ZERO))))
            .toList()
            .stream()
            .gather(
                Gatherers.mapConcurrent(
                    AT_ONCE,
                    first ->
                        first.getValue().getOutcome() == Result.Outcome.PENDING
                            ? client.execute(
                                first.getKey(),
                                Duration.ofNanos(
                                    Math.max(LEAST_WAIT.toNanos(), giveUp - System.nanoTime())))
                            : first.getValue()))
            .toList();
    results.stream().findFirst().ifPresent(this::requireStanding);
    long doneRows = results.stream().filter(row -> row.getOutcome() == Result.Outcome.DONE).count();
    session.screen().effects().answered();
    if (doneRows > 0) {
      session.screen().effects().partlyDone("Done: " + Words.count(doneRows, "row") + ".");
    }
    List<Failure> failures = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      Result result = results.get(i);
      String words = Words.of(result.getOutcome()) + ", " + Words.plain(result.getDetail());
      try {
        words = withRemarks(done.apply(require(result)), result);
      } catch (Failure failure) {
        failures.add(failure);
      }
      if (!session.json()) {
        session.screen().say(parts.get(i).label + ": " + words);
      }
    }
    // What may still happen matters most, since it must not be entered again.
    failures.sort(Comparator.comparing(failure -> failure.exit() != Exit.PENDING));
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  /**
   * Returns only if it is done.
   *
   * @param part tells apart the requests of a command that makes several
   */
  Result execute(Request.Builder request, String part) {
    Result result = attempt(request, part);
    if (result.getOutcome() == Result.Outcome.DONE) {
      session
          .screen()
          .effects()
          .partlyDone(
              "Done before that: " + Words.count(++doneParts, "request") + " of this command.");
    }
    return require(result);
  }

  /** The same for a request that changes nothing, and that is shown only if it is not done. */
  Result check(Request.Builder request, String part) {
    Result result = attempt(request, part);
    return result.getOutcome() == Result.Outcome.DONE ? result : require(result);
  }

  private Result attempt(Request.Builder request, String part) {
    Request sent = identified(request, part);
    Effects effects = session.screen().effects();
    effects.sending(advice());
    long began = System.nanoTime();
    Result result;
    try {
      result = session.client().execute(sent, patience);
    } catch (StatusRuntimeException turnedAway) {
      // Only a first attempt throws, so under a new id nothing has reached the party.
      // Nor has it under any id, if the node cannot read the request.
      if (newId || Errors.codeOf(turnedAway) == ErrorCode.INVALID) {
        effects.answered();
      }
      throw turnedAway;
    }
    if (result.getOutcome() == Result.Outcome.DONE) {
      VitalsCommand.explainIfSlow(session, sent.getRequestId(), began);
    }
    requireStanding(result);
    effects.answered();
    return result;
  }

  /** Throws if the token is another party's, whose refusal says nothing of an earlier run. */
  private void requireStanding(Result result) {
    if (!newId && result.getCode() == ErrorCode.FORBIDDEN) {
      var _ = session.calls().getSummary(PartyQuery.newBuilder().setParty(session.party()).build());
    }
  }

  private Request identified(Request.Builder request, String part) {
    if (!weighed && Confirmation.isADeal(request)) {
      throw new IllegalStateException("a command must have its deal weighed before it sends that");
    }
    // With the node down or the token wrong, nothing is sent and so nothing is pending.
    session.status();
    if (choices != null && !choices.save()) {
      throw new Failure(
          Exit.PENDING,
          "Another run under this request id is ahead of this one. To hear how it ends, run the"
              + " same command again.");
    }
    return request.setParty(session.party()).setRequestId(idOf(part)).build();
  }

  /** If the part would make a good id too long, a digest stands for both. */
  private String idOf(String part) {
    String whole = id() + part;
    if (fits(whole) || !fits(id())) {
      return whole;
    }
    return "part/" + Hash.of(whole.getBytes(UTF_8));
  }

  private static boolean fits(String id) {
    return id.getBytes(UTF_8).length <= RequestIds.MAX_BYTES;
  }

  private String id() {
    if (requestId.isEmpty()) {
      requestId = RequestIds.next();
      newId = true;
      pin("--request-id", requestId);
    }
    return requestId;
  }

  private Result require(Result result) {
    if (session.json()) {
      session.screen().json(result);
    }
    return switch (result.getOutcome()) {
      case DONE -> result;
      case FAILED -> throw failureOf(result);
      default ->
          throw new Failure(
              Exit.PENDING, "Pending: %s%n%s".formatted(Words.plain(result.getDetail()), advice()));
    };
  }

  private Failure failureOf(Result result) {
    if (result.getCode() == ErrorCode.REQUEST_REUSED
        && !ifOtherForm.isEmpty()
        && (choices().earlier() == Earlier.UNKNOWN || (inParts && !newId))) {
      return new Failure(
          Exit.PENDING,
          "This request id has been used (REQUEST_REUSED), perhaps by this command, but the node has"
              + " not kept what that run chose. "
              + ifOtherForm);
    }
    return Problems.of(result.getCode(), result.getDetail());
  }

  private String advice() {
    return "It may still happen. To hear how it ends, run:%n  %s".formatted(repeat());
  }

  private String repeat() {
    List<String> words = new ArrayList<>(session.screen().arguments());
    words.addAll(words.contains("--") ? words.indexOf("--") : words.size(), pinned);
    words.addFirst(System.getProperty("keelrow.command", "keelrow"));
    return words.stream().map(Words::quoted).collect(joining(" "));
  }
}
