package org.keelrow.ledger.proof;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.crypto.Verifier;

/**
 * Checks signatures on all cores while a replay runs ahead. Every signature in the history must be
 * good, so the replay takes each to be, and asks afterwards.
 */
final class SignatureChecks implements Scheme, AutoCloseable {
  private static final int QUEUED = 4096;

  private final Scheme scheme;
  private final ThreadPoolExecutor threads;
  private Supplier<WrongExport> blamed = () -> new WrongExport("A signature is bad.");

  /** Guarded by this. */
  private @Nullable WrongExport first;

  SignatureChecks(Scheme scheme) {
    this.scheme = scheme;
    int cores = Runtime.getRuntime().availableProcessors();
    this.threads =
        new ThreadPoolExecutor(
            cores,
            cores,
            0,
            SECONDS,
            new ArrayBlockingQueue<>(QUEUED),
            Thread.ofPlatform().daemon().name("signatures").factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());
  }

  /** Says what is wrong if any signature is bad that this scheme's verifiers are given next. */
  void blame(Supplier<WrongExport> fault) {
    blamed = fault;
  }

  void require(BooleanSupplier check, Supplier<WrongExport> fault) {
    threads.execute(
        () -> {
          boolean passed = false;
          try {
            passed = check.getAsBoolean();
          } finally {
            if (!passed) {
              fail(fault.get());
            }
          }
        });
  }

  synchronized void fail(WrongExport fault) {
    first = first == null || fault.block() < first.block() ? fault : first;
  }

  /** The earliest fault that has been found so far. After {@link #close}, no other can come. */
  synchronized @Nullable WrongExport fault() {
    return first;
  }

  @Override
  public Verifier verifier(Blob publicKey) {
    Verifier key = scheme.verifier(publicKey);
    return (digest, signature) -> {
      require(() -> key.verifies(digest, signature), blamed);
      return true;
    };
  }

  @Override
  public Signer signer(byte[] seed) {
    return scheme.signer(seed);
  }

  @Override
  public boolean isSound(Blob publicKey) {
    return scheme.isSound(publicKey);
  }

  /** Waits for every check. */
  @Override
  public void close() {
    threads.close();
  }
}
