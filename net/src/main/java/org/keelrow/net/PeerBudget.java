package org.keelrow.net;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of untrusted peers, and the bytes that they make a transport hold: frames
 * that are half read, and frames that wait to be sent. Past a bound it closes a connection of the
 * address that has the most, so whoever fills it shuts out only itself.
 */
final class PeerBudget {
  private static final int MOST_CONNECTIONS = 16_384;
  private static final int MOST_AT_A_REPLICA = 131_072;
  private static final int HEAP_BYTES_A_CONNECTION = 32 << 10;

  /** An IPv6 customer gets a whole network of this size, so that counts as one address. */
  private static final int ADDRESS_BYTES = 8;

  private final long mostBytes;
  final int mostConnections;
  private final AtomicLong bytes = new AtomicLong();

  // Guarded by this. The oldest connection of an address comes first.
  private final Map<String, Set<Share>> byAddress = new HashMap<>();
  private int connections;

  PeerBudget(long heapBytes) {
    this(heapBytes, Descriptors.PEERS.fit(MOST_CONNECTIONS));
  }

  static PeerBudget ofReplica(long heapBytes) {
    return new PeerBudget(heapBytes, Descriptors.PEERS_OF_A_REPLICA.fit(MOST_AT_A_REPLICA));
  }

  private PeerBudget(long heapBytes, int most) {
    this.mostBytes = heapBytes / 4;
    this.mostConnections = (int) Math.min(most, heapBytes / HEAP_BYTES_A_CONNECTION);
  }

  synchronized Share admit(Channel channel, @Nullable SocketAddress remote) {
    if (connections >= mostConnections) {
      largest(share -> share.kept ? 0 : 1).evict("connections");
    }
    Share share = new Share(channel, addressOf(remote));
    byAddress.computeIfAbsent(share.address, _ -> new LinkedHashSet<>()).add(share);
    connections++;
    channel.closeFuture().addListener(_ -> share.release());
    return share;
  }

  private synchronized void shed() {
    while (bytes.get() > mostBytes && connections > 0) {
      largest(Share::held).evict("bytes");
    }
  }

  private Share largest(ToLongFunction<Share> size) {
    Set<Share> address =
        Collections.max(
            byAddress.values(),
            Comparator.comparingLong(shares -> shares.stream().mapToLong(size).sum()));
    return Collections.max(address, Comparator.comparingLong(size));
  }

  private synchronized void forget(Share share) {
    Set<Share> shares = byAddress.get(share.address);
    if (shares != null && shares.remove(share)) {
      connections--;
      if (shares.isEmpty()) {
        byAddress.remove(share.address);
      }
    }
  }

  private static String addressOf(@Nullable SocketAddress remote) {
    if (remote instanceof InetSocketAddress inet && !inet.isUnresolved()) {
      return HexFormat.of().formatHex(Arrays.copyOf(inet.getAddress().getAddress(), ADDRESS_BYTES));
    }
    return "";
  }

  /** What one connection holds. Any thread may use it. */
  final class Share {
    private final Channel channel;
    private final String address;
    private volatile boolean counted = true;
    private volatile boolean evicted;
    private volatile boolean kept;
    private volatile long held; // Changed only under this share's lock.

    private Share(Channel channel, String address) {
      this.channel = channel;
      this.address = address;
    }

    /** Counts more bytes, or fewer. Returns false once the connection is being closed for room. */
    boolean add(long more) {
      if (counted && more != 0 && count(more) > mostBytes && more > 0) {
        shed();
      }
      return !evicted;
    }

    boolean isEvicted() {
      return evicted;
    }

    /** Others make way first, when there are too many connections. */
    void keep() {
      kept = true;
    }

    /** Stops counting the connection, since it has closed or its peer is trusted. */
    void release() {
      synchronized (this) {
        count(-held);
        counted = false;
      }
      forget(this);
    }

    private synchronized long count(long more) {
      if (!counted) {
        return 0;
      }
      held = held + more;
      return bytes.addAndGet(more);
    }

    private long held() {
      return held;
    }

    private void evict(String what) {
      evicted = true;
      release();
      var why = new ProtocolException("peers hold too many " + what + ", and its address the most");
      // Not at once, since the caller may be in the middle of this connection's work.
      Transport.execute(channel.eventLoop(), () -> channel.pipeline().fireExceptionCaught(why));
    }
  }
}
