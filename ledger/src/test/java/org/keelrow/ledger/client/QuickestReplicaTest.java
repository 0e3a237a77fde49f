package org.keelrow.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

class QuickestReplicaTest {
  @Test
  void aSilentReplicaIsLeftForOneThatAnswers() {
    try (var transport = new Transport(Identity.generate(), null, 1)) {
      var state = new ReplicaState(ReplicaState.Role.FOLLOWER, 7);
      Endpoint silent = listen(transport, (_, _) -> {});
      Endpoint well =
          listen(
              transport,
              (from, frame) -> from.send(Frames.reply(Frames.readId(new In(frame)), state)));
      try (var replicas =
          new Replicas(
              transport, List.of(silent, well), new Network(Hash.ZERO, Params.DEFAULT), false)) {
        replicas.failed(replicas.get(1));
        assertThat(replicas.choice().endpoint()).isEqualTo(silent);

        replicas.chooseQuickest().join();

        assertThat(replicas.choice().endpoint()).isEqualTo(well);
      }
    }
  }

  private static Endpoint listen(Transport transport, FrameHandler handler) {
    return transport.listen(Address.loopback(0), _ -> true, handler).endpoint();
  }
}
