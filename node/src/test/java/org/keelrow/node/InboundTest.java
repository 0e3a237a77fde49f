package org.keelrow.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.engine.CreditProbe;
import org.keelrow.protocol.engine.Credits;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;

/** Two ends list one node's identity. They share its credit only if their mail comes from it. */
class InboundTest {
  private static final int SELF = 0;
  private static final int SILENT = 1;
  private static final int HONEST = 2;

  private final Identity own = Identity.generate();
  private final Identity listed = Identity.generate();
  private final Directory directory = new Directory(Ed25519.SCHEME);
  private final Credits credits = new Credits(Params.DEFAULT, directory, () -> 0);

  private boolean overrun;

  @Test
  void endsWhoseMailCameFromTheNodeThatTheyListShareItsCredit() throws Exception {
    assertThat(holdsUpTheHonestEndAfterMailFrom(listed)).isTrue();
  }

  @Test
  void anEndWhoseMailCameFromAnotherNodeTakesNoneOfTheListedNodesCredit() throws Exception {
    assertThat(holdsUpTheHonestEndAfterMailFrom(Identity.generate())).isFalse();
  }

  @Test
  void noMoreOfAFrameIsDecodedThanANodeWouldSend() throws Exception {
    listAll();
    mail(HONEST, listed);
    Out frame = new Out().u8(Message.FORMAT);
    while (frame.size() < Mail.FRAME_BYTES) {
      frame.put(ping(HONEST));
    }
    send(frame.put(ping(SILENT)), listed);
    assertThat(CreditProbe.holdsUp(credits, SELF, SILENT, HONEST))
        .as("the last was read")
        .isFalse();
  }

  @Test
  void noMailIsDecodedWhileTooMuchWaits() throws Exception {
    overrun = true;
    assertThat(holdsUpTheHonestEndAfterMailFrom(listed)).as("it was read").isFalse();
  }

  private boolean holdsUpTheHonestEndAfterMailFrom(Identity node) throws InterruptedException {
    listAll();
    mail(HONEST, listed);
    mail(SILENT, node);
    return CreditProbe.holdsUp(credits, SELF, SILENT, HONEST);
  }

  private void listAll() {
    List<Status> listings =
        List.of(listing(SELF, own), listing(SILENT, listed), listing(HONEST, listed));
    directory.apply(new Block(1, false, List.of(), listings));
  }

  private static Mail ping(int from) {
    return new Mail(from, SELF, new ContractMessage.Ping(Hash.ZERO, false));
  }

  private void mail(int from, Identity node) throws InterruptedException {
    send(new Out().u8(Message.FORMAT).put(ping(from)), node);
  }

  /** The frame is read, and not delivered, so the party needs no shard. */
  private void send(Out mail, Identity node) throws InterruptedException {
    Map<Integer, Shard> hosted =
        Maps.asMap(
            Set.of(SELF),
            _ -> {
              throw new AssertionError("delivered");
            });
    Inbound inbound =
        new Inbound(
            Hash.ZERO,
            directory,
            hosted,
            credits,
            new SignaturesAhead(),
            new Tally(),
            () -> overrun,
            () -> {});
    CountDownLatch read = new CountDownLatch(1);
    FrameHandler reader =
        (connection, frame) -> {
          inbound.onFrame(connection, frame);
          read.countDown();
        };
    try (Transport receiver = new Transport(own, null, 1);
        Transport sender = new Transport(node, null, 1)) {
      Endpoint endpoint = receiver.listen(Address.loopback(0), _ -> true, reader).endpoint();
      sender.connectOnDemand(endpoint, (_, _) -> {}).send(mail.toBytes());
      assertThat(read.await(20, SECONDS)).isTrue();
    }
  }

  private static Status listing(int account, Identity node) {
    var key = Ed25519.SCHEME.signer(new Hash(1, 0, 0, account).encode()).publicKey();
    Hash identity = Hash.read(new In(node.fingerprint().bytes()));
    return new Status.Listing(account, key, 0, new Profile("p" + account, "", identity, null));
  }
}
