package org.keelrow.node.api;

import com.linecorp.armeria.common.HttpRequest;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Counts what the HTTP libraries keep for one connection. They answer pings, settings, malformed
 * requests and {@code OPTIONS *} before {@link Gate} sees anything, and read on while those answers
 * wait. All connections share one budget, and beyond it the one that holds most is closed.
 */
final class Backlog extends ChannelDuplexHandler {
  /** The budget is taken in lots, so that few writes need its lock. */
  static final int LOT_BYTES = 4 << 10;

  // The heap of the objects around each. The bytes of a call's answer count in its token's share.
  private static final int WRITE_BYTES = 256;
  private static final int STREAM_BYTES = 1 << 10;
  private static final int REQUEST_BYTES = 16 << 10;

  /** One connection's nth part of the budget. */
  record Lot(Channel holder, int number) {}

  private final Channel channel;
  private final Crowd<Channel, Lot> budget;
  private final Consumer<Channel> close;

  // Used on the connection's thread only.
  private final Deque<Lot> lots = new ArrayDeque<>();
  private final Pieces pieces = new Pieces(this::addFromAnyThread);
  private long bytes;
  private int streams;
  private int unrouted;
  private boolean seesRequests;

  private Backlog(Channel channel, Crowd<Channel, Lot> budget, Consumer<Channel> close) {
    this.channel = channel;
    this.budget = budget;
    this.close = close;
  }

  /** It goes below HTTP, but above TLS, which merges writes and has a queue of its own. */
  static void count(Channel channel, Crowd<Channel, Lot> budget, Consumer<Channel> close) {
    ChannelPipeline pipeline = channel.pipeline();
    Backlog backlog = new Backlog(channel, budget, close);
    ChannelHandlerContext aboveTls = pipeline.context(ApplicationProtocolNegotiationHandler.class);
    if (aboveTls == null) {
      pipeline.addFirst(backlog);
    } else {
      pipeline.addBefore(aboveTls.name(), null, backlog);
    }
    var _ = channel.closeFuture().addListener(_ -> backlog.add(0));
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    add(WRITE_BYTES);
    var _ = context.write(message, promise.unvoid().addListener(_ -> onWritten()));
  }

  /** Nothing tells when an {@code OPTIONS *} has been answered, but each answer takes a write. */
  private void onWritten() {
    int answered = Math.min(unrouted, 1);
    unrouted -= answered;
    add(-WRITE_BYTES - (long) answered * REQUEST_BYTES);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ChannelPipeline pipeline = context.pipeline();
    // Once TLS has chosen a protocol, the last handler is the one that serves requests.
    if (!seesRequests && pipeline.get(ApplicationProtocolNegotiationHandler.class) == null) {
      seesRequests = true;
      pipeline.addBefore(pipeline.lastContext().name(), null, new Unrouted());
    }
    context.fireChannelRead(message);
    pieces.attachTo(pipeline);
    Http2ConnectionHandler http2 = pipeline.get(Http2ConnectionHandler.class);
    if (http2 != null) {
      int opened = http2.connection().numActiveStreams() - streams;
      streams += opened;
      add((long) opened * STREAM_BYTES);
    }
  }

  private void addFromAnyThread(int more) {
    if (channel.eventLoop().inEventLoop()) {
      add(more);
    } else if (channel.isOpen()) {
      channel.eventLoop().execute(() -> add(more));
    }
  }

  private void add(long more) {
    bytes += more;
    while (lots.size() < lotsNeeded()) {
      Lot lot = new Lot(channel, lots.size());
      lots.push(lot);
      budget.add(channel, lot).map(Lot::holder).ifPresent(close);
    }
    while (lots.size() > lotsNeeded()) {
      budget.remove(lots.pop());
    }
  }

  private long lotsNeeded() {
    return channel.isOpen() ? bytes / LOT_BYTES : 0;
  }

  /** The answer to {@code OPTIONS *} may wait behind another's, where it is not yet a write. */
  private final class Unrouted extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request && request.path().equals("*")) {
        unrouted++;
        add(REQUEST_BYTES);
      }
      context.fireChannelRead(message);
    }
  }
}
