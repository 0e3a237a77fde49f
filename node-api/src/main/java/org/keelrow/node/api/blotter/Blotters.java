package org.keelrow.node.api.blotter;

import static java.util.stream.Collectors.joining;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.TextFormat;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.BlotterPage;
import org.keelrow.api.v1.BlotterQuery;
import org.keelrow.api.v1.BlotterReceipt;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.api.v1.BlotterTotals;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Askers;
import org.keelrow.node.api.access.Audit;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.TradingLimits;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Notes;
import org.keelrow.node.api.common.Page;
import org.keelrow.node.api.common.QueryThreads;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.KnownMonths;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The hosted parties' blotters: reads them, and keeps each matching on a thread of its own. */
public final class Blotters implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Blotters.class);
  private static final int IDS_AUDITED = 1000;
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  private final Host host;
  private final Names names;
  private final Map<Integer, Blotter> blotters = new ConcurrentHashMap<>();
  private final Audit audit;
  private final Predicate<String> isRevoked;

  /** A file takes many times its size while it is read, so the node reads one at a time. */
  private final Semaphore imports = new Semaphore(1, true);

  private volatile boolean closed;

  public Blotters(Host host, Names names, Audit audit, Predicate<String> isRevoked) {
    this.isRevoked = isRevoked;
    this.audit = audit;
    this.host = host;
    this.names = names;
  }

  /** Once the node serves, goes on with every blotter that was saved. */
  public void resume() {
    Thread.startVirtualThread(
        () -> {
          while (!closed && host.health().state() != Host.State.SERVING) {
            Uninterruptibles.sleepUninterruptibly(POLL);
          }
          if (!closed) {
            host.accounts().forEach(this::resume);
          }
        });
  }

  public BlotterReceipt upload(Caller caller, int account, BlotterUpload upload) {
    audit.requireRoom(caller);
    if (!upload.getDryRun()) {
      audit.requireQuota();
    }
    imports.acquireUninterruptibly();
    try {
      return ApiError.changing(
          () ->
              of(account)
                  .upload(
                      upload,
                      tokenOf(caller),
                      change -> admit(caller, account, upload, change),
                      (rows, risk) -> save(caller, account, rows, risk)));
    } finally {
      imports.release();
    }
  }

  /** Every operator's token has the same id, and each copy of a node has its own. */
  private String tokenOf(Caller caller) {
    AccessToken token = caller.token();
    return tiesRowsToTokens() && token.getRole() != AccessToken.Role.OPERATOR ? token.getId() : "";
  }

  private boolean tiesRowsToTokens() {
    return host.directory().edition().tiesRowsToTokens();
  }

  /** Blocks until nothing more can be signed for the rows of a token that has been revoked. */
  public AccessToken afterRevocation(AccessToken token) {
    try {
      if (tiesRowsToTokens()
          && names.optional("party", token.getParty()) instanceof Integer account
          && host.accounts().contains(account)) {
        resume(account);
        if (blotters.get(account) instanceof Blotter blotter) {
          blotter.takeBackFor(token.getId());
        }
      }
      return token;
    } catch (RuntimeException failure) {
      throw new ApiError(
          ErrorCode.NOT_READY,
          "the token is revoked, but its blotter rows may have offers out until they have expired: "
              + ApiError.of(failure).detail()
              + Errors.UNDECIDED);
    }
  }

  public BlotterRow cancel(Caller caller, int account, String tradeId) {
    audit.requireRoom(caller);
    BlotterRow row = ApiError.changing(() -> of(account).cancel(tradeId, caller::requireValid));
    audit.done(caller, entry(account, "cancel_blotter_row").setDetail(tradeId));
    return row;
  }

  /** A row opens with no more approval, so the whole file must fit a trading token's limit. */
  private void admit(Caller caller, int account, BlotterUpload upload, TradeImport change) {
    // The import may have waited for others, and this is its last moment to be refused.
    caller.requireValid();
    if (TradingLimits.applyTo(caller)) {
      var fixings =
          new KnownMonths(host.directory().datedFixings(host.network().params().blockMs()));
      for (TradeNote row : change.changes()) {
        if (change.starts(row)) {
          TradingLimits.weighRow(
              caller, row.id(), change.terms(row), row.trade().buying(), fixings);
        }
      }
      count(
          caller, account, List.of(), change.riskAtRate(change.changes(), host.network().params()));
    }
    new Askers(host)
        .permit(
            caller,
            account,
            "import_blotter",
            () -> inWords(upload, change),
            change.riskAtRate(change.changes(), host.network().params()));
    if (change.changes().isEmpty()) {
      audit.done(caller, importEntry(account, List.of(), "changed"));
    } else {
      audit.begun(caller, importEntry(account, change.changes(), "to change"));
    }
  }

  /** Without what may differ when the same file is imported again. */
  private String inWords(BlotterUpload upload, TradeImport change) {
    long ms = upload.getLifetimeMs();
    StringBuilder words =
        new StringBuilder("new, amended and renewed rows wait to be matched for ")
            .append(ms == 0 ? "a day" : "lifetime_ms: " + ms)
            .append('\n');
    for (TradeNote row : change.changes()) {
      var terms = row.show(names).toBuilder().clearState().clearDetail().clearContract();
      words.append(
          "%s a %s: %s\n"
              .formatted(
                  row.state() == State.CANCELLED ? "cancel" : change.starts(row) ? "enter" : "keep",
                  row.trade().buying() ? "purchase" : "sale",
                  TextFormat.printer().emittingSingleLine(true).printToString(terms).strip()));
    }
    return words.toString();
  }

  private AuditEntry.Builder importEntry(int account, List<TradeNote> rows, String what) {
    String ids = rows.stream().map(TradeNote::id).limit(IDS_AUDITED).collect(joining(" "));
    return entry(account, "import_blotter").setDetail(rows.size() + " rows " + what + ": " + ids);
  }

  /** Each part is saved with its own count, so an import that is cut short counts no more. */
  private void save(Caller caller, int account, List<TradeNote> rows, LongUnaryOperator risk) {
    long atRisk = 0;
    try {
      if (TradingLimits.applyTo(caller)) {
        atRisk = count(caller, account, rows, risk);
      } else {
        new Notes(host, account).put(Blotter.encoded(rows));
      }
    } catch (Refused refused) {
      // Another deal may have taken the room since, and earlier parts stand.
      throw refused.code() == Refusal.FORBIDDEN
          ? Refusal.OVERLOADED.because(refused.detail())
          : refused;
    }
    audit.done(caller, importEntry(account, rows, "changed").setAtRisk(atRisk));
  }

  private long count(Caller caller, int account, List<TradeNote> rows, LongUnaryOperator risk) {
    var count = new Command.CountOpens(TradingLimits.of(host, caller), risk, Blotter.encoded(rows));
    return new Notes(host, account).save("blotter-import/" + UUID.randomUUID(), count).number();
  }

  private AuditEntry.Builder entry(int account, String action) {
    return AuditEntry.newBuilder().setParty(names.nameOf(account)).setAction(action);
  }

  private Blotter of(int account) {
    return blotters.computeIfAbsent(
        account,
        _ -> {
          Blotter blotter = new Blotter(host, names, account, InstantSource.system(), isRevoked);
          Thread.startVirtualThread(() -> keepMatching(account, blotter));
          return blotter;
        });
  }

  public BlotterPage page(int account, BlotterQuery query) {
    Page page = new Page(query.getPageSize());
    BlotterPage.Builder found = BlotterPage.newBuilder();
    var visitor =
        page.<TradeNote>visitor(
            TradeNote::id,
            note ->
                !query.getUnmatchedOnly()
                    || (note.state() != State.OPENED && note.state() != State.CANCELLED),
            note -> found.addRows(note.show(names)));
    String from = Inputs.text("page_token", query.getPageToken(), TradeNote.MAX_LABEL);
    TradeNote.visit(new Notes(host, account), from, visitor);
    return found.setNextPageToken(page.nextToken()).build();
  }

  /** Visits the contract and the book of each row that has both. */
  public void books(int account, BiConsumer<Hash, String> visitor) {
    TradeNote.visit(
        new Notes(host, account),
        "",
        note -> {
          if (!note.book().isEmpty() && !note.contract().isZero()) {
            visitor.accept(note.contract(), note.book());
          }
          return true;
        });
  }

  public BlotterTotals totals(int account) {
    BlotterTotals.Builder totals = BlotterTotals.newBuilder();
    TradeNote.visit(
        new Notes(host, account),
        "",
        note -> {
          switch (note.state()) {
            case OPENED -> totals.setOpened(totals.getOpened() + 1);
            case ENTERED, OPENING -> totals.setUnderWay(totals.getUnderWay() + 1);
            case CANCELLED -> totals.setCancelled(totals.getCancelled() + 1);
            default -> totals.setUnmatched(totals.getUnmatched() + 1);
          }
          return true;
        });
    return totals.build();
  }

  @Override
  public void close() {
    closed = true;
  }

  private void resume(int account) {
    TradeNote.visit(
        new Notes(host, account),
        "",
        _ -> {
          of(account);
          return false;
        });
  }

  private void keepMatching(int account, Blotter blotter) {
    while (!closed) {
      Uninterruptibles.sleepUninterruptibly(POLL);
      try {
        if (host.health().isReady()) {
          // A long pass on this virtual thread would hold up all others on its core.
          QueryThreads.run(blotter::matchIfDue);
        }
      } catch (RuntimeException failure) {
        ApiError error = ApiError.of(failure);
        LOG.warn("The blotter of {} will try again: {}", names.nameOf(account), error.detail());
        Uninterruptibles.sleepUninterruptibly(AFTER_FAILURE);
      }
    }
  }
}
