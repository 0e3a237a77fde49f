package org.keelrow.node.api.access;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.AuditEntryOrBuilder;
import org.keelrow.api.v1.AuditPage;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.net.Problem;
import org.keelrow.net.Problems;
import org.keelrow.node.AuditTrail;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Page;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refused;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records who did what with which token. */
public final class Audit implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Audit.class);
  private static final Duration SYNC_GAP = Duration.ofMillis(500);
  private static final int SYNCS_PER_COUNT = 120;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long MOST_BYTES_A_DAY = 64 << 20;
  private static final long BYTES_A_DAY_OVER_QUOTA = 1 << 20;
  private static final int RESERVED_A_DAY = 32;
  private static final int REMEMBERED = 10_000;
  private static final String UNSAVED = "audit_unsaved";

  /** After a look for outcomes, it rests this many times as long as that took. */
  private static final int REST = 20;

  private record Actor(Caller caller, int account) {}

  /** One token's command. A client can make two keys alike, but not all of this. */
  private record Identity(String token, String requestId, long key, long digest) {
    Identity(AuditEntryOrBuilder entry) {
      this(entry.getToken(), entry.getRequestId(), entry.getKey(), entry.getDigest());
    }
  }

  private record Counts(long marks, long payments, long cents) {
    Counts plus(Counts more) {
      long sum = cents + more.cents;
      return new Counts(marks + more.marks, payments + more.payments, sum < 0 ? cents : sum);
    }
  }

  private final AuditTrail trail;
  private final AuditLog log;
  private final Host host;
  private final Tokens tokens;
  private final LateOutcomes late;
  private final Names names;
  private final Problems problems;
  private final Map<Actor, Counts> counts = new ConcurrentHashMap<>();
  private final Map<String, AtomicLong> bytesToday = new ConcurrentHashMap<>();
  private final Map<List<Object>, Integer> reservedToday = new ConcurrentHashMap<>();

  /** Whether each recent command has ended. A client repeats a pending one many times. */
  private final Map<Identity, Boolean> recent =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED).<Identity, Boolean>build().asMap();

  private volatile boolean closed;

  private boolean resumed;
  private final Supplier<Boolean> earlierUse = Suppliers.memoize(this::readEarlierUse);

  public Audit(Access access, Tokens tokens) {
    this.trail = access.host().trail();
    this.log = new AuditLog(trail);
    this.tokens = tokens;
    this.host = access.host();
    this.names = access.names();
    this.problems = host.problems();
    this.late = new LateOutcomes(host);
  }

  public void start() {
    trail.beforeStop(this::close);
    Thread.ofPlatform().name("audit").daemon().start(this::keepWriting);
    Thread.ofPlatform().name("audit-outcomes").daemon().start(this::keepFollowing);
  }

  /** Marks and payments come by the thousand each second, so they are only counted. */
  public static boolean isCounted(Request request) {
    Operation operation = request.getUpdate().getOperation();
    return operation.hasMark() || operation.hasPay();
  }

  /** The same for each repeat of a request. It is for readers, and too short to rely on. */
  public static long keyOf(int account, Request request) {
    Request same = request.toBuilder().clearParty().clearTag().clearWaitMs().clearAgeMs().build();
    return Hash.of(same.toByteArray()).w0() + account;
  }

  public void count(Caller caller, int account, Request request) {
    long cents = request.getUpdate().getOperation().getPay();
    Counts one = cents == 0 ? new Counts(1, 0, 0) : new Counts(0, 1, cents);
    counts.merge(new Actor(caller, account), one, Counts::plus);
  }

  /** No token may fill the disk with its trail, nor act without one. */
  public void requireRoom(Caller caller) {
    if (caller.token().getRole() == Role.OPERATOR) {
      return;
    }
    if (TradingLimits.applyTo(caller) && host.health().state() == Host.State.SERVING) {
      var _ = earlierUse.get();
    }
    if (log.isBehind()) {
      throw new ApiError(ErrorCode.OVERLOADED, "the audit trail waits for the keepers");
    }
    if (bytesOf(caller.token().getId()).get() > MOST_BYTES_A_DAY) {
      throw new ApiError(
          ErrorCode.OVERLOADED, "this token has filled its 64 MiB of today's audit trail");
    }
  }

  /** The same for a command. Over its quota, a node keeps what room is left to protect money. */
  public void requireRoom(Caller caller, @Nullable ReservedPlace place) {
    requireRoom(caller);
    if (place == null && bytesOf(caller.token().getId()).get() > BYTES_A_DAY_OVER_QUOTA) {
      requireQuota();
    }
  }

  /** For a command that has found no room: uses one of its place's entries, if any is left. */
  public boolean takeReserved(Caller caller, ReservedPlace place) {
    return !log.isFarBehind()
        && reservedToday.merge(List.of(caller.token().getId(), place), 1, Integer::sum)
            <= RESERVED_A_DAY;
  }

  /** For what adds records, and can wait. */
  public void requireQuota() {
    if (host.isOverQuota()) {
      throw new ApiError(ErrorCode.OVERLOADED, "the node is over its quota at its keepers");
    }
  }

  public AuditEntry.Builder entryFor(Caller caller, int account, Request request) {
    return by(caller, AuditEntry.newBuilder())
        .setParty(names.nameOf(account))
        .setAction(actionOf(request))
        .setRequestId(request.getRequestId());
  }

  /** Whether the trail has this command, so that a repeat adds nothing but its outcome. */
  public boolean has(AuditEntry command) {
    return recent.containsKey(new Identity(command)) || late.follows(command);
  }

  /** The command reaches its party. A try that is turned away before that leaves no entry. */
  public void asked(AuditEntry command, Request request) {
    if (!late.follows(command) && recent.putIfAbsent(new Identity(command), false) == null) {
      add(command.toBuilder().setRequest(request));
    }
  }

  /** Records a command's outcome, or else goes on looking for it. */
  public void answered(AuditEntry command, Reply reply) {
    AuditEntry.Builder entry = command.toBuilder().clearDigest().clearContract().clearAtRisk();
    if (reply instanceof Reply.Done done) {
      entry.setOutcome(Outcome.DONE).setDetail(TermsMapping.hex(done.subject()));
      entry.setAtRisk(atRisk(command));
    } else if (reply instanceof Reply.Failed failed && !failed.code().isTransient()) {
      entry.setOutcome(Outcome.FAILED).setDetail(failed.code() + ": " + failed.detail());
    } else {
      late.note(command);
      return;
    }
    late.note(entry.build());
    Caller caller = tokens.withId(entry.getToken());
    if (caller != null && TradingLimits.applyTo(caller)) {
      caller.earlierUse().read(entry.build());
    }
    if (!Boolean.TRUE.equals(recent.put(new Identity(command), true))) {
      add(entry);
    }
  }

  /** A command that the token was not allowed. */
  public void forbidden(Caller caller, Request request, String why) {
    // A flood of these is cut short, so that it leaves room for what the token really does.
    if (bytesOf(caller.token().getId()).get() <= MOST_BYTES_A_DAY / 4 && !log.isBehind()) {
      AuditEntry.Builder entry =
          AuditEntry.newBuilder().setParty(caller.token().getParty()).setAction(actionOf(request));
      add(caller, entry.setOutcome(Outcome.FAILED).setDetail("FORBIDDEN: " + why));
    }
  }

  /** For what is not a command. The entry has the party, the action and the detail. */
  public void done(Caller caller, AuditEntry.Builder entry) {
    add(caller, entry.setOutcome(Outcome.DONE));
  }

  /** The same before it has happened, in case it is cut short. */
  public void begun(Caller caller, AuditEntry.Builder entry) {
    add(caller, entry);
  }

  /** Blocks. With no party, it gives everyone's entries. */
  AuditPage page(@Nullable String party, AuditQuery query) {
    if (query.getPageToken().isEmpty()) {
      findOutcomes();
    }
    writeCounts();
    sync();
    Page page = new Page(query.getPageSize());
    AuditPage.Builder found = AuditPage.newBuilder();
    log.scan(
        query.getPageToken(),
        query.getSinceMs(),
        page.visitor(
            AuditLog.Found::place,
            one ->
                one.entry().getTimeMs() >= query.getSinceMs()
                    && (party == null || party.equals(one.entry().getParty()))
                    && (query.getToken().isEmpty()
                        || query.getToken().equals(one.entry().getToken())),
            one -> {
              found.addEntries(one.entry());
              page.count(one.entry());
            }));
    return found.setNextPageToken(page.nextToken()).build();
  }

  /** Only a trail from before an upgrade in the last 24 hours can have any. */
  private boolean readEarlierUse() {
    long since = System.currentTimeMillis() - DAY_MS;
    AtomicBoolean any = new AtomicBoolean();
    trail.scan(0, AuditTrail.FIRST, since, _ -> any.getAndSet(true));
    if (any.get()) {
      Map<String, Caller> callers = tokens.byId();
      replay(
          since,
          entry -> {
            if (callers.get(entry.getToken()) instanceof Caller caller) {
              caller.earlierUse().read(entry);
            }
          });
    }
    return any.get();
  }

  /** Visits earlier runs' entries since a time, and perhaps some before. */
  private void replay(long sinceMs, Consumer<AuditEntry> visitor) {
    AuditTrail.Batch last = trail.lastOfEarlierRuns();
    trail.scan(
        0,
        last == null ? AuditTrail.FIRST : last.number() + 1,
        sinceMs,
        batch -> {
          batch.entries().forEach(visitor);
          return true;
        });
  }

  @Override
  public void close() {
    closed = true;
    writeCounts();
    sync();
  }

  /** The party has just written or read its count, so this does not wait for the disk. */
  private long atRisk(AuditEntry command) {
    Caller caller = tokens.withId(command.getToken());
    Integer account = host.directory().accountNamed(command.getParty());
    if (caller == null || account == null || !TradingLimits.applyTo(caller)) {
      return 0;
    }
    try {
      return host.views(account).tokenUse(command.getToken(), command.getRequestId());
    } catch (Refused stopping) {
      return 0;
    }
  }

  static String actionOf(Request request) {
    return request.getCommandCase().name().toLowerCase(Locale.ROOT);
  }

  private static AuditEntry.Builder by(Caller caller, AuditEntry.Builder entry) {
    return entry.setToken(caller.token().getId()).setLabel(caller.token().getLabel());
  }

  private void add(Caller caller, AuditEntry.Builder entry) {
    add(by(caller, entry));
  }

  private void add(AuditEntry.Builder entry) {
    AuditEntry whole = entry.setTimeMs(System.currentTimeMillis()).build();
    bytesOf(whole.getToken()).addAndGet(whole.getSerializedSize());
    log.add(whole);
  }

  private AtomicLong bytesOf(String token) {
    return bytesToday.computeIfAbsent(token, _ -> new AtomicLong());
  }

  private void keepFollowing() {
    while (!closed) {
      long began = System.nanoTime();
      findOutcomes();
      Uninterruptibles.sleepUninterruptibly(SYNC_GAP.plusNanos(REST * (System.nanoTime() - began)));
    }
  }

  /** The first time, it also takes up what was pending when the node last stopped. */
  private synchronized void findOutcomes() {
    try {
      if (host.health().state() == Host.State.SERVING) {
        if (!resumed) {
          resume();
          resumed = true;
        }
        late.sweep(this::answered);
      }
    } catch (Refused stoppingOrLackingHistory) {
      // The next look, or the next start, goes on from the trail.
    } catch (RuntimeException e) {
      LOG.warn("The audit trail may lack the outcomes of some pending commands: {}", e.toString());
    }
  }

  /** A restart gives no token a new day, and an ask stands for half a lease length at most. */
  private void resume() {
    var _ = earlierUse.get();
    long today = System.currentTimeMillis() / DAY_MS * DAY_MS;
    AuditTrail.Batch last = trail.lastOfEarlierRuns();
    Params params = host.network().params();
    long pendingSince =
        last == null ? 0 : last.latestMs() - (long) params.lease() * params.blockMs();
    Map<String, Long> bytes = new HashMap<>();
    replay(
        Math.min(today, pendingSince),
        entry -> {
          late.note(entry);
          if (entry.getTimeMs() >= today) {
            bytes.merge(entry.getToken(), (long) entry.getSerializedSize(), Long::sum);
          }
        });
    bytes.forEach((token, used) -> bytesOf(token).addAndGet(used));
  }

  private void keepWriting() {
    long day = System.currentTimeMillis() / DAY_MS;
    for (long round = 1; !closed; round++) {
      long began = System.nanoTime();
      boolean withMarks = round % SYNCS_PER_COUNT == 0;
      writeCounts(made -> withMarks || made.payments > 0);
      sync();
      if (day != System.currentTimeMillis() / DAY_MS) {
        day = System.currentTimeMillis() / DAY_MS;
        bytesToday.clear();
        reservedToday.clear();
      }
      Uninterruptibles.sleepUninterruptibly(SYNC_GAP.minusNanos(System.nanoTime() - began));
    }
  }

  private void writeCounts() {
    writeCounts(_ -> true);
  }

  private void writeCounts(Predicate<Counts> isDue) {
    for (Map.Entry<Actor, Counts> count : counts.entrySet()) {
      Actor actor = count.getKey();
      Counts made = isDue.test(count.getValue()) ? counts.remove(actor) : null;
      if (made != null) {
        String detail =
            "asked for %d marks, and %d payments of %d cents in all, repeats included"
                .formatted(made.marks, made.payments, made.cents);
        var entry = AuditEntry.newBuilder().setParty(names.nameOf(actor.account));
        add(actor.caller, entry.setAction("updates").setDetail(detail));
      }
    }
  }

  private void sync() {
    try {
      if (!log.save()) {
        problems.raise(Problem.warning(UNSAVED, "cannot save its audit trail"));
        return;
      }
    } catch (Refused startingOrStopping) {
      return;
    }
    problems.clear(UNSAVED);
    long lost = log.takeDropped();
    if (lost > 0) {
      var gap = AuditEntry.newBuilder().setTimeMs(System.currentTimeMillis()).setAction("gap");
      log.add(gap.setDetail(lost + " entries were lost while the keepers were behind").build());
    }
  }
}
