package org.keelrow.keeper.quorum;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/** The keepers that a {@link Writer} talks to, and the counting of their votes. */
final class Followers {
  private final Map<Fingerprint, Follower> byName = new LinkedHashMap<>();
  private List<Endpoint> endpoints = List.of();

  Collection<Follower> all() {
    return byName.values();
  }

  List<Endpoint> endpoints() {
    return endpoints;
  }

  @Nullable Follower get(Endpoint keeper) {
    Follower found = byName.get(keeper.fingerprint());
    return found != null && found.endpoint.equals(keeper) ? found : null;
  }

  /** Returns whether they have changed. */
  boolean use(List<Endpoint> keepers) {
    if (keepers.equals(endpoints)) {
      return false;
    }
    endpoints = keepers;
    byName.values().removeIf(each -> !keepers.contains(each.endpoint));
    keepers.forEach(each -> byName.putIfAbsent(each.fingerprint(), new Follower(each, false)));
    return true;
  }

  /** Forgets all that the keeper has said. */
  Follower reset(Endpoint keeper, boolean connected) {
    Follower fresh = new Follower(keeper, connected);
    byName.replace(keeper.fingerprint(), fresh);
    return fresh;
  }

  Predicate<Fingerprint> that(Predicate<Follower> test) {
    return keeper -> {
      Follower found = byName.get(keeper);
      return found != null && test.test(found);
    };
  }

  /**
   * Whether enough of them vote for something. Votes count together only if they answer requests
   * that were sent after all their sessions began. Otherwise a vote could outlive its disk.
   */
  boolean agree(Predicate<Predicate<Fingerprint>> enough, Predicate<Follower> votes) {
    for (Follower newest : all()) {
      long since = newest.sessionSeenAt;
      if (votes.test(newest)
          && enough.test(
              that(
                  each ->
                      votes.test(each)
                          && each.sessionSeenAt <= since
                          && each.state.stamp() >= since))) {
        return true;
      }
    }
    return false;
  }
}
