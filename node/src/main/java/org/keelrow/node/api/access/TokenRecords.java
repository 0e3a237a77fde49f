package org.keelrow.node.api.access;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Notes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves each change to a token among the node's records, which keepers hold, so that an old disk or
 * a backup cannot undo it. Some tokens have no party, so the notes go to the node's first party,
 * and are numbered in case that changes.
 */
public final class TokenRecords implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(TokenRecords.class);
  private static final Duration POLL = Duration.ofMillis(200);

  /** Format 1 has no hash. */
  private static final int FORMAT = 2;

  private static final int MOST_BYTES = 1024;
  private static final AccessToken REVOKED = AccessToken.getDefaultInstance();
  private static final AccessToken OPERATORS =
      AccessToken.newBuilder().setRole(Role.OPERATOR).build();

  /**
   * A token as it is after so many changes, with the hash of its secret for a file that lacks it.
   */
  private record Change(long number, AccessToken token, @Nullable Hash hash) {
    static Change read(In in) {
      int format = in.formatUpTo(FORMAT);
      long number = in.count();
      try {
        return new Change(
            number,
            AccessToken.parseFrom(Blob.read(in, MOST_BYTES).bytes()),
            format == FORMAT ? Hash.read(in) : null);
      } catch (InvalidProtocolBufferException damaged) {
        throw new Malformed("a token's record is damaged: " + damaged.getMessage());
      }
    }

    Blob toBlob() {
      Out out =
          new Out().u8(hash == null ? 1 : FORMAT).count(number).put(new Blob(token.toByteArray()));
      return new Blob((hash == null ? out : out.put(hash)).toBytes());
    }
  }

  private final Host host;
  private final Tokens tokens;
  private final Map<String, Change> latest = new ConcurrentHashMap<>();

  /** The last change of each token that was sent, whether or not it is saved yet. */
  private final Map<String, Change> sent = new ConcurrentHashMap<>();

  /** Held while a change is saved, which must not hold up the check of a token. */
  private final Object changing = new Object();

  private volatile boolean caughtUp;
  private volatile boolean closed;

  public TokenRecords(Host host, Tokens tokens) {
    this.host = host;
    this.tokens = tokens;
  }

  /** Saves which token is the operator's, and revokes any that it has replaced. */
  public void start() {
    Thread.startVirtualThread(
        () -> {
          while (!closed && !savedOperator()) {
            Uninterruptibles.sleepUninterruptibly(POLL);
          }
        });
  }

  /**
   * Applies the records to the node's files, the first time that it is called as the node serves.
   */
  public void catchUp() {
    if (!caughtUp && host.health().state() == Host.State.SERVING) {
      applyOnce();
    }
  }

  /** Blocks. Gives the token with its secret. */
  AccessToken create(AccessToken wanted) {
    synchronized (changing) {
      requireCaughtUp();
      AccessToken made = tokens.create(wanted);
      try {
        save(made.getId(), made.toBuilder().clearSecret().build());
      } catch (RuntimeException unsaved) {
        tokens.remove(made.getId());
        throw unsaved;
      }
      return made;
    }
  }

  /** A standby cannot tell a wrong token from one that the other copy has made. */
  public void requireAllKnown() {
    if (!caughtUp && host.otherCopy() != null) {
      throw new ApiError(ErrorCode.NOT_READY, "this copy of the node does not serve now");
    }
  }

  /** Blocks. Gives the token as it now is. */
  AccessToken update(AccessToken change) {
    synchronized (changing) {
      requireCaughtUp();
      AccessToken next = tokens.afterChange(change);
      AccessToken before = requireNonNull(tokens.withId(next.getId())).token();
      boolean isInTheLog = save(next.getId(), next);
      tokens.replace(next);
      if (!isInTheLog && hasStandby()) {
        tokens.replace(before);
        throw missedByStandby();
      }
      return next;
    }
  }

  /** Blocks. The token stops at once, but stays listed until its revocation is saved. */
  AccessToken revoke(String id) {
    AccessToken token = tokens.stop(id);
    synchronized (changing) {
      requireCaughtUp();
      save(id, REVOKED);
      tokens.remove(id);
      return token;
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private void requireCaughtUp() {
    catchUp();
    if (!caughtUp) {
      throw new ApiError(ErrorCode.NOT_READY, "the node cannot save this until it has started");
    }
  }

  private synchronized void applyOnce() {
    if (caughtUp) {
      return;
    }
    for (int account : Records.accounts(host.store())) {
      new Notes(host, account)
          .tokens(
              (id, note) ->
                  latest.merge(
                      id,
                      In.decode(note.bytes(), Change::read),
                      (one, other) -> one.number > other.number ? one : other));
    }
    latest.forEach((id, change) -> apply(id, change));
    caughtUp = true;
  }

  private void apply(String id, Change change) {
    AccessToken saved = change.token;
    Caller caller = tokens.withId(id);
    if (id.equals(tokens.operatorId()) && saved.equals(REVOKED)) {
      LOG.warn(
          "{} had a token that was replaced before, and now has a new one", Tokens.OPERATOR_FILE);
      tokens.replaceOperator();
    } else if (caller != null && saved.equals(REVOKED)) {
      tokens.remove(id);
    } else if (caller != null && !saved.equals(caller.token()) && !caller.isStopped()) {
      tokens.replace(saved);
    } else if (caller == null && change.hash != null) {
      tokens.adopt(change.hash, saved);
    }
  }

  private boolean savedOperator() {
    try {
      catchUp();
      if (!caughtUp || host.accounts().isEmpty() || !host.health().isReady()) {
        return false;
      }
      String present = tokens.operatorId();
      synchronized (changing) {
        Map.copyOf(latest)
            .forEach(
                (id, change) -> {
                  if (change.token.equals(OPERATORS) && !id.equals(present)) {
                    save(id, REVOKED);
                  }
                });
        if (!latest.containsKey(present)) {
          save(present, OPERATORS);
        }
      }
      return true;
    } catch (RuntimeException notNow) {
      LOG.debug("The operator's token is not on record yet", notNow);
      return false;
    }
  }

  /**
   * A node that has never had a party has no records, and so only its file.
   *
   * @return false for such a node
   */
  private boolean save(String id, AccessToken token) {
    if (!host.accounts().isEmpty()) {
      Change before = sent.getOrDefault(id, latest.get(id));
      Hash hash = token.equals(REVOKED) ? null : tokens.hashOfId(id).orElse(null);
      Change next = new Change(before == null ? 0 : before.number + 1, token, hash);
      sent.put(id, next);
      new Notes(host, Collections.min(host.accounts()))
          .putToken(id, next.toBlob(), () -> applyIfLate(id, next));
      latest.put(id, next);
      return true;
    } else if (!Records.accounts(host.store()).isEmpty()) {
      throw new ApiError(
          ErrorCode.NOT_READY, "the node has no key that it can use for its records, to save this");
    } else if (hasStandby()) {
      throw missedByStandby();
    }
    return false;
  }

  /** If not, any later standby gets the file as it is now: the config names one before the copy. */
  private boolean hasStandby() {
    host.rereadConfig();
    return host.otherCopy() != null;
  }

  private static ApiError missedByStandby() {
    return new ApiError(
        ErrorCode.NOT_READY, "the node cannot save this for its standby until it has a party");
  }

  /** A change whose caller gave up waiting must not lie unseen until the next start. */
  private void applyIfLate(String id, Change saved) {
    synchronized (changing) {
      Change known = latest.get(id);
      if (!closed && (known == null || known.number < saved.number)) {
        latest.put(id, saved);
        apply(id, saved);
      }
    }
  }
}
