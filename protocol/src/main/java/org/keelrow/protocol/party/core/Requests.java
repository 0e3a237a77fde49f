package org.keelrow.protocol.party.core;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.doc.Domain;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Makes a repeated request take effect once, and finds who waits for an outcome. */
public final class Requests {
  private static final int MOST_WAITERS = 8;

  private final LedgerTime time;
  private final Outbox outbox;
  public final Table<Long, RequestState> table;
  public final TokenUses uses;
  private final Map<Long, List<Long>> waiters = new HashMap<>();

  /** The requests that wait for one thing, such as a claim. A repeat after a restart joins anew. */
  private final Map<Long, Set<Long>> followers = new HashMap<>();

  /** Marks filed since old ones were last swept. */
  public int marksSinceSweep;

  Requests(Store store, int account, Batches batches, LedgerTime time, Outbox outbox) {
    this.time = time;
    this.outbox = outbox;
    uses = new TokenUses(store, account, outbox);
    table =
        new Table<>(
            batches,
            id -> {
              byte[] value = store.get(Records.key(account, Records.Kind.REQUEST, id));
              return value == null ? null : RequestState.decode(id, value);
            },
            request -> request.id);
  }

  public static long idOf(int account, String requestId) {
    return Domain.REQUEST.address(out -> out.count(account).text(requestId)).w0();
  }

  /** An id for something that is not a client's request, or that many clients may wait for. */
  public static long idOf(String purpose, Writable subject) {
    return Domain.REQUEST.address(out -> out.signed(-1).text(purpose).put(subject)).w1();
  }

  /**
   * Ties the id to the command. Returns its reply if it is done, and refuses it if it has failed.
   */
  public Reply.@Nullable Done begin(long id, Command.Once command) {
    RequestState known = tie(id, command);
    if (known.done() == null && known.failed() != null) {
      throw known.failed().code().because(known.failed().detail());
    }
    return known.done();
  }

  /** For a command that is done when it is saved. */
  public Reply atOnce(long id, Command.Once command, Supplier<Reply.Done> work) {
    Reply.Done done = begin(id, command);
    if (done == null) {
      done = work.get();
      remember(id, done);
    }
    return done;
  }

  /** The id's record, which is made if need be. Refuses an id that is another command's. */
  public RequestState tie(long id, Command.Once command) {
    RequestState known = find(id, command);
    // Only a mark is waited for with no record, and the two would hear each other's replies.
    Refusal.OVERLOADED.unless(
        known != null || !waiters.containsKey(id), "a mark with this request id is under way");
    return known != null ? known : add(new RequestState(id, command, time.height()));
  }

  /** The same, without making one. */
  public @Nullable RequestState find(long id, Command.Once command) {
    RequestState known = table.get(id);
    Refusal.REQUEST_REUSED.unless(
        known == null || known.isFor(command), "this request id was used for a different request");
    return known;
  }

  /** The same for a mark, which may be one whose price was not kept. */
  public @Nullable RequestState findMark(long id, Command.Update mark) {
    RequestState known = table.get(id);
    return known == null || known.command == RequestState.SOME_MARK ? known : find(id, mark);
  }

  /** The id's record, whichever command's it is; a new one is this command's. */
  public RequestState track(long id, Command.Once command) {
    RequestState known = table.get(id);
    return known != null ? known : add(new RequestState(id, command, time.height()));
  }

  /** Saves that a mark is in this version. It reads nothing, and writes as little as will do. */
  public void file(long id, long digest, long number) {
    add(id, digest).fileAsMark(number);
    marksSinceSweep++;
  }

  /** The same for a step that may have a record, or whose id another request has taken since. */
  public void fileIfNew(long id, long digest, long number) {
    RequestState known = table.get(id);
    if (known == null) {
      file(id, digest, number);
    } else if (known.done() == null
        && (digest == RequestState.SOME_MARK || digest == known.command)) {
      remember(id, Reply.Done.with(number));
    } else if (digest != RequestState.SOME_MARK && digest != known.command) {
      add(asideOf(id), digest).succeed(Reply.Done.with(number));
    }
  }

  /** The outcome of a mark that was filed after another request had taken its id. */
  public Reply.@Nullable Done displacedMark(long id, long digest) {
    RequestState mark = table.get(asideOf(id));
    return mark != null && mark.command == digest ? mark.done() : null;
  }

  private static long asideOf(long id) {
    return idOf("displaced mark", out -> out.i64(id));
  }

  public static long digestOf(Command.Once command) {
    return Domain.REQUEST.address(command).w0();
  }

  /** Saves the outcome, if the id is that of a request which {@link #begin} saw. */
  public void remember(long id, Reply.Done done) {
    RequestState request = table.get(id);
    if (request != null) {
      request.succeed(done);
    }
  }

  /**
   * Makes a failure final. Otherwise a try that was held up on its way could be carried out after
   * the client was told "failed", and asking after a request that has expired would start it anew.
   */
  public void remember(long id, Reply.Failed failed) {
    RequestState request = failed.code().isTransient() ? null : table.get(id);
    if (request != null && request.done() == null && request.failed() == null) {
      request.fail(failed);
    }
  }

  /** The same for a command that is refused at once, unless its id is another command's. */
  public void refused(long id, Command.Once command, Reply.Failed failed) {
    if (failed.code().isTransient()) {
      return;
    }
    RequestState request = track(id, command);
    if (request.isFor(command)) {
      remember(id, failed);
    } else {
      request.keep();
    }
  }

  public void await(long id, long ticket) {
    List<Long> tickets = waiters.computeIfAbsent(id, _ -> new ArrayList<>(1));
    if (tickets.size() == MOST_WAITERS) {
      outbox.reply(
          tickets.removeFirst(), new Reply.Pending("a later repeat of this request"), true);
    }
    tickets.add(ticket);
  }

  /** Replies once this flush is saved. */
  public void resolve(long id, Reply reply) {
    resolve(id, reply, false);
  }

  public void resolve(long id, Reply reply, boolean alreadySaved) {
    if (reply instanceof Reply.Failed failed) {
      remember(id, failed);
      // Only now is it sure that no signature on it can stand.
      uses.giveBack(id);
    }
    List<Long> tickets = waiters.remove(id);
    if (tickets != null) {
      tickets.forEach(ticket -> outbox.reply(ticket, reply, alreadySaved));
    }
  }

  public void succeed(long id, Reply.Done done) {
    remember(id, done);
    resolve(id, done);
  }

  public void follow(long awaited, long id) {
    followers.computeIfAbsent(awaited, _ -> new LinkedHashSet<>()).add(id);
  }

  /** Ends the requests that {@link #follow} this. */
  public void succeedAll(long awaited, Reply.Done done) {
    requireNonNullElse(followers.remove(awaited), Set.<Long>of()).forEach(id -> succeed(id, done));
  }

  private RequestState add(long id, long command) {
    return add(new RequestState(id, command, time.height()));
  }

  private RequestState add(RequestState request) {
    table.add(request);
    return request;
  }
}
