package org.keelrow.node.api.access;

import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.api.common.ApiError;

/** Whoever holds one token. Open streams keep it, so that a revocation reaches them too. */
public final class Caller {
  /** The expiry of a token whose revocation is not at the keepers yet, so that a restart knows. */
  static final String STOPPED = Instant.EPOCH.toString();

  /** The same, if whoever revoked it is not yet known to have had the right. */
  static final String SUSPENDED = Instant.EPOCH.plusSeconds(1).toString();

  private final EarlierUse earlierUse = new EarlierUse();
  private final Runnable catchUp;
  private final Function<String, @Nullable Caller> others;
  private volatile AccessToken token;
  private volatile long expiresAtMs;
  private volatile boolean revoked;

  public Caller(AccessToken token) {
    this(token, () -> {}, _ -> null);
  }

  /**
   * @param catchUp runs before each check of the token, and may change or revoke it
   * @param others finds the node's tokens by id
   */
  Caller(AccessToken token, Runnable catchUp, Function<String, @Nullable Caller> others) {
    this.others = others;
    this.catchUp = catchUp;
    this.token = token;
    this.expiresAtMs = expiryOf(token);
    this.revoked = token.getExpiresAt().equals(STOPPED) || token.getExpiresAt().equals(SUSPENDED);
  }

  void change(AccessToken next) {
    token = next;
    expiresAtMs = expiryOf(next);
  }

  public EarlierUse earlierUse() {
    return earlierUse;
  }

  /** The greatest long if it never does. */
  long expiresAtMs() {
    return expiresAtMs;
  }

  private static long expiryOf(AccessToken token) {
    String time = token.getExpiresAt();
    return time.isEmpty() ? Long.MAX_VALUE : Instant.parse(time).toEpochMilli();
  }

  /** Without its secret. */
  public AccessToken token() {
    return token;
  }

  /** Whether it is for the whole node rather than for one party. */
  boolean isNodeWide() {
    return token.getRole() == Role.OPERATOR || token.getRole() == Role.MONITOR;
  }

  void revoke() {
    revoked = true;
  }

  public boolean isStopped() {
    return revoked;
  }

  /** Whether it has ended, or has lower limits than it had as the given token. */
  public boolean mayDoLessThan(AccessToken before) {
    AccessToken now = token;
    return revoked
        || hasExpired()
        || now.getDailyLimit() < before.getDailyLimit()
        || (before.getAnyPrice() && !now.getAnyPrice());
  }

  /** Whether a token is gone, revoked or expired. */
  public static boolean hasEnded(@Nullable Caller caller) {
    return caller == null || caller.isStopped() || caller.hasExpired();
  }

  /** The same for another token of its node. */
  boolean seesEnded(String id) {
    return hasEnded(others.apply(id));
  }

  boolean isSuspended() {
    return token.getExpiresAt().equals(SUSPENDED);
  }

  public boolean hasExpired() {
    return System.currentTimeMillis() >= expiresAtMs;
  }

  public void requireValid() {
    catchUp.run();
    if (revoked) {
      throw new ApiError(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
    }
    if (hasExpired()) {
      throw new ApiError(ErrorCode.UNAUTHENTICATED, "the token expired at " + token.getExpiresAt());
    }
  }

  void require(Role least) {
    requireValid();
    if (token.getRole() == Role.MONITOR || token.getRoleValue() < least.getNumber()) {
      throw new ApiError(
          ErrorCode.FORBIDDEN, "this needs the role " + least + ", not " + token.getRole());
    }
  }
}
