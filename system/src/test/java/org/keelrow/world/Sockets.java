package org.keelrow.world;

import java.io.IOException;
import java.net.ProtocolFamily;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.DatagramChannel;
import java.nio.channels.Pipe;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.spi.AbstractSelector;
import java.nio.channels.spi.SelectorProvider;

/** Gives the JDK simulated sockets, through its own service interfaces. No real one is opened. */
public final class Sockets extends SelectorProvider {
  @SuppressWarnings("deprecation") // There is no other way for a plain socket.
  static void install() throws IOException {
    Socket.setSocketImplFactory(PlainSocket::new);
    ServerSocket.setSocketFactory(PlainSocket::new);
  }

  @Override
  public AbstractSelector openSelector() {
    return new Poller(this);
  }

  @Override
  public ServerSocketChannel openServerSocketChannel() {
    return new PortChannel(this);
  }

  @Override
  public SocketChannel openSocketChannel() {
    return new WireChannel(this);
  }

  @Override
  public DatagramChannel openDatagramChannel() throws IOException {
    throw new IOException("datagrams are not simulated");
  }

  @Override
  public DatagramChannel openDatagramChannel(ProtocolFamily family) throws IOException {
    return openDatagramChannel();
  }

  @Override
  public Pipe openPipe() throws IOException {
    throw new IOException("pipes are not simulated");
  }
}
