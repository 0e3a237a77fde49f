package org.keelrow.node.api;

import com.google.common.primitives.Ints;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.keelrow.api.SilenceWatch;
import org.keelrow.node.api.access.Caller;

/** Limits the API's connections, and what those with no token can make the node keep. */
final class Connections {
  private static final long LEAST_BACKLOG_BYTES = 32 << 20;

  private final Crowd<InetAddress, Channel> strangers;
  private final Crowd<Caller, Channel> known;
  private final Crowd<Channel, ServiceRequestContext> unpaid;
  private final Crowd<Channel, Backlog.Lot> backlogs;
  private final long pingGapMs;

  Connections(ApiLimits limits) {
    pingGapMs = limits.pingGap().toMillis();
    strangers = new Crowd<>(limits.strangers());
    known = new Crowd<>(limits.connections());
    long backlogBytes = Math.max(limits.heapBytes() / 8, LEAST_BACKLOG_BYTES);
    backlogs = new Crowd<>(Ints.saturatedCast(backlogBytes / Backlog.LOT_BYTES));
    unpaid = new Crowd<>(limits.unpaidCalls());
  }

  void onAccepted(Channel channel) {
    Backlog.count(channel, backlogs, Connections::close);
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
    if (channel.eventLoop().inEventLoop()) {
      var first = channel.pipeline().firstContext();
      var _ = first == null ? channel.close() : first.flush().close();
    } else {
      channel.eventLoop().execute(() -> close(channel));
    }
  }

  private static Channel channelOf(ServiceRequestContext call) {
    return Objects.requireNonNull(call.log().partial().channel());
  }
}
