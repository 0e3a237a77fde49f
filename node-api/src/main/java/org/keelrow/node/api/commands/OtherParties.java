package org.keelrow.node.api.commands;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.Request;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Records;

/**
 * The operator's request that names no party is for the node's only one. Keys come and go, so an
 * earlier try may have gone to a party that this one would not reach.
 */
public final class OtherParties {
  private final Access access;
  private final Refusals refusals;

  /** Read once, since a party whose records begin later is hosted. */
  private final Supplier<Set<Integer>> stored;

  OtherParties(Access access, Refusals refusals) {
    this.access = access;
    this.refusals = refusals;
    stored = Suppliers.memoize(() -> Set.copyOf(Records.accounts(access.host().store())));
  }

  /** Whether one of them has this id. */
  public boolean know(Caller caller, String named, String requestId) {
    return any(
        caller, named, (account, views) -> refusals.tries().knows(account, requestId, views));
  }

  /** Throws, without a final refusal, if one of them may have taken the request. */
  void requireNoneTook(Caller caller, Request request) {
    if (any(caller, request.getParty(), (account, _) -> refusals.mayHaveTaken(account, request))) {
      throw ApiError.invalid("this node has the records of several parties")
          .withholding("name the party");
    }
  }

  private boolean any(Caller caller, String named, BiPredicate<Integer, Views> test) {
    if (!named.isEmpty() || caller.token().getRole() != Role.OPERATOR) {
      return false;
    }
    access.requireServing();
    Host host = access.host();
    Set<Integer> hosted = Set.copyOf(host.accounts());
    Set<Integer> others =
        hosted.size() == 1
            ? Sets.difference(stored.get(), hosted)
            : Sets.union(stored.get(), hosted);
    return others.stream()
        .anyMatch(one -> test.test(one, new Views(one, host.network(), host.store())));
  }
}
