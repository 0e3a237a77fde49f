package org.keelrow.node.api.access;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves each change to a token among the node's records, which keepers hold, so that an old disk or
 * a backup cannot undo it. Each token's changes are numbered, since it may have several records.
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
  private final TokenLog log;
  private final Tokens tokens;
  private final Map<String, Change> latest = new ConcurrentHashMap<>();

  /** The last change of each token that was sent, whether or not it is saved yet. */
  private final Map<String, Change> sent = new ConcurrentHashMap<>();

  /** Held while a change is saved, which must not hold up the check of a token. */
  private final Object changing = new Object();

  /** The operator's token that this copy gave itself, since the one in its file was revoked. */
  private volatile String ownSuccessor = "";

  /** The {@link TokenLog#lastLoss}, until the revocations that it calls for are saved. */
  private volatile @Nullable String unsettledLoss;

  private volatile boolean caughtUp;
  private volatile boolean closed;

  public TokenRecords(Host host, Tokens tokens) {
    this.host = host;
    this.log = new TokenLog(host);
    this.tokens = tokens;
  }

  /** From now on keeps the operator's token on record, and the file of tokens up to date. */
  public void start() {
    Thread.startVirtualThread(
        () -> {
          while (!closed) {
            keepOperator();
            unlessClosed(tokens::writeIfBehind);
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

  /**
   * A node that may be behind its keepers, or its other copy, cannot tell a bad token from one that
   * has been made or renewed since.
   */
  public void requireAllKnown() {
    requireNoOtherCopyAhead();
    if (!caughtUp) {
      throw new ApiError(
          ErrorCode.NOT_READY,
          "the node does not know this token, but has not read its keepers' records yet");
    }
  }

  /** Whether a token that was once issued is stopped or gone. It throws until the node can tell. */
  public boolean isRevoked(String id) {
    catchUp();
    if (!caughtUp) {
      throw new ApiError(ErrorCode.NOT_READY, "the node has not read its tokens' records yet");
    }
    return !(tokens.withId(id) instanceof Caller caller) || caller.isStopped();
  }

  private void requireNoOtherCopyAhead() {
    Host.Health health = host.health();
    boolean isCurrent =
        caughtUp && health.state() == Host.State.SERVING && health.keepers().hasQuorum();
    if (!isCurrent && host.otherCopy() != null) {
      throw new ApiError(ErrorCode.NOT_READY, "this copy of the node does not serve now");
    }
  }

  /** Blocks. Gives the token with this id as the records have it. */
  AccessToken find(String id) {
    synchronized (changing) {
      requireCaughtUp();
      return tokens.find(id).token();
    }
  }

  /** Blocks. Gives the token as it now is. */
  AccessToken update(AccessToken change) {
    synchronized (changing) {
      requireCaughtUp();
      AccessToken next = tokens.afterChange(change);
      save(next.getId(), next);
      tokens.replace(next);
      return next;
    }
  }

  /** Blocks. The token stops at once, but stays listed until its revocation is saved. */
  AccessToken revoke(String id) {
    if (!caughtUp) {
      // A standby cannot know that the caller's own token still holds.
      requireNoOtherCopyAhead();
    }
    AccessToken token = stop(id);
    // Neither the disk nor the keepers may hold up the other.
    Thread writing = Thread.startVirtualThread(tokens::writeIfBehind);
    try {
      synchronized (changing) {
        requireCaughtUp();
        save(id, REVOKED);
        tokens.remove(id);
        return token;
      }
    } finally {
      Uninterruptibles.joinUninterruptibly(writing);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
  }

  /** The files belong to the node's next turn once this one has closed. */
  private synchronized void unlessClosed(Runnable write) {
    if (!closed) {
      write.run();
    }
  }

  private void requireCaughtUp() {
    catchUp();
    if (!caughtUp) {
      throw new ApiError(ErrorCode.NOT_READY, "the node cannot save this until it has started");
    }
    settleLoss();
  }

  /** After a loss of saves, any token may be one whose revocation was lost. */
  private void settleLoss() {
    String loss = unsettledLoss;
    if (loss == null) {
      return;
    }
    distrustOperator();
    Set<String> earlier = new TreeSet<>(tokens.byId().keySet());
    earlier.addAll(Maps.filterValues(latest, change -> !change.token.equals(REVOKED)).keySet());
    earlier.remove(tokens.operatorId());
    for (String id : earlier) {
      save(id, REVOKED);
      tokens.remove(id);
    }
    save(tokens.operatorId(), OPERATORS);
    save(loss, REVOKED);
    unsettledLoss = null;
  }

  /** Only a token that a command has just written outlasts a loss. A standby has none such. */
  private synchronized void distrustOperator() {
    if (!closed && (!tokens.lineage().replacesAny() || isOperatorOutdated())) {
      tokens.replaceOperator();
      tokens.lineage().replaceAny();
      LOG.warn("A recovery has revoked every token, and {} has a new one", Tokens.OPERATOR_FILE);
    }
  }

  /** Until the records are read, the operator's token that asks for this may be a revoked one. */
  private synchronized AccessToken stop(String id) {
    boolean isFirm =
        caughtUp
            || (tokens.withId(id) instanceof Caller known
                && known.isStopped()
                && !known.isSuspended());
    return tokens.stop(id, isFirm ? Caller.STOPPED : Caller.SUSPENDED);
  }

  /** A token that an outdated operator's token has suspended is taken afresh from its record. */
  private void settleSuspensions() {
    boolean areVoid = isOperatorOutdated();
    for (String id : Maps.filterValues(tokens.byId(), Caller::isSuspended).keySet()) {
      if (areVoid && latest.get(id) instanceof Change saved && saved.hash != null) {
        tokens.remove(id);
      } else {
        tokens.stop(id, Caller.STOPPED);
      }
    }
  }

  private synchronized void applyOnce() {
    if (caughtUp) {
      return;
    }
    log.read(
        (id, change) ->
            latest.merge(
                id,
                In.decode(change, Change::read),
                (one, other) -> one.number > other.number ? one : other));
    String loss = log.lastLoss();
    boolean isSettled = loss == null || latest.containsKey(loss);
    if (loss != null) { // This copy's file may have a token that only the lost saves had.
      tokens.byId().keySet().stream().filter(id -> !latest.containsKey(id)).forEach(tokens::remove);
    }
    if (isSettled) {
      applyLatest();
    } else {
      unsettledLoss = loss;
      tokens.byId().keySet().forEach(id -> tokens.stop(id, Caller.STOPPED));
    }
    try {
      if (isSettled) {
        succeedRevokedOperator();
      } else {
        distrustOperator();
      }
    } finally {
      caughtUp = true;
    }
  }

  private void applyLatest() {
    settleSuspensions();
    boolean replacesOperators = !latest.containsKey(tokens.operatorId()) && !isOperatorOutdated();
    latest.forEach(
        (id, change) -> {
          if (!(replacesOperators && change.token.equals(OPERATORS))) {
            apply(id, change);
          }
        });
  }

  private boolean isOperatorOutdated() {
    String own = tokens.operatorId();
    if (latest.get(own) instanceof Change known) {
      return known.token.equals(REVOKED);
    }
    // No other copy can use a token that has no hash on record, so it outdates none.
    var inForce = Maps.filterValues(latest, one -> one.token.equals(OPERATORS) && one.hash != null);
    return !own.equals(ownSuccessor) && !tokens.lineage().supersedes(inForce.keySet());
  }

  private void succeedRevokedOperator() {
    if (isOperatorOutdated()) {
      tokens.replaceOperator();
      ownSuccessor = tokens.operatorId();
      LOG.warn(
          "{} had a token that was replaced before, and now has a new one", Tokens.OPERATOR_FILE);
    }
  }

  private void apply(String id, Change change) {
    AccessToken saved = change.token;
    Caller caller = tokens.withId(id);
    if (saved.equals(REVOKED)) {
      tokens.remove(id);
    } else if (caller != null && !saved.equals(caller.token()) && !caller.isStopped()) {
      tokens.replace(saved);
    } else if (caller == null && change.hash != null) {
      tokens.adopt(change.hash, saved);
    }
  }

  /**
   * A new operator's token revokes all others, at both copies. A copy whose own is thus outdated
   * gives itself another for its machine's tools, and that one revokes none. A deleted file is
   * written again only once the revocation is saved, since the new file is the operator's answer.
   */
  void keepOperator() {
    try {
      catchUp();
      boolean isDeleted = tokens.awaitsOperator();
      if (!caughtUp || host.health().state() != Host.State.SERVING) {
        return;
      }
      if (isDeleted && !host.health().keepers().hasQuorum()) {
        return;
      }
      synchronized (changing) {
        if (isDeleted) {
          revokeOperators();
          unlessClosed(tokens::replaceOperator);
        }
        settleLoss();
        succeedRevokedOperator();
        String present = tokens.operatorId();
        Change known = latest.get(present);
        if (known != null && known.hash != null) {
          unlessClosed(() -> tokens.lineage().onInForce(present));
        } else if (host.health().keepers().hasQuorum()) {
          if (known == null && !present.equals(ownSuccessor)) {
            revokeOperators();
          }
          save(present, OPERATORS);
          unlessClosed(() -> tokens.lineage().onInForce(present));
        }
      }
    } catch (RuntimeException notNow) {
      LOG.debug("The operator's token is not on record yet", notNow);
    }
  }

  private void revokeOperators() {
    Map.copyOf(latest)
        .forEach(
            (id, change) -> {
              if (change.token.equals(OPERATORS)) {
                tokens.remove(id);
                save(id, REVOKED);
              }
            });
  }

  private void save(String id, AccessToken token) {
    Change before = sent.getOrDefault(id, latest.get(id));
    Hash hash = token.equals(REVOKED) ? null : tokens.hashOfId(id).orElse(null);
    Change next = new Change(before == null ? 0 : before.number + 1, token, hash);
    sent.put(id, next);
    log.put(id, next.toBlob(), () -> applyIfLate(id, next));
    latest.put(id, next);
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
