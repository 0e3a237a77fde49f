package org.keelrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.NodeStatus;

class NodeCopiesTest {
  @Test
  void aCopyThatWasReplacedUnawaresIsNotChosenForAnsweringFirst() {
    var replaced = new Copy(NodeStatus.newBuilder().setEpoch(2).build(), Duration.ZERO);
    var serving =
        new Copy(
            NodeStatus.newBuilder().setEpoch(3).setReady(true).build(), Duration.ofMillis(300));

    assertThat(new NodeCopies<>(List.of(replaced, serving)).serving()).isSameAs(serving);
  }

  @Test
  void norIsItGoneBackToWhileTheNewerIsSilent() throws InterruptedException {
    var replaced = new Copy(NodeStatus.newBuilder().setEpoch(2).build(), Duration.ZERO);
    var newer = new Copy(NodeStatus.newBuilder().setEpoch(3).setReady(true).build(), Duration.ZERO);
    var copies = new NodeCopies<>(List.of(replaced, newer));
    assertThat(copies.serving()).isSameAs(newer);

    newer.status = NodeStatus.getDefaultInstance();
    Thread.sleep(1000);
    assertThat(copies.serving()).isSameAs(newer);
  }

  private static final class Copy extends Channel {
    volatile NodeStatus status;
    private final Duration delay;

    Copy(NodeStatus status, Duration delay) {
      this.status = status;
      this.delay = delay;
    }

    @Override
    public <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
      return new ClientCall<>() {
        @Override
        public void start(Listener<A> listener, Metadata headers) {
          Uninterruptibles.sleepUninterruptibly(delay);
          listener.onMessage(method.parseResponse(new ByteArrayInputStream(status.toByteArray())));
          listener.onClose(Status.OK, new Metadata());
        }

        @Override
        public void request(int messages) {}

        @Override
        public void cancel(@Nullable String message, @Nullable Throwable cause) {}

        @Override
        public void halfClose() {}

        @Override
        public void sendMessage(Q message) {}
      };
    }

    @Override
    public String authority() {
      return "copy";
    }
  }
}
