package org.keelrow.node.api.access;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.net.Problem;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.store.Records;

/** Decides which party a request is for, and whether its token may do that. */
public record Access(Host host, Names names) {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(50);

  /** The account that the request names or implies. It is hosted here, and the token covers it. */
  public int party(Caller caller, String named, Role least) {
    caller.require(least);
    Integer account = caller.isNodeWide() ? anyParty(named) : ownParty(caller, named);
    if (account == null || !host.accounts().contains(account)) {
      requireServing();
      Inputs.require(
          !named.isEmpty() || !caller.isNodeWide() || host.accounts().isEmpty(),
          "this node hosts several parties, so name one");
      List<Integer> stored = Records.accounts(host.store());
      if (account == null ? named.isEmpty() && !stored.isEmpty() : stored.contains(account)) {
        // Only the party can say what became of a request that it may have taken.
        throw new ApiError(
            ErrorCode.NOT_READY,
            "this node has the party's records, but no key that it can use for them");
      }
      throw new ApiError(
          ErrorCode.NOT_FOUND,
          host.accounts().isEmpty()
              ? "this node hosts no party until a sponsor has registered its key"
              : "this node does not host the party " + Inputs.quoted(named));
    }
    return account;
  }

  /** Blocks until the keepers confirm that this copy has caught up and has not been replaced. */
  public void requireLatest() {
    requireServing();
    if (!host.isLatestCopy()) {
      throw new ApiError(
          ErrorCode.NOT_READY,
          "the node waits for a quorum of its keepers, to be sure that no newer copy of it has started");
    }
  }

  /** Waits a moment for a current view of the ledger, which an election may have held up. */
  public void requireFresh() {
    requireServing();
    long began = System.nanoTime();
    while (!host.health().fresh()) {
      if (System.nanoTime() - began > PATIENCE.toNanos()) {
        throw new ApiError(ErrorCode.NOT_READY, "the node waits for news from the ledger");
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  /** The hosted accounts that a token is for. */
  public Set<Integer> covered(Caller caller) {
    if (caller.isNodeWide()) {
      return host.accounts();
    }
    Integer own = names.find(caller.token().getParty());
    return own != null && host.accounts().contains(own) ? Set.of(own) : Set.of();
  }

  public void requireOperator(Caller caller) {
    caller.require(Role.OPERATOR);
    requireServing();
  }

  public boolean isServing() {
    return host.state() == Host.State.SERVING;
  }

  public void requireServing() {
    if (!isServing()) {
      throw new ApiError(ErrorCode.NOT_READY, "the node " + whyNotServing());
    }
  }

  /** In two cases it would not help the caller to wait, so those are told apart. */
  private String whyNotServing() {
    for (Problem problem : host.problems().now()) {
      if (problem.kind() == Problem.Kind.STANDBY) {
        return problem.detail() + ". Send this to its other copy";
      }
    }
    for (Problem problem : host.problems().now()) {
      if (problem.cause().equals("not_admitted")) {
        return problem.detail();
      }
    }
    return host.problems().whyNotReady();
  }

  private @Nullable Integer anyParty(String named) {
    if (!named.isEmpty()) {
      return names.find(named);
    }
    requireServing();
    return host.accounts().size() == 1 ? host.accounts().iterator().next() : null;
  }

  private @Nullable Integer ownParty(Caller caller, String named) {
    String own = caller.token().getParty();
    Integer account = names.find(own);
    if (account != null && !named.isEmpty() && !account.equals(names.find(named))) {
      throw new ApiError(ErrorCode.FORBIDDEN, "this token is only for " + own);
    }
    return account;
  }
}
