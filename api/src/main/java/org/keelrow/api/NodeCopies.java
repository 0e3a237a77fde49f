package org.keelrow.api;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;

/**
 * A channel to whichever copy of a node serves. While it is in use it asks each copy four times a
 * second. Once another serves, calls that are open at the old one fail as {@code UNREACHABLE}, so a
 * machine that freezes holds up nobody.
 *
 * @param <C> a channel to one copy
 */
public final class NodeCopies<C extends Channel> extends Channel {
  private static final Duration GAP = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration IN_USE_FOR = Duration.ofSeconds(30);

  private final List<C> copies;

  // Guarded by this.
  private final Map<ClientCall<?, ?>, C> open = new HashMap<>();
  private final Set<C> watched = new HashSet<>();
  private final Set<C> unanswered = new HashSet<>();
  private CompletableFuture<Void> found = new CompletableFuture<>();
  private C current;
  private boolean currentIsReady;
  private long highestEpoch;
  private long usedNanos;

  public NodeCopies(List<C> copies) {
    this.copies = List.copyOf(copies);
    this.current = copies.getFirst();
  }

  /** After half a minute without use, this waits until the copies have said which one serves. */
  public C serving() {
    if (copies.size() > 1) {
      watchAll().join();
    }
    synchronized (this) {
      return current;
    }
  }

  @Override
  public synchronized String authority() {
    return current.authority();
  }

  @Override
  public <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
    if (copies.size() == 1) {
      return copies.getFirst().newCall(method, options);
    }
    // An I/O thread must not wait for answers that it may have to read itself.
    if (Thread.currentThread() instanceof FastThreadLocalThread && !watchAll().isDone()) {
      return new LaterCall<>(
          CompletableFuture.supplyAsync(
              () -> callServing(method, options), Thread::startVirtualThread));
    }
    return callServing(method, options);
  }

  private <Q, A> ClientCall<Q, A> callServing(MethodDescriptor<Q, A> method, CallOptions options) {
    C copy = serving();
    return new Tracked<>(copy.newCall(method, options), copy);
  }

  private synchronized CompletableFuture<Void> watchAll() {
    usedNanos = System.nanoTime();
    if (watched.isEmpty()) {
      found = new CompletableFuture<>();
      unanswered.addAll(copies);
    }
    for (C copy : copies) {
      if (watched.add(copy)) {
        Thread.ofVirtual().name("node-copy").start(() -> watch(copy));
      }
    }
    return found;
  }

  private void watch(C copy) {
    do {
      onAnswer(copy, statusOf(copy))
          .forEach(call -> call.cancel("its standby has taken over", null));
      Uninterruptibles.sleepUninterruptibly(GAP);
    } while (goesOnWatching(copy));
  }

  /** The epoch is 0 unless it serves. Only a copy that serves refuses a token for good. */
  private static NodeStatus statusOf(Channel copy) {
    try {
      return KeelrowGrpc.newBlockingStub(copy)
          .withDeadlineAfter(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .getNode(NodeQuery.getDefaultInstance());
    } catch (StatusRuntimeException failure) {
      boolean serves = !Errors.isTransient(Errors.codeOf(failure));
      return NodeStatus.newBuilder().setEpoch(serves ? 1 : 0).setReady(serves).build();
    }
  }

  /** Returns the calls that are open at a copy which this one has replaced. */
  private synchronized List<ClientCall<?, ?>> onAnswer(C copy, NodeStatus status) {
    long its = status.getEpoch();
    if (its > highestEpoch || copy.equals(current) || (status.getReady() && !currentIsReady)) {
      current = copy;
      currentIsReady = status.getReady();
      highestEpoch = Math.max(highestEpoch, its);
    }
    unanswered.remove(copy);
    // A copy that is cut off from its keepers keeps its epoch, though it may have been replaced.
    if ((its > 1 && status.getReady()) || unanswered.isEmpty()) {
      found.complete(null);
    }
    return its > 1 && copy.equals(current)
        ? List.copyOf(Maps.filterValues(open, at -> !copy.equals(at)).keySet())
        : List.of();
  }

  private synchronized boolean goesOnWatching(C copy) {
    if (open.isEmpty() && System.nanoTime() - usedNanos > IN_USE_FOR.toNanos()) {
      watched.remove(copy);
    }
    return watched.contains(copy);
  }

  private final class Tracked<Q, A> extends SimpleForwardingClientCall<Q, A> {
    private final C copy;

    Tracked(ClientCall<Q, A> call, C copy) {
      super(call);
      this.copy = copy;
    }

    @Override
    public void start(Listener<A> listener, Metadata headers) {
      synchronized (NodeCopies.this) {
        open.put(this, copy);
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                forget();
                super.onClose(status, trailers);
              }
            },
            headers);
      }
    }

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
      forget();
      super.cancel(message, cause);
    }

    private void forget() {
      synchronized (NodeCopies.this) {
        open.remove(this);
      }
    }
  }
}
