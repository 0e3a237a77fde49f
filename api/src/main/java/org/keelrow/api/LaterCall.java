package org.keelrow.api;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands for a call that cannot be made yet, and passes on in order all that was done to it. */
final class LaterCall<Q, A> extends ClientCall<Q, A> {
  private final CompletableFuture<ClientCall<Q, A>> made;
  private volatile CompletableFuture<ClientCall<Q, A>> caughtUp;

  LaterCall(CompletableFuture<ClientCall<Q, A>> call) {
    made = call;
    caughtUp = call;
  }

  @Override
  public void start(Listener<A> listener, Metadata headers) {
    then(call -> call.start(listener, headers));
  }

  @Override
  public void request(int messages) {
    then(call -> call.request(messages));
  }

  @Override
  public void sendMessage(Q message) {
    then(call -> call.sendMessage(message));
  }

  @Override
  public void halfClose() {
    then(ClientCall::halfClose);
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    then(call -> call.cancel(message, cause));
  }

  @Override
  public boolean isReady() {
    return made.isDone() && made.join().isReady();
  }

  private void then(Consumer<ClientCall<Q, A>> step) {
    synchronized (this) {
      if (!caughtUp.isDone()) {
        caughtUp =
            caughtUp.thenApply(
                call -> {
                  step.accept(call);
                  return call;
                });
        return;
      }
    }
    step.accept(caughtUp.join());
  }
}
