package org.keelrow.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A host and a port, written {@code host:port}. Port 0 asks a listener for any free port. */
public record Address(String host, int port) {
  public Address {
    if (host.isBlank() || port < 0 || port > 65535) {
      throw notAnAddress(host + ":" + port);
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    if (colon < 0 || !text.substring(colon + 1).matches("[0-9]{1,5}")) {
      throw notAnAddress(text);
    }
    return new Address(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
  }

  /** A node's entry on the ledger: its address, or with a standby both, and a comma between. */
  public static List<Address> parseCopies(String listed) {
    String[] parts = listed.split(",", -1);
    if (parts.length > 2) {
      throw notAnAddress(listed);
    }
    return Stream.of(parts).map(String::strip).map(Address::parse).distinct().toList();
  }

  /** The entry of a node with a standby, which is the same whichever copy writes it. */
  public String listedWith(Address other) {
    return Stream.of(this, other).map(Address::toString).sorted().collect(joining(","));
  }

  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  /** False for port 0, which a node lists to say that it is reached only through relays. */
  public boolean canBeDialled() {
    return port != 0;
  }

  /** Looks the host up, and leaves it unresolved if that takes over a second. */
  public InetSocketAddress resolve() {
    List<InetAddress> answer =
        Resolver.SYSTEM.lookUp(this, true).copy().completeOnTimeout(List.of(), 1, SECONDS).join();
    return answer.isEmpty()
        ? InetSocketAddress.createUnresolved(host, port)
        : new InetSocketAddress(answer.getFirst(), port);
  }

  /**
   * What to bind: the first of the host's addresses that is this machine's, or else the one that it
   * had last time. It may block.
   */
  public InetSocketAddress forListening() throws UnknownHostException {
    return Resolver.SYSTEM.forListening(this);
  }

  /** The host as an IP address, or null if it is a name. */
  public @Nullable InetAddress literal() {
    try {
      return InetAddress.ofLiteral(host);
    } catch (IllegalArgumentException name) {
      return null;
    }
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }

  private static IllegalArgumentException notAnAddress(String text) {
    return new IllegalArgumentException("'" + text + "' is not an address of the form host:port");
  }
}
