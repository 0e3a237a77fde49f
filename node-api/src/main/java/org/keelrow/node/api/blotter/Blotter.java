package org.keelrow.node.api.blotter;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.BlotterReceipt;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Notes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.StripTerms;

/**
 * Changes one party's blotter, and carries out its matching. Each change starts from the saved rows
 * and contracts, so a restart loses only the short pauses between offers. Its methods block.
 */
final class Blotter {
  private static final String NOT_OFFERED = "not offered, since ";

  /** No client's request id has a control character, so none can use up one of these. */
  private static final String OWN_ID = "\tblotter/";

  private static final int NOTES_PER_SAVE = 2000;
  private static final int COMMANDS_PER_PASS = 5000;

  /** A pass reads all the party's contracts, so it rests this many times as long as that took. */
  private static final int REST = 4;

  private static final int FIRST_PAUSE_BLOCKS = 4;

  /** The last three also free a trade id. */
  private static final Set<Event.Kind> NEWS =
      Set.of(
          Event.Kind.APPROVAL_NEEDED,
          Event.Kind.CONTRACT_OPENED,
          Event.Kind.CONTRACT_FAILED,
          Event.Kind.CONTRACT_SETTLED,
          Event.Kind.CONTRACT_ENDED);

  private final Host host;
  private final Names names;
  private final int account;
  private final InstantSource wall;
  private final Predicate<String> isRevoked;
  private final OfferPace pace;
  private final SavedTrades rows;

  /** Why each row's last offer failed, until the next pass. The party's thread adds to it. */
  private final Map<String, String> refusals = new ConcurrentHashMap<>();

  /** The tokens of the unfinished rows, less those that the last pass knew to be revoked. */
  private final Set<String> tokens = new HashSet<>();

  /** Of the expired rows, the one with the latest month. */
  private @Nullable Trade lastExpired;

  /**
   * Of the unfinished rows, the one whose month ends first. A stalled ledger brings that block
   * nearer.
   */
  private @Nullable Trade firstToEnd;

  /** The height of the next pass if there is no news. The greatest long if no row is unfinished. */
  private long dueAt;

  /** The row at which the last pass had sent all that it may, and at which the next one begins. */
  private String resumeAt = "";

  private boolean anyClosed;
  private boolean noticesOpen;
  private long lastEvent;
  private long restUntilNanos = System.nanoTime();

  /**
   * @param isRevoked takes a token's id, and throws if the node cannot tell yet
   */
  Blotter(Host host, Names names, int account, InstantSource wall, Predicate<String> isRevoked) {
    this.isRevoked = isRevoked;
    this.wall = wall;
    this.host = host;
    this.names = names;
    this.account = account;
    this.rows = new SavedTrades(host, account);
    this.pace = new OfferPace(host.network().params());
  }

  /**
   * @param token as {@link RowConsent} keeps it
   * @param check sees the change before it is saved, and may refuse it
   * @param saver saves one part of its rows, given what they could cost
   */
  synchronized BlotterReceipt upload(
      BlotterUpload upload,
      String token,
      Consumer<TradeImport> check,
      BiConsumer<List<TradeNote>, LongUnaryOperator> saver) {
    if (!upload.getDryRun()) {
      awaitEarlierCommands();
    }
    TradeFile file = new TradeFile(account, names, upload);
    TradeImport change = read(file, token);
    if (change.mayBeSaved()) {
      check.accept(change);
      change.tradeIds().forEach(pace::forget);
      dueAt = 0;
      SaleNotices notices = noNotices();
      takeBack(change.narrowed(), notices);
      Map<String, TradeNote> former = Maps.uniqueIndex(change.narrowed().keySet(), TradeNote::id);
      List<TradeNote> changes =
          amidOffers(change).stream()
              .map(
                  next ->
                      former.containsKey(next.id())
                          ? withFarewell(rows.asSpelt(next.id()), next, notices)
                          : next)
              .toList();
      for (List<TradeNote> part : Lists.partition(changes, NOTES_PER_SAVE)) {
        saver.accept(part, change.riskAtRate(part, host.network().params()));
      }
    }
    return change.receipt();
  }

  /** Reads it again if a person has opened or withdrawn a row's trade since the last pass. */
  private TradeImport read(TradeFile file, String token) {
    TradeMatching matching = matching();
    RowQuotes quotes = new RowQuotes(host, names, account);
    TradeImport change = new TradeImport(file, matching, quotes, this::saved, Set.of(), token);
    if (change.touched().isEmpty()) {
      return change;
    }
    var contracts = new RowContracts(host.views(account), change.touched(), _ -> {});
    Set<String> running = new HashSet<>();
    Map<TradeNote, TradeNote> withdrawn = new HashMap<>();
    for (TradeNote note : change.touched()) {
      if (contracts.isRunning(note)) {
        running.add(note.id());
      } else if (!note.isClosed()) {
        contracts.of(note).stream()
            .filter(offer -> matching.wasWithdrawnByHand(note, offer))
            .forEach(offer -> withdrawn.put(note, matching.next(note, List.of(offer)).note()));
      }
    }
    Function<String, @Nullable TradeNote> current =
        id -> {
          TradeNote note = saved(id);
          return note == null ? null : withdrawn.getOrDefault(note, note);
        };
    return running.isEmpty() && withdrawn.isEmpty()
        ? change
        : new TradeImport(file, matching, quotes, current, running, token);
  }

  private List<TradeNote> amidOffers(TradeImport change) {
    List<TradeNote> started = change.changes().stream().filter(change::starts).toList();
    if (started.isEmpty()) {
      return change.changes();
    }
    var contracts = new RowContracts(host.views(account), started, _ -> {});
    TradeMatching matching = matching();
    return change.changes().stream()
        .map(note -> change.starts(note) ? matching.amid(note, contracts.of(note)) : note)
        .toList();
  }

  private SaleNotices noNotices() {
    return new SaleNotices(account, host.network().params().lease());
  }

  /** The row as it is to be saved, given the one that it replaces. */
  private TradeNote withFarewell(@Nullable TradeNote saved, TradeNote next, SaleNotices notices) {
    if (saved == null
        || saved.isClosed()
        || !next.hasLeft(saved.trade().peer())
        || !notices.mayDifferThere(saved)) {
      return next;
    }
    long height = host.health().height();
    List<Farewell> owed = new ArrayList<>(next.farewells());
    owed.removeIf(earlier -> earlier.trade().peer() == saved.trade().peer());
    // A notice's height must show that it came after this change.
    owed.add(new Farewell(saved.trade(), height, height + 1));
    return next.owing(owed);
  }

  /** Sends what these rows owe, strikes out what has arrived, and returns when to look again. */
  private long sendFarewells(Set<String> ids, SaleNotices notices, TradeMatching matching) {
    long height = matching.clock().height();
    long next = Long.MAX_VALUE;
    int sent = 0;
    List<TradeNote> changed = new ArrayList<>();
    for (String id : ids) {
      TradeNote note = Objects.requireNonNull(rows.asSpelt(id));
      List<Farewell> left = new ArrayList<>();
      for (Farewell owed : note.farewells()) {
        int peer = owed.trade().peer();
        if (!note.hasLeft(peer) || notices.hasArrived(id, owed) || matching.isTooLate(owed)) {
          continue;
        }
        long due = owed.due();
        if (!notices.isOnItsWay(id, owed)) {
          if (due <= height && sent < NOTES_PER_SAVE && notices.takeRoom(peer)) {
            var notice = SaleNotices.farewell(note, owed, matching.terms(owed.trade()), height);
            host.submit(account, OWN_ID + "moved/" + Hash.of(notice.encode()), notice, _ -> {});
            noticesOpen = true;
            sent++;
            due = notices.retryAfter(height, owed.since());
          }
          next = due > height ? Math.min(next, due) : next;
        }
        left.add(new Farewell(owed.trade(), owed.since(), due));
      }
      if (!left.equals(note.farewells())) {
        changed.add(note.owing(left));
      }
    }
    save(changed);
    return sent == NOTES_PER_SAVE
        ? height
        : sent > 0 ? Math.min(next, height + FIRST_PAUSE_BLOCKS) : next;
  }

  /** The check runs once the call has had its wait, and may refuse it. */
  synchronized BlotterRow cancel(String id, Runnable check) {
    awaitEarlierCommands();
    check.run();
    Inputs.text("trade_id", id, TradeNote.MAX_LABEL);
    TradeNote note = saved(id);
    if (note == null) {
      throw new ApiError(ErrorCode.NOT_FOUND, "the blotter has no trade " + Inputs.quoted(id));
    }
    if (!note.isOpened()) {
      dueAt = 0;
      TradeNote cancelled = note.cancelled();
      SaleNotices notices = noNotices();
      List<ContractView> left =
          takeBack(Map.of(note, cancelled), notices).stream()
              .map(contract -> host.views(account).contract(contract))
              .filter(Objects::nonNull)
              .toList();
      cancelled = matching().next(cancelled, left).note();
      if (!cancelled.isOpened()) {
        save(List.of(withFarewell(rows.asSpelt(note.id()), cancelled, notices)));
        return cancelled.show(names);
      }
    }
    throw new ApiError(ErrorCode.WRONG_STATE, "it is already agreed, so settle its contract");
  }

  /** Withdraws the offers and approvals of a revoked token's rows, which the next pass ends. */
  synchronized void takeBackFor(String token) {
    Map<TradeNote, TradeNote> lapsed = new HashMap<>();
    TradeNote.visit(
        new Notes(host, account),
        "",
        note -> {
          if (note.consent().token().equals(token) && !note.isOpened() && !note.isClosed()) {
            lapsed.put(note, note);
          }
          return true;
        });
    if (!lapsed.isEmpty()) {
      awaitEarlierCommands();
      takeBack(lapsed, noNotices());
    }
  }

  /**
   * Withdraws what the rows' changes no longer allow. This comes before the changes are saved,
   * since after a crash the party could sign before the next pass.
   *
   * @param notices is shown the party's contracts
   * @return the contracts that the rows had
   */
  private List<Hash> takeBack(Map<TradeNote, TradeNote> changes, SaleNotices notices) {
    if (changes.isEmpty()) {
      return List.of();
    }
    var contracts = new RowContracts(host.views(account), changes.keySet(), notices::add);
    TradeMatching matching = matching();
    Map<String, Command> withdrawals = new HashMap<>();
    List<Hash> found = new ArrayList<>();
    changes.forEach(
        (known, next) -> {
          contracts.of(known).forEach(contract -> found.add(contract.address()));
          List<ContractView> offers =
              contracts.of(known).stream().filter(one -> !one.isOpened()).toList();
          Stream.concat(
                  matching.next(next, offers).decisions().stream(),
                  next.paysLessThan(known) ? TradeMatching.tooDear(next, offers) : Stream.empty())
              .filter(Command.WithdrawAsk.class::isInstance)
              .forEach(one -> withdrawals.put(idOf(one, matching.clock().height()), one));
        });
    new Notes(host, account).tryAll(withdrawals);
    return found;
  }

  synchronized void matchIfDue() {
    if ((lastExpired != null && !matching().isOver(lastExpired))
        || (firstToEnd != null && matching().isOver(firstToEnd))
        || tokens.stream().anyMatch(isRevoked)) {
      dueAt = 0;
    }
    if ((dueAt == Long.MAX_VALUE && !anyClosed) || System.nanoTime() - restUntilNanos < 0) {
      return;
    }
    if (host.health().height() >= dueAt || hasNews()) {
      // If the pass fails, it is still due.
      dueAt = 0;
      dueAt = pass();
    }
  }

  private boolean hasNews() {
    long after = lastEvent;
    lastEvent = host.lastEvent(account);
    List<Event> news = new ArrayList<>();
    if (lastEvent > after) {
      host.views(account).events(after, event -> !(isNews(event) && news.add(event)));
    }
    return !news.isEmpty();
  }

  /** With no row unfinished, only a person's open under the id of a closed row matters. */
  private boolean isNews(Event event) {
    if (dueAt != Long.MAX_VALUE) {
      return NEWS.contains(event.kind());
    }
    ContractView opened =
        event.kind() == Event.Kind.CONTRACT_OPENED
            ? host.views(account).contract(event.subject())
            : null;
    return opened != null && !opened.reference().isEmpty() && rows.find(opened.reference()) != null;
  }

  /** Returns when the next is due. */
  private long pass() {
    awaitEarlierCommands();
    long began = System.nanoTime();
    lastEvent = host.lastEvent(account);
    List<TradeNote> closed = new ArrayList<>();
    Set<String> owing = new LinkedHashSet<>();
    List<TradeNote> unfinished = unfinished(closed, owing);
    anyClosed = !closed.isEmpty();
    boolean idle = unfinished.isEmpty() && owing.isEmpty() && !noticesOpen;
    if (idle) {
      pace.forgetAll();
      refusals.clear();
      if (!anyClosed) {
        return Long.MAX_VALUE;
      }
    }
    SaleNotices notices = noNotices();
    RowContracts contracts =
        new RowContracts(host.views(account), Iterables.concat(unfinished, closed), notices::add);
    restUntilNanos = System.nanoTime() + REST * (System.nanoTime() - began);

    TradeMatching matching = matching();
    save(
        closed.stream()
            .filter(note -> contracts.isRunning(note) && !rows.isReplaced(note))
            .map(note -> matching.next(note, contracts.of(note)).note())
            .toList());
    if (idle) {
      return Long.MAX_VALUE;
    }
    long height = matching.clock().height();
    long next = Math.min(height + host.network().params().lease() / 2, withdraw(notices, height));
    List<TradeNote> changed = new ArrayList<>();
    RowQuotes quotes = new RowQuotes(host, names, account);
    int commands = 0;
    for (TradeNote note : unfinished) {
      if (commands >= COMMANDS_PER_PASS) {
        resumeAt = note.id();
        next = height;
        break;
      }
      if (rows.isReplaced(note)) {
        TradeMatching.Move end = matching.replaced(note, contracts.of(note));
        end.decisions().forEach(decision -> decide(decision, height));
        commands += end.decisions().size();
        if (!end.note().equals(note)) {
          changed.add(end.note());
        }
        continue;
      }
      List<ContractView> related = contracts.of(note);
      // A row that 0.4.0 saved stands for the usual time from now.
      TradeNote row = note.until() == 0 ? matching.start(note, 0) : note;
      next = matching.hasLapsed(row) ? next : Math.min(next, row.until() + 1);
      TradeMatching.Move move = matching.next(row, related).unlessHeldBy(contracts.rivalOf(row));
      move.decisions().forEach(decision -> decide(decision, height));
      commands += move.decisions().size();
      TradeNote after = withRefusal(move.note());
      if (notices.isOutdated(after, related)) {
        after = matching.waiting(after, after.contract());
      }
      if (move.offer()) {
        pace.recall(after, related, notices);
        Hash notice = notices.latest(note);
        if (pace.nextOffer(after, notice) <= height) {
          pace.offered(after, notice, height);
          after = offer(quotes.pricedLate(after), matching);
          commands++;
        }
        next = Math.min(next, pace.nextOffer(after, notice));
      }
      if (after.awaitsAnOffer()) {
        Trade theirs = notices.theirs(note, related, height).orElse(null);
        after = theirs == null ? after : matching.bothSell(after, theirs);
        if (notices.isOwed(after, related, height)) {
          boolean atOnce = theirs != null || SaleNotices.hasChanged(after, related);
          long at = atOnce ? height : pace.quietUntil(note, height);
          // A notice's height must show that it came after the row's last change.
          at = Math.max(Math.max(at, notices.retryAt(after)), after.pricedAt() + 1);
          if (at <= height) {
            giveNotice(note, matching);
            commands++;
          }
          next = Math.min(next, at > height ? at : height + FIRST_PAUSE_BLOCKS);
        }
      }
      after = withFarewell(note, after, notices);
      if (!after.farewells().isEmpty()) {
        owing.add(after.id());
      }
      if (!after.equals(note)) {
        changed.add(after);
        watchIfExpired(after);
      }
    }
    save(changed);
    return Math.min(next, sendFarewells(owing, notices, matching));
  }

  private TradeNote withRefusal(TradeNote note) {
    String why = refusals.remove(note.id());
    return why != null && note.detail().equals(TradeMatching.REFUSED_HERE)
        ? note.with(note.state(), note.contract(), note.detail() + ", since " + why)
        : note;
  }

  private void decide(Command.Once decision, long height) {
    host.submit(account, idOf(decision, height), decision, _ -> {});
  }

  static String idOf(Command.Once decision, long height) {
    return OWN_ID + "decision/" + height + "/" + Hash.of(decision.encode());
  }

  private void giveNotice(TradeNote note, TradeMatching matching) {
    long height = matching.clock().height();
    var notice = SaleNotices.notice(note, matching.terms(note.trade()), height);
    host.submit(account, OWN_ID + "notice/" + height + "/" + note.id(), notice, _ -> {});
    noticesOpen = true;
  }

  /** Takes back the notices that have arrived, and returns when to look at the rest again. */
  private long withdraw(SaleNotices notices, long height) {
    notices.withdrawals().stream().limit(COMMANDS_PER_PASS).forEach(one -> decide(one, height));
    noticesOpen = !notices.open().isEmpty();
    return notices.open().stream()
        .mapToLong(sent -> height + Math.max(FIRST_PAUSE_BLOCKS, height - sent))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * In their turn, so that a pass which stops short leaves none out for good.
   *
   * @param closed gets the finished rows that have not opened
   * @param owing gets the ids of all rows that owe a farewell
   */
  private List<TradeNote> unfinished(List<TradeNote> closed, Set<String> owing) {
    List<TradeNote> notes = new ArrayList<>();
    List<TradeNote> before = new ArrayList<>();
    TradeMatching matching = matching();
    lastExpired = null;
    TradeNote.visit(
        new Notes(host, account),
        "",
        note -> {
          if (note.id().equals(resumeAt)) {
            before.addAll(notes);
            notes.clear();
          }
          if (!note.farewells().isEmpty()) {
            owing.add(note.id());
          }
          if (!matching.isFinished(note)) {
            return notes.add(note);
          }
          if (note.isClosed()) {
            closed.add(note);
          }
          watchIfExpired(note);
          return true;
        });
    notes.addAll(before);
    tokens.clear();
    notes.stream()
        .filter(note -> note.consent().hasToken() && !matching.hasLostItsToken(note))
        .forEach(note -> tokens.add(note.consent().token()));
    firstToEnd =
        notes.stream()
            .map(TradeNote::trade)
            .filter(trade -> !matching.isOver(trade))
            .min(Comparator.comparing(trade -> trade.period().first()))
            .orElse(null);
    return notes;
  }

  private void watchIfExpired(TradeNote note) {
    if (note.state() == State.EXPIRED
        && !matching().hasLapsed(note)
        && (lastExpired == null
            || note.trade().period().first().isAfter(lastExpired.period().first()))) {
      lastExpired = note.trade();
    }
  }

  private TradeNote offer(TradeNote note, TradeMatching matching) {
    Trade trade = note.trade();
    long height = matching.clock().height();
    StripTerms strip = matching.terms(trade);
    Blob terms = strip.toBlob();
    String doubt = StandardRules.BOOK.named(strip.rules()).doubt(terms, host.directory().fixings());
    // The publisher may have posted its first values since the import.
    if (!doubt.isEmpty() && !note.consent().confirmed()) {
      return note.with(State.RETRYING, Hash.ZERO, NOT_OFFERED + doubt);
    }
    var scope =
        new Ask.Scope(
            0,
            Ask.Scope.LONGEST.lifetimeMs(),
            note.consent().limitPpm(),
            matching.lastToSign(note));
    var open =
        new Command.Open(
            trade.peer(),
            strip.rules(),
            terms,
            note.id(),
            Route.ANY,
            scope,
            note.consent().confirmed());
    String requestId = OWN_ID + "offer/" + height + "/" + note.id();
    host.submit(
        account,
        requestId,
        open,
        reply -> {
          if (reply instanceof Reply.Failed failed) {
            refusals.put(note.id(), failed.detail());
          }
        });
    Hash contract = open.terms(account, requestId).address();
    return note.detail().startsWith(NOT_OFFERED)
        ? note.with(State.WAITING, contract, "")
        : note.with(note.state(), contract, note.detail());
  }

  private TradeMatching matching() {
    return new TradeMatching(
        BlockClock.of(host, wall.instant()),
        host.network().params().lease(),
        names::nameOf,
        isRevoked);
  }

  /** Its contract may have opened, or been withdrawn by hand, since the last pass. */
  private @Nullable TradeNote saved(String id) {
    TradeNote note = rows.find(id);
    if (note == null || note.isOpened() || note.contract().isZero()) {
      return note;
    }
    ContractView contract = host.views(account).contract(note.contract());
    return contract != null
            && (contract.isOpened() || matching().wasWithdrawnByHand(note, contract))
        ? matching().next(note, List.of(contract)).note()
        : note;
  }

  /**
   * A party takes commands in order and answers once they are saved. So after this, the saved
   * contracts include every offer that was sent, and none is sent twice.
   */
  private void awaitEarlierCommands() {
    put(List.of());
  }

  private void save(List<TradeNote> notes) {
    Lists.partition(notes, NOTES_PER_SAVE).forEach(this::put);
  }

  private void put(List<TradeNote> notes) {
    new Notes(host, account).put(encoded(notes));
  }

  static Map<Blob, Blob> encoded(List<TradeNote> notes) {
    Map<Blob, Blob> encoded = new HashMap<>();
    notes.forEach(note -> encoded.put(TradeNote.keyOf(note.id()), new Blob(note.encode())));
    return encoded;
  }
}
