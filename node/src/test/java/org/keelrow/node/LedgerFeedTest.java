package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.ledger.seen.SeenBlocks;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.engine.Sentry;
import org.keelrow.protocol.store.Store;

class LedgerFeedTest {
  private static final Store EMPTY =
      new Store() {
        @Override
        public byte @Nullable [] get(byte[] key) {
          return null;
        }

        @Override
        public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {}
      };

  private final Directory directory = new Directory(Ed25519.SCHEME);
  private final Identity identity = Identity.generate();

  @Test
  void aLargeBlockIsWholeThoughTheNodeFirstHearsThatItIsCurrentBetweenItsParts(@TempDir Path data)
      throws Exception {
    withSilentLedger(
        ledger -> {
          LedgerFeed feed = feed(data, ledger);
          feed.onBlock(new Block(7, true, List.of(), List.of()));

          List<Status> left = new ArrayList<>();
          for (int part = 0; part < 2; part++) {
            if (!feed.takeEarly(8, List.of(channel(part)))) {
              left.add(channel(part));
            }
            feed.onCurrent(ViewClock.now());
          }
          left.add(channel(2));
          feed.onBlock(new Block(8, false, List.of(), left));

          assertThat(List.of(0, 1, 2)).allMatch(id -> directory.channel(id) != null);
          feed.onCurrent(ViewClock.now());
          assertThat(feed.takeEarly(9, List.of())).as("that it is still starting").isFalse();
        });
  }

  @ParameterizedTest
  @CsvSource({"100, true", "200000, false"})
  void aStandbyTakesASnapshotInPartsAndPassesItOnOnlyIfItIsWhole(int claims, boolean isWhole)
      throws Exception {
    withSilentLedger(
        ledger -> {
          List<Block> given = new ArrayList<>();
          try (var view = new StandbyView(given::add, Duration.ofMinutes(1))) {
            view.start(ledger, Set.of(1));
            assertThat(view.takeEarly(7, List.of(channel(0)))).isTrue();
            for (int i = 0; i < claims; i++) {
              Hash address = new Hash(i, 0, 0, 0);
              view.takeEarly(
                  7,
                  List.of(
                      new Status.Contract(address, 0, 1, ContractVersion.initial(address), null)));
            }
            view.onBlock(new Block(7, true, List.of(), List.of(channel(1))));
            view.onCurrent(ViewClock.now() + Duration.ofHours(1).toNanos());

            assertThat(view.snapshot() != null).isEqualTo(isWhole);
            assertThat(given.getFirst().statuses().size()).isLessThan(150_000);
            assertThat(given.getFirst().statuses())
                .filteredOn(Status.Channel.class::isInstance)
                .containsExactly(channel(0), channel(1));
          }
        });
  }

  /** The other copy may have saved what it did about a block that the standby had yet to see. */
  @Test
  void aTakeoverStartsNoPartyFromAViewThatMayBeOlderThanItsRecords(@TempDir Path data)
      throws Exception {
    withSilentLedger(
        ledger -> {
          LedgerFeed feed = feed(data, ledger);
          Block standbys = new Block(7, true, List.of(), List.of(channel(0), channel(1)));
          feed.onDirectory(standbys);
          var loaded = feed.start(ledger, standbys);
          Status claimed = channel(1, new Status.Window(2, 8, 20));
          feed.onBlock(new Block(8, false, List.of(), List.of(claimed, channel(2))));
          assertThat(feed.height()).as("the last block that parties were given").isZero();

          feed.onCurrent(ViewClock.now());
          assertThat(loaded).isDone();
          assertThat(feed.height()).isEqualTo(8);
          assertThat(Stream.of(0, 1, 2).<Status>map(directory::channel))
              .containsExactly(channel(0), claimed, channel(2));
        });
  }

  private void withSilentLedger(Consumer<LedgerClient> test) throws Exception {
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var transport = new Transport(identity, null, 1);
        var ledger =
            new LedgerClient(
                transport,
                List.of(
                    new Endpoint(Address.loopback(silent.getLocalPort()), identity.fingerprint())),
                new Network(Hash.ZERO, Params.DEFAULT))) {
      test.accept(ledger);
    }
  }

  private LedgerFeed feed(Path data, LedgerClient ledger) {
    return new LedgerFeed(
        identity.fingerprint(),
        directory,
        List.of(),
        new HashMap<>(),
        new HashSet<>(),
        EMPTY,
        new Sentry(EMPTY, _ -> {}),
        _ -> {},
        new Bookmarks(data, _ -> {}),
        new SeenBlocks(data),
        new MissedPostings(ledger),
        Map.of(),
        (_, _) -> {
          throw new AssertionError("it has no keys");
        });
  }

  private static Status channel(int id) {
    return channel(id, null);
  }

  private static Status channel(int id, Status.@Nullable Window claim) {
    Amounts none = Amounts.NONE;
    return new Status.Channel(id, 0, 1 + id, 0, none, none, 0, 0, claim, false, 0, none);
  }
}
