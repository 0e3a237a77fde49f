package org.keelrow.world;

import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.spi.AbstractSelectableChannel;
import java.nio.channels.spi.AbstractSelectionKey;
import java.nio.channels.spi.AbstractSelector;
import java.nio.channels.spi.SelectorProvider;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A selector. It looks only at keys that may be ready. */
final class Poller extends AbstractSelector {
  private final Set<SelectionKey> keys = new LinkedHashSet<>();
  private final Set<SelectionKey> selected = new LinkedHashSet<>();
  private final Set<Key> stirred = new LinkedHashSet<>();
  private @Nullable Thread waiting;
  private boolean woken;
  private int registered;

  /** A channel that it can watch. */
  interface Polled {
    int readyOps();

    void watch(Runnable onChange);
  }

  Poller(SelectorProvider provider) {
    super(provider);
  }

  @Override
  protected SelectionKey register(AbstractSelectableChannel channel, int ops, Object attachment) {
    var key = new Key(channel);
    keys.add(key);
    key.attach(attachment);
    ((Polled) channel).watch(key::stir);
    return key.interestOps(ops);
  }

  @Override
  public int selectNow() {
    if (!isOpen()) {
      throw new ClosedSelectorException();
    }
    woken = false;
    return poll();
  }

  @Override
  public int select() {
    return select(Integer.MAX_VALUE);
  }

  @Override
  public int select(long millis) {
    long until =
        World.now() + TimeUnit.MILLISECONDS.toNanos(millis == 0 ? Integer.MAX_VALUE : millis);
    while (isOpen()
        && !woken
        && poll() == 0
        && World.now() < until
        && !Thread.currentThread().isInterrupted()) {
      waiting = Thread.currentThread();
      LockSupport.parkNanos(until - World.now());
      waiting = null;
    }
    return selectNow();
  }

  @Override
  public Selector wakeup() {
    woken = true;
    LockSupport.unpark(waiting);
    return this;
  }

  @Override
  public Set<SelectionKey> keys() {
    return Collections.unmodifiableSet(keys);
  }

  @Override
  public Set<SelectionKey> selectedKeys() {
    return selected;
  }

  @Override
  protected void implCloseSelector() {
    wakeup();
  }

  private int poll() {
    for (SelectionKey key : cancelledKeys()) {
      deregister((Key) key);
      keys.remove(key);
      selected.remove(key);
    }
    cancelledKeys().clear();
    stirred.removeIf(key -> !key.isValid() || key.pending() == 0);
    for (Key key : stirred) {
      key.ready = key.pending();
      selected.add(key);
    }
    return stirred.size();
  }

  private final class Key extends AbstractSelectionKey {
    private final AbstractSelectableChannel channel;
    private final int number = registered++;
    private int interest;
    private int ready;

    Key(AbstractSelectableChannel channel) {
      this.channel = channel;
    }

    int pending() {
      return interest & ((Polled) channel).readyOps();
    }

    void stir() {
      if (isValid() && pending() != 0) {
        stirred.add(this);
        LockSupport.unpark(waiting);
      }
    }

    @Override
    public SelectableChannel channel() {
      return channel;
    }

    @Override
    public Selector selector() {
      return Poller.this;
    }

    @Override
    public int interestOps() {
      return interest;
    }

    @Override
    public SelectionKey interestOps(int ops) {
      if (!isValid()) {
        throw new CancelledKeyException();
      }
      interest = ops;
      stir();
      return this;
    }

    @Override
    public int readyOps() {
      return ready;
    }

    @Override
    public int hashCode() {
      return number;
    }

    @Override
    public boolean equals(Object other) {
      return this == other;
    }
  }
}
