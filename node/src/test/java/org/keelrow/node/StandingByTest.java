package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.client.LogFollower;
import org.keelrow.keeper.quorum.Backoff;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.wire.Source;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.node.store.RocksCache;

class StandingByTest implements LogFollower.Host {
  private Duration now = Duration.ZERO;

  @Test
  void aSlowCheckOfItsOwnDiskIsNotBlamedOnItsKeepers(@TempDir Path folder) {
    var standingBy =
        new StandingBy(
            Tenure.first(),
            false,
            List::of,
            () -> true,
            () -> true,
            () -> null,
            () -> null,
            _ -> false,
            () -> {
              throw new AssertionError("only a standby preloads");
            },
            () -> now.toNanos());
    try (var cache = new RocksCache(folder.resolve("records"))) {
      var follower =
          new LogFollower(this, new LogKey(Identity.generate()), cache, new Backoff(), false, true);

      now = Duration.ofSeconds(15);
      standingBy.tend(follower);
      assertThat(standingBy.problem()).isNull();

      now = Duration.ofSeconds(20);
      standingBy.tend(follower);
      assertThat(standingBy.problem()).isNotNull();
    }
  }

  @Override
  public boolean send(Endpoint keeper, Message message) {
    return false;
  }

  @Override
  public Source connect(Endpoint keeper) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long millis() {
    return now.toMillis();
  }
}
