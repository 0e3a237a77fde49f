package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.net.Address;

/**
 * Loopback ports that stay free while their process is down. They are below the ephemeral range,
 * which starts at 16,384 on some machines, so no outgoing connection takes one. They come in
 * blocks, and listening on a block's first port keeps other networks on this machine out of it
 * until {@link #close}.
 */
public final class Ports implements AutoCloseable {
  private static final int CONNECT_MILLIS = 250;
  private static final int FIRST = 10_000;
  private static final int END = 16_000;
  private static final int BLOCK = 50;

  private final Iterator<Integer> blocks;
  private final List<ServerSocket> guards = new ArrayList<>();
  private int next;

  private Ports(Iterator<Integer> blocks) {
    this.blocks = blocks;
  }

  public static Ports reserve() {
    List<Integer> blocks = new ArrayList<>();
    for (int block = FIRST; block < END; block += BLOCK) {
      blocks.add(block);
    }
    Collections.shuffle(blocks);
    return new Ports(blocks.iterator());
  }

  public synchronized Address next() {
    while (next % BLOCK == 0) {
      if (!blocks.hasNext()) {
        throw new DeployException("No ports are free between " + FIRST + " and " + END + ".");
      }
      claim(blocks.next());
    }
    return Address.loopback(next++);
  }

  /** The next port of that host on which nothing listens now, and which is not one of these. */
  static Address firstFreeAfter(Address address, Collection<Integer> taken) {
    return IntStream.rangeClosed(address.port() + 1, 65_535)
        .filter(port -> !taken.contains(port) && isFree(port))
        .mapToObj(port -> new Address(address.host(), port))
        .filter(free -> !accepts(free))
        .findFirst()
        .orElseThrow(() -> new DeployException("No port is free after " + address + "."));
  }

  private void claim(int block) {
    try {
      guards.add(listen(block));
    } catch (IOException taken) {
      return;
    }
    if (IntStream.range(block + 1, block + BLOCK).allMatch(Ports::isFree)) {
      next = block + 1;
    }
  }

  private static boolean isFree(int port) {
    try {
      listen(port).close();
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  @Override
  public synchronized void close() {
    try {
      for (ServerSocket guard : guards) {
        guard.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a process of this machine listens at an address. */
  static boolean accepts(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), CONNECT_MILLIS);
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
