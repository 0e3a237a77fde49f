package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.client.BlockHeader;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.ledger.client.Census;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Address;
import org.keelrow.net.Identity;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;

/** Callers that greet as 0.8.0 did, at a ledger that is past its edition. */
@Timeout(120)
class Release08Test {
  private static final int GREETING = 'K' << 24 | 'R' << 16 | 3;
  private static final long STREAM = 2;

  @Test
  void itsKeeperStillHearsOfClaimsAndItsNodeIsToldToUpgrade(@TempDir Path folder) throws Exception {
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(100, 600));
        var _ = new LedgerServer(net.config(0));
        var operator = net.operatorOf(0)) {
      net.settle();
      assertThat(operator.upgrade(List.of()).edition().number()).isEqualTo(Edition.LATEST);
      try (Socket keeper = follow(net, List.of(0, Integer.MAX_VALUE));
          Socket node = follow(net, List.of(0))) {
        assertThatThrownBy(() -> next(node, In::isDone))
            .hasMessageContainingAll("too old", "upgrade it");
        assertThat(next(keeper, In::isDone)).isTrue();

        net.client.submit(net.tx(1, new Item.ClaimChannel(0, null))).get();
        byte[] news;
        do {
          news = next(keeper, Release08Test::part).statuses();
        } while (news.length == 0);
        assertThat(In.decode(news, in -> Status.read(in, Status.Channel.class)).window())
            .isNotNull();
        assertThat(operator.ledger().census().get().lacking(Edition.LATEST))
            .map(Census.Group::release)
            .containsExactly("0.8.0");
      }
    }
  }

  private static BlockPart part(In in) {
    BlockPart part = BlockPart.read(in);
    Bookmark.read(in);
    in.maybe(BlockHeader::read);
    return part;
  }

  /** That release would drop a replica for any other frame than these. */
  private static <T> T next(Socket socket, Function<In, T> reader) throws IOException {
    var frames = new DataInputStream(socket.getInputStream());
    while (true) {
      int length = frames.readInt();
      In in = new In(frames.readNBytes(Math.max(0, length)));
      long id = length < 0 ? Frames.ROOM_TO_SPARE : Frames.readId(in);
      if (id != Frames.ROOM_TO_SPARE) {
        assertThat(id).isEqualTo(STREAM);
        return Frames.readResult(in, reader);
      }
    }
  }

  private static Socket follow(TestNetwork net, List<Integer> accounts) throws Exception {
    Address replica = net.seats.getFirst().address();
    Socket socket = tls().getSocketFactory().createSocket(replica.host(), replica.port());
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(GREETING);
    assertThat(new DataInputStream(socket.getInputStream()).readInt()).isEqualTo(GREETING);
    byte[] frame =
        Frames.request(STREAM, net.network.id(), new Request.Follow(accounts, null, null));
    out.writeInt(frame.length);
    out.write(frame);
    return socket;
  }

  private static SSLContext tls() throws GeneralSecurityException, IOException {
    Identity identity = Identity.generate();
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry(
        "old", identity.privateKey(), new char[0], new Certificate[] {identity.certificate()});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(keys.getKeyManagers(), InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    return tls;
  }
}
