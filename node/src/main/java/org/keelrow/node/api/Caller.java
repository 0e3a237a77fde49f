package org.keelrow.node.api;

import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;

/** Whoever holds one token. Open streams keep it, so that a revocation reaches them too. */
final class Caller {
  private final AccessToken token;
  private volatile boolean revoked;

  Caller(AccessToken token) {
    this.token = token;
  }

  /** Without its secret. */
  AccessToken token() {
    return token;
  }

  /** Whether it is for the whole node rather than for one party. */
  boolean isNodeWide() {
    return token.getRole() == Role.OPERATOR || token.getRole() == Role.MONITOR;
  }

  void revoke() {
    revoked = true;
  }

  void requireValid() {
    if (revoked) {
      throw new ApiError(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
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
