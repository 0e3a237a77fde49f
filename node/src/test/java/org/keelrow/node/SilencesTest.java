package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;

/** Slow requests wait for a hundred nodes, and each is asked after four times a second. */
class SilencesTest {
  private static final int NODES = 100;

  private final Directory directory = new Directory(Ed25519.SCHEME);
  private final Silences silences = new Silences(directory, this::onPing, this::now);
  private long now;
  private int pings;
  private int silent = -1;

  SilencesTest() {
    List<Status> listings = IntStream.rangeClosed(0, NODES).mapToObj(this::listing).toList();
    directory.apply(new Block(1, false, List.of(), listings));
  }

  @Test
  void anOverloadAddsFewPingsToNodesThatAnswer() {
    askAfter(NODES, Duration.ofMinutes(1));
    assertThat(pings).isLessThanOrEqualTo(Silences.URGENT_PINGS_IN_HAND + 2 * 60);
  }

  @Test
  void soonAfterItASilentNodeIsFoundAtOnce() {
    askAfter(NODES, Duration.ofMinutes(1));
    now += Duration.ofSeconds(3).toNanos();
    silent = 4;
    askAfter(4, Duration.ofMillis(500));
    assertThat(silences.of(silent)).isEqualTo(Duration.ofMillis(500));
    assertThat(silences.of(1)).isZero();
  }

  private void askAfter(int nodes, Duration time) {
    for (long end = now + time.toNanos(); now < end; now += Duration.ofMillis(250).toNanos()) {
      IntStream.rangeClosed(1, nodes).forEach(other -> silences.ping(0, other));
    }
  }

  private void onPing(int from, int to) {
    pings++;
    if (to != silent) {
      silences.onHeard(Fingerprint.of(nodeOf(to).encode()));
    }
  }

  private long now() {
    return now;
  }

  private Status listing(int account) {
    var profile = new Profile("party-" + account, "127.0.0.1:1", nodeOf(account), null);
    var key = Ed25519.SCHEME.signer(nodeOf(account).encode()).publicKey();
    return new Status.Listing(account, key, 1, profile);
  }

  private static Hash nodeOf(int account) {
    return new Hash(0, 0, 0, account);
  }
}
