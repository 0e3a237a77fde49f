package org.keelrow.api;

import com.google.protobuf.CodedOutputStream;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RequestBatch;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.ResultBatch;

/**
 * Commands in volume. Each request gets one result with its tag. The sender bounds how many it has
 * outstanding. If the stream breaks, those are pending: repeat them on a new stream. Take their ids
 * from {@link RequestIds}, so that each repeat gives its age.
 */
public final class CommandStream implements AutoCloseable {
  /** The most requests in one message. */
  public static final int MAX_BATCH = 10_000;

  /** A field takes at least two bytes, so this also keeps within a message's 300,000 fields. */
  private static final int MESSAGE_BYTES = 600_000;

  /** Called on an I/O thread, which it must not block. */
  public interface Listener {
    void onResults(List<Result> results);

    /** The last call. With no failure, every request has had its result. */
    void onEnd(@Nullable Throwable failure);
  }

  private final ClientCallStreamObserver<RequestBatch> requests;
  private boolean closed;

  CommandStream(KeelrowGrpc.KeelrowStub stub, Listener listener) {
    StreamObserver<ResultBatch> results =
        new StreamObserver<>() {
          @Override
          public void onNext(ResultBatch batch) {
            listener.onResults(batch.getResultsList());
          }

          @Override
          public void onError(Throwable failure) {
            listener.onEnd(failure);
          }

          @Override
          public void onCompleted() {
            listener.onEnd(null);
          }
        };
    requests = (ClientCallStreamObserver<RequestBatch>) stub.executeStream(results);
  }

  /**
   * Does not block. A message costs far more than a request in it, so send many at a time. They are
   * split into messages that the node takes.
   */
  public synchronized void send(List<Request> batch) {
    RequestBatch.Builder message = RequestBatch.newBuilder();
    long bytes = 0;
    for (Request given : batch) {
      Request request = RequestIds.aged(given);
      int size = CodedOutputStream.computeMessageSize(RequestBatch.REQUESTS_FIELD_NUMBER, request);
      if (message.getRequestsCount() == MAX_BATCH || (bytes > 0 && bytes + size > MESSAGE_BYTES)) {
        requests.onNext(message.build());
        message.clear();
        bytes = 0;
      }
      message.addRequests(request);
      bytes += size;
    }
    if (bytes > 0) {
      requests.onNext(message.build());
    }
  }

  /** Sends no more. The results that are outstanding still come. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      requests.onCompleted();
    }
  }

  /** Ends the stream at once, for a node that has gone silent. */
  public synchronized void cancel() {
    closed = true;
    requests.cancel("cancelled by the client", null);
  }
}
