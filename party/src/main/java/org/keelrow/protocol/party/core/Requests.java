package org.keelrow.protocol.party.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Domain;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Makes a repeated request take effect once, and finds who waits for an outcome. */
public final class Requests {
  private static final int MOST_WAITERS = 8;
  private static final String REUSED = "this request id was used for a different request";

  private final Store store;
  private final LedgerTime time;
  private final Outbox outbox;
  public final Table<Long, RequestState> table;
  public final TokenUses uses;
  private final Map<Awaited, List<Long>> waiters = new HashMap<>();

  /** Marks filed since old ones were last swept. */
  public int marksSinceSweep;

  /**
   * A mark may have no record to keep its id from other requests, so it is waited for apart.
   *
   * @param marked the contract of a mark, and zero for any other request
   */
  private record Awaited(long id, Hash marked) {}

  Requests(Store store, int account, Batches batches, LedgerTime time, Outbox outbox) {
    this.store = store;
    this.time = time;
    this.outbox = outbox;
    uses = new TokenUses(store, account, outbox);
    table = new Table<>(batches, id -> load(store, account, id), request -> request.id);
  }

  /** A mark that took an id while the archive was away does not hide the request that had it. */
  public static @Nullable RequestState load(Store store, int account, long id) {
    byte[] key = Records.key(account, Records.Kind.REQUEST, id);
    byte[] value = store.get(key);
    if (value == null) {
      return null;
    }
    RequestState live = RequestState.decode(id, value);
    byte[] packed = store.archive().get(key);
    RequestState earlier = packed == null ? live : RequestState.decode(id, packed);
    return earlier.command == live.command ? live : earlier;
  }

  public static long idOf(int account, String requestId) {
    return Domain.REQUEST.address(out -> out.count(account).text(requestId)).w0();
  }

  /**
   * An id for something that is not a client's request. Whoever chooses subjects can make two share
   * one.
   */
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

  /** Saves what a name first meant in a request, for as long as that request is kept. */
  public Reply keepMeaning(long id, Command.FirstMeaning first, long request) {
    return atOnce(
        id,
        first,
        () -> {
          tie(id, first).serve(request);
          return new Reply.Done(first.meaning(), time.height(), null);
        });
  }

  /** Saves a mark's first try, for as long as if the mark were to end at the given height. */
  public Reply keepFirstTry(long id, Command.FirstTry first, long endsBy) {
    Reply.Done done = begin(id, first);
    if (done == null) {
      done = Reply.Done.with(first.height());
      tie(id, first).succeed(done, endsBy);
    }
    return done;
  }

  /** The id's record, which is made if need be. Refuses an id that is another command's. */
  public RequestState tie(long id, Command.Once command) {
    RequestState known = find(id, command);
    return known != null ? known : add(new RequestState(id, command, time.height()));
  }

  /** The same, without making one. */
  public @Nullable RequestState find(long id, Command.Once command) {
    RequestState known = table.get(id);
    Refusal.REQUEST_REUSED.unless(known == null || known.isFor(command), REUSED);
    return known;
  }

  /**
   * Begins an open. Its contract follows from the whole text of its id, so two ids that share a
   * record would make two contracts. The second is refused.
   */
  public void beginOpen(long id, Command.Open open, Hash contract) {
    Refusal.REQUEST_REUSED.unless(tie(id, open).bindTo(contract), REUSED);
    begin(id, open);
  }

  /**
   * A mark's own record, which may be one whose price was not kept. If another request has taken
   * the id since the mark was made, that record is under a second id.
   */
  public @Nullable RequestState findMark(long id, long digest) {
    RequestState known = table.get(slotOf(id, digest));
    return known != null && known.isMark(digest) ? known : null;
  }

  /** Gives a mark a record, if it has none, and saves its failure if it has one. */
  public void trackMark(long id, long digest, Reply.@Nullable Failed failed) {
    trackMarkIn(slotOf(id, digest), digest, failed);
    if (!store.archive().hasAllRecords()) {
      trackMarkIn(secondId(id, digest), digest, failed);
    }
  }

  private void trackMarkIn(long slot, long digest, Reply.@Nullable Failed failed) {
    RequestState known = table.get(slot);
    if (known == null) {
      known = add(slot, digest);
    }
    if (failed != null && known.isMark(digest)) {
      remember(slot, failed);
    }
  }

  private long slotOf(long id, long digest) {
    RequestState known = table.get(id);
    if (known == null || known.isMark(digest)) {
      return id;
    }
    // The mark's record is found only for as long as this one is there.
    known.keep();
    return secondId(id, digest);
  }

  /** While the archive is away nobody knows whether a mark's id is taken, so it gets both. */
  private static long secondId(long id, long digest) {
    return idOf("displaced mark", out -> out.i64(id).i64(digest));
  }

  /** The id's record, whichever command's it is; a new one is this command's. */
  public RequestState track(long id, Command.Once command) {
    RequestState known = table.get(id);
    return known != null ? known : add(new RequestState(id, command, time.height()));
  }

  /**
   * Saves that a mark is in this version, and writes as little as will do. A record that it already
   * has is not made brief, since another request's refusal may rest on it.
   */
  public void file(long id, long digest, long number) {
    long slot = id;
    RequestState known = table.get(id);
    if (known != null) {
      slot = slotOf(id, digest);
      known = table.get(slot);
    }
    fileIn(slot, known, digest, number);
    if (!store.archive().hasAllRecords()) {
      long second = secondId(id, digest);
      fileIn(second, table.get(second), digest, number);
    }
  }

  private void fileIn(long slot, @Nullable RequestState known, long digest, long number) {
    if (known == null) {
      add(slot, digest).fileAsMark(number);
      marksSinceSweep++;
    } else if (known.isMark(digest) && known.done() == null) {
      known.succeed(Reply.Done.with(number), time.height());
    }
  }

  /**
   * The same for a step with no digest. A pending record under its id may be its own or a later
   * request's. So that is left as it is, and only a repeat on this contract hears of the step.
   */
  public void fileWithoutDigest(long id, Hash contract, long number) {
    RequestState known = table.get(id);
    if (known == null) {
      file(id, someMarkOn(contract), number);
    } else if (known.isPending()) {
      add(stepOf(known, contract), known.command).succeed(Reply.Done.with(number), time.height());
    }
  }

  /** What {@link #fileWithoutDigest} saved for a request on this contract. */
  public Reply.@Nullable Done filedStep(RequestState request, Hash contract) {
    RequestState step = request.isPending() ? table.get(stepOf(request, contract)) : null;
    return step == null ? null : step.done();
  }

  private static long stepOf(RequestState request, Hash contract) {
    return idOf("filed step", out -> out.i64(request.id).count(request.height()).put(contract));
  }

  /** In place of the digest of a mark of which only the contract is known. */
  public static long someMarkOn(Hash contract) {
    return idOf("some mark", contract);
  }

  public static long digestOf(Command.Once command) {
    return Domain.REQUEST.address(command).w0();
  }

  /** Saves the outcome, if the id is that of a request which {@link #begin} saw. */
  public void remember(long id, Reply.Done done) {
    RequestState request = table.get(id);
    if (request != null) {
      request.succeed(done, time.height());
    }
  }

  /**
   * Makes a failure final. Otherwise a try that was held up on its way could be carried out after
   * the client was told "failed", and asking after a request that has expired would start it anew.
   */
  public void remember(long id, Reply.Failed failed) {
    RequestState request = failed.code().isTransient() ? null : table.get(id);
    if (request != null && request.isPending()) {
      request.fail(failed, time.height());
    }
  }

  /** The same for a command that is refused at once, unless its id is another command's. */
  public void refused(long id, Command.Once command, Reply.Failed failed) {
    if (failed.code().isTransient()) {
      return;
    }
    RequestState request = track(id, command);
    boolean opensAnother =
        command instanceof Command.Open && failed.code() == Refusal.REQUEST_REUSED;
    if (request.isFor(command) && !opensAnother) {
      remember(id, failed);
    } else {
      request.keep();
    }
  }

  /**
   * Notes that a request has work under way, so its record stays until {@link #resolve}.
   *
   * @param marked the contract of a mark, and zero for any other request
   */
  public void await(long id, Hash marked, long ticket) {
    if (marked.isZero() && table.get(id) instanceof RequestState request) {
      request.startWork();
    }
    List<Long> tickets = waiters.computeIfAbsent(new Awaited(id, marked), _ -> new ArrayList<>(1));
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
    }
    if (!(reply instanceof Reply.Pending) && table.get(id) instanceof RequestState request) {
      request.endWork(time.height());
    }
    tell(new Awaited(id, Hash.ZERO), reply, alreadySaved);
  }

  /** The same for a mark. It touches no record, which may be another's. */
  public void resolveMark(long id, Hash contract, Reply reply, boolean alreadySaved) {
    tell(new Awaited(id, contract), reply, alreadySaved);
  }

  private void tell(Awaited awaited, Reply reply, boolean alreadySaved) {
    List<Long> tickets = waiters.remove(awaited);
    if (tickets != null) {
      tickets.forEach(ticket -> outbox.reply(ticket, reply, alreadySaved));
    }
  }

  public void succeed(long id, Reply.Done done) {
    remember(id, done);
    resolve(id, done);
  }

  /** Saves that a request waits for something, such as a claim, in the first free place. */
  public void follow(Hash awaited, long id) {
    int place = 0;
    while (recall(follower(awaited, place)) instanceof Long other
        && other != id
        && isPending(other)) {
      place++;
    }
    note(follower(awaited, place), id);
  }

  /** Ends the requests that {@link #follow} this. */
  public void succeedAll(Hash awaited, Reply.Done done) {
    for (int place = 0; recall(follower(awaited, place)) instanceof Long id; place++) {
      if (isPending(id)) {
        succeed(id, done);
      }
    }
  }

  private boolean isPending(long id) {
    return table.get(id) instanceof RequestState request && request.isPending();
  }

  private static long follower(Hash awaited, int place) {
    return idOf("follower", out -> out.put(awaited).count(place));
  }

  /** Saves a fact on which outcomes rest, for as long as a request. It replaces an earlier one. */
  public void note(long key, long value) {
    add(key, key).succeed(new Reply.Done(new Hash(value, 0, 0, 0), 0, null), time.height());
  }

  /** What {@link #note} saved. */
  public @Nullable Long recall(long key) {
    return table.get(key) instanceof RequestState noted && noted.done() instanceof Reply.Done done
        ? done.subject().w0()
        : null;
  }

  private RequestState add(long id, long command) {
    return add(new RequestState(id, command, time.height()));
  }

  private RequestState add(RequestState request) {
    table.add(request);
    return request;
  }
}
