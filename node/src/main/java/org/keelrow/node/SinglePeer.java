package org.keelrow.node;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Link;

/** A node with one address. Mail takes a direct connection, whoever dialled it, or else a relay. */
final class SinglePeer implements Peer {
  private static final long REDIAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final Peers peers;
  private final Fingerprint node;
  private final Link link;
  private final Link relayed;

  /** If both have dialled, whether its connection is the one to keep using. */
  private final boolean leads;

  private volatile boolean moved;
  private volatile @Nullable Connection noted;
  private volatile long dialledNanos = System.nanoTime() - REDIAL_NANOS;

  SinglePeer(Peers peers, Endpoint endpoint) {
    this.peers = peers;
    this.node = endpoint.fingerprint();
    this.link = peers.linkTo(endpoint, peers.dialler(this::isConnected));
    this.relayed = peers.relayedLinkTo(endpoint, () -> direct() == null, peers.dialler(() -> true));
    this.leads = Arrays.compare(node.bytes(), peers.self().bytes()) < 0;
  }

  @Override
  public List<Endpoint> endpoints() {
    return List.of(link.endpoint());
  }

  @Override
  public void close() {
    link.close();
    relayed.close();
  }

  @Override
  public void hasMovedHere() {
    moved = canBeDialled();
  }

  @Override
  public boolean send(byte[] frame) {
    if (direct() instanceof Connection open) {
      return Peer.sendIfRoom(open, frame);
    }
    if (!canBeDialled() && node.equals(peers.self()) && peers.loopback() instanceof Link self) {
      return self.send(frame);
    }
    if (tunnel() instanceof Connection open) {
      if (canBeDialled() && System.nanoTime() - dialledNanos >= REDIAL_NANOS) {
        dialledNanos = System.nanoTime();
        link.send(PairedPeer.POKE);
      }
      return Peer.sendIfRoom(open, frame);
    }
    // It waits at both. If both get through it arrives twice, which parties bear.
    boolean dials = canBeDialled() && link.send(frame);
    return relayed.send(frame) || dials;
  }

  private @Nullable Connection direct() {
    Connection theirs = unlessOldCopys(peers.dialledBy(node));
    if (theirs != null && !theirs.equals(noted)) {
      noted = theirs;
      link.onDialledBy(theirs);
    }
    Connection own = link.connection();
    return theirs != null && (leads || own == null) ? theirs : own;
  }

  private @Nullable Connection tunnel() {
    Connection own = relayed.connection();
    return own != null ? own : unlessOldCopys(peers.calledBy(node));
  }

  private @Nullable Connection unlessOldCopys(@Nullable Connection theirs) {
    return theirs != null && moved && !peers.isFrom(theirs, link.endpoint().address())
        ? null
        : theirs;
  }

  private boolean isConnected() {
    return direct() != null || tunnel() != null;
  }

  private boolean canBeDialled() {
    return link.endpoint().address().canBeDialled();
  }
}
