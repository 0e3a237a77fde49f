package org.keelrow.node.api;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.keelrow.api.SilenceWatch;
import org.keelrow.node.api.access.Caller;

/** Limits the API's connections, and what those with no token can make the node keep. */
final class Connections {
  private final Crowd<InetAddress, Channel> strangers;
  private final Crowd<Caller, Channel> known;
  private final Crowd<Channel, ServiceRequestContext> unpaid;
  private final long pingGapMs;

  Connections(ApiLimits limits) {
    pingGapMs = limits.pingGap().toMillis();
    strangers = new Crowd<>(limits.strangers());
    known = new Crowd<>(limits.connections());
    unpaid = new Crowd<>(limits.unpaidCalls());
  }

  void onAccepted(Channel channel) {
    SilenceWatch.watch(channel, pingGapMs);
    if (channel.remoteAddress() instanceof InetSocketAddress from) {
      strangers.add(from.getAddress(), channel).ifPresent(Connections::close);
      var _ = channel.closeFuture().addListener(_ -> forget(channel));
    }
  }

  /** A connection counts against the first valid token that it shows. */
  void onToken(ServiceRequestContext call, Caller caller) {
    Channel channel = channelOf(call);
    if (strangers.remove(channel)) {
      known.add(caller, channel).ifPresent(Connections::close);
    }
  }

  /** For a refusal or a public page. Only a client that leaves them unread has many at once. */
  void onUnpaid(ServiceRequestContext call) {
    unpaid.add(channelOf(call), call).map(Connections::channelOf).ifPresent(Connections::close);
    var _ = call.log().whenComplete().thenRun(() -> unpaid.remove(call));
  }

  private void forget(Channel channel) {
    strangers.remove(channel);
    known.remove(channel);
  }

  /** Below HTTP/2 and TLS, whose goodbyes would wait for a client that does not read. */
  private static void close(Channel channel) {
    channel
        .eventLoop()
        .execute(
            () -> {
              var first = channel.pipeline().firstContext();
              var _ = first == null ? channel.close() : first.close();
            });
  }

  private static Channel channelOf(ServiceRequestContext call) {
    return Objects.requireNonNull(call.log().partial().channel());
  }
}
