package org.keelrow.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.PostingsPage;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

class PostingPagesTest {
  @Test
  void onlyAnAccountsOwnBytesMakeItsOlderPostingsAGap() {
    try (var transport = new Transport(Identity.generate(), null, 1);
        var replica = transport.listen(Address.loopback(0), _ -> true, PostingPagesTest::serve);
        var replicas =
            new Replicas(
                transport, List.of(replica.endpoint()), new Network(Hash.ZERO, Params.DEFAULT))) {
      List<After> wanted = List.of(new After(1, 0), new After(2, 0));
      long roomForThree = 3L * posting(9).encode().length;

      assertThat(new PostingPages(replicas, wanted, _ -> true, roomForThree).gather().join())
          .containsExactly(
              List.of(posting(1), posting(2)),
              List.of(Posting.gap(6), posting(7), posting(8), posting(9)));
      assertThat(
              new PostingPages(replicas, wanted, one -> one.height() % 2 == 0, roomForThree)
                  .gather()
                  .join())
          .as("those that are not wanted take no room")
          .containsExactly(
              List.of(posting(2)), List.of(Posting.gap(3), posting(4), posting(6), posting(8)));
    }
  }

  /** The first page ends in the second account's list, and each later one has one posting. */
  private static void serve(Connection client, byte[] frame) {
    In in = new In(frame);
    long id = Frames.readId(in);
    if (Frames.readRequest(in, Hash.ZERO) instanceof Request.AskPostings(var _, Cursor rest)) {
      PostingsPage page =
          rest == null
              ? new PostingsPage(List.of(encoded(2, 1), encoded(9)), new Cursor(8, 0))
              : new PostingsPage(List.of(encoded(rest.height())), new Cursor(rest.height() - 1, 0));
      client.send(Frames.reply(id, page));
    }
  }

  private static List<Blob> encoded(long... heights) {
    return LongStream.of(heights).mapToObj(height -> new Blob(posting(height).encode())).toList();
  }

  private static Posting posting(long height) {
    return new Posting(height, new Status.Balance(2, height, 0, 0, 0, 0), List.of(), List.of());
  }
}
