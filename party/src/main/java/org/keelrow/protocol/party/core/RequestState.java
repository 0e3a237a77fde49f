package org.keelrow.protocol.party.core;

import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Domain;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** What a request id was used for and, once that has ended, its reply. */
public final class RequestState extends Stored {
  /** In place of the command's digest, for a mark whose price was not kept. */
  public static final long SOME_MARK = 0;

  private static final int MAX_DETAIL = 1 << 16;

  /** In place of the hubs' price, for a command that named none. */
  private static final long UNNAMED = -1;

  // How the reply is written.
  private static final int NOT_DONE = 0;
  private static final int WHOLE = 1;
  private static final int NUMBER_ONLY = 2;
  private static final int MARK = 3;
  private static final int IDLE = 4;
  private static final int MEANING = 5;
  private static final int APPLIED = 6;

  final long id;
  public final long command;

  /**
   * The next 64 bits of the command's digest, since a client can find two commands that share the
   * first 64. Null for a mark, and if an older release took it.
   */
  private @Nullable Long check;

  /** For an open, the start of its contract's address. Null likewise. */
  private @Nullable Long opens;

  /** That of its outcome, or else of its first try. */
  private long height;

  private Reply.@Nullable Done done;
  private Reply.@Nullable Failed failed;

  /** The hubs' price that its first try named. Null for a mark, and if an older release took it. */
  private @Nullable Long namedPpm;

  /** Whether it is a mark that is done. Those are many, and so are not kept for long. */
  private boolean brief;

  /**
   * Since when it has had neither an outcome nor work that could give it one, as after a refusal
   * that may pass. Null if it may have work, which holds for all that a release up to 0.8.0 saved.
   */
  private @Nullable Long idleSince;

  /** The request for which it keeps what a name first meant. */
  private @Nullable Long serves;

  RequestState(long id, long command, long height) {
    this.id = id;
    this.command = command;
    this.height = height;
    idleSince = height;
  }

  RequestState(long id, Command.Once command, long height) {
    this(id, Domain.REQUEST.address(command), height);
    namedPpm = Objects.requireNonNullElse(priceNamedIn(command), UNNAMED);
  }

  private RequestState(long id, Hash digest, long height) {
    this(id, digest.w0(), height);
    check = digest.w1();
  }

  public static RequestState decode(long id, byte[] value) {
    In in = new In(value);
    Records.answer(in);
    RequestState request = new RequestState(id, in.i64(), in.count());
    int kind = in.u8();
    request.brief = kind == MARK;
    request.idleSince = kind == IDLE ? in.count() : null;
    request.serves = kind == MEANING ? in.i64() : null;
    request.done =
        switch (kind) {
          case NOT_DONE, IDLE -> null;
          case WHOLE, MEANING ->
              new Reply.Done(Hash.read(in), in.count(), in.maybe(ContractVersion::read));
          case APPLIED ->
              new Reply.Done(
                  Hash.read(in),
                  in.count(),
                  in.maybe(ContractVersion::read),
                  Reply.Applied.read(in));
          case NUMBER_ONLY, MARK -> Reply.Done.with(in.count());
          default -> throw new Malformed("unknown kind of reply");
        };
    request.failed = in.maybe(i -> new Reply.Failed(Refusal.read(i), i.text(MAX_DETAIL)));
    request.namedPpm = in.isDone() ? null : in.signed();
    request.check = in.isDone() ? null : in.i64();
    request.opens = in.isDone() ? null : in.i64();
    if (request.failed != null && isAFirstTry(request.failed)) {
      request.done = Reply.Done.with(Long.parseLong(request.failed.detail()));
      request.failed = null;
    }
    return request;
  }

  /** Release 0.4.0 saved the height of a {@link Command.FirstTry} as the words of a refusal. */
  private static boolean isAFirstTry(Reply.Failed failed) {
    return failed.code() == Refusal.TOO_OLD && failed.detail().matches("[0-9]{1,18}");
  }

  public Reply.@Nullable Done done() {
    return done;
  }

  public Reply.@Nullable Failed failed() {
    return failed;
  }

  public boolean isPending() {
    return done == null && failed == null;
  }

  public boolean isBrief() {
    return brief;
  }

  public long height() {
    return height;
  }

  /** The height from which its retention runs. There is none while its work can still act. */
  public OptionalLong keptFrom(Store store, int account) {
    if (isPending()) {
      return idleSince == null ? OptionalLong.empty() : OptionalLong.of(idleSince);
    }
    RequestState served = serves == null ? null : Requests.load(store, account, serves);
    return served == null
        ? OptionalLong.of(height)
        : served.keptFrom(store, account).stream().map(from -> Math.max(from, height)).findAny();
  }

  void startWork() {
    if (isPending() && idleSince != null) {
      idleSince = null;
      save();
    }
  }

  void endWork(long now) {
    if (isPending() && idleSince == null) {
      idleSince = now;
      save();
    }
  }

  void serve(long request) {
    serves = request;
    save();
  }

  void succeed(Reply.Done reply, long now) {
    height = done == null ? now : height;
    done = reply;
    save();
  }

  void fileAsMark(long number) {
    brief = true;
    done = Reply.Done.with(number);
    save();
  }

  void fail(Reply.Failed reply, long now) {
    height = now;
    failed = reply;
    save();
  }

  boolean isFor(Command.Once asked) {
    Long named = priceNamedIn(asked);
    Hash digest = Domain.REQUEST.address(asked);
    return command == digest.w0()
        && (check == null || check == digest.w1())
        && (named == null || namedPpm == null || named.equals(namedPpm));
  }

  private static @Nullable Long priceNamedIn(Command.Once command) {
    return command instanceof Command.Priced priced ? priced.scope().namedPpm() : null;
  }

  /** Says whether this is the contract that its first try would have opened. */
  boolean bindTo(Hash contract) {
    if (opens == null && check != null) {
      opens = contract.w0();
      save();
    }
    return opens == null || opens == contract.w0();
  }

  boolean isMark(long digest) {
    return command == digest || command == SOME_MARK;
  }

  /** Keeps it for as long as any request, since another's refusal now rests on it. */
  void keep() {
    if (brief) {
      brief = false;
      save();
    }
  }

  @Override
  public byte[] key(int account) {
    return Records.key(account, Records.Kind.REQUEST, id);
  }

  @Override
  public byte[] encode() {
    Out out = Records.begin(null).i64(command).count(height);
    if (isPending() && idleSince != null) {
      out.u8(IDLE).count(idleSince);
    } else if (done == null) {
      out.u8(NOT_DONE);
    } else if (serves != null) {
      out.u8(MEANING).i64(serves).put(done.subject()).count(done.number()).maybe(done.version());
    } else if (done.applied() instanceof Reply.Applied applied) {
      out.u8(APPLIED).put(done.subject()).count(done.number()).maybe(done.version()).put(applied);
    } else if (done.subject().isZero() && done.version() == null) {
      out.u8(brief ? MARK : NUMBER_ONLY).count(done.number());
    } else {
      out.u8(WHOLE).put(done.subject()).count(done.number()).maybe(done.version());
    }
    out.flag(failed != null);
    if (failed != null) {
      out.choice(failed.code()).text(failed.detail());
    }
    if (namedPpm != null) {
      out.signed(namedPpm);
    }
    if (check != null) {
      out.i64(check);
    }
    if (opens != null) {
      out.i64(opens);
    }
    return out.toBytes();
  }
}
