package org.keelrow.ledger.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** This replica's latest digests, which the others ask for. */
final class Digests {
  private static final int MAX_RUNNING = 16_384;
  private static final int MAX_STATES = 4;
  private static final int PATIENCE_S = 4;

  /**
   * What a replica says of one entry.
   *
   * @param running the hash of the outcomes of all entries up to that one
   * @param states those of its latest checkpoints
   */
  record Report(Hash running, List<StateDigest> states) implements Writable {
    static Report read(In in) {
      return new Report(Hash.read(in), in.list(MAX_STATES, StateDigest::read));
    }

    boolean covers(long checkpoint) {
      return states.stream().anyMatch(state -> state.index() == checkpoint);
    }

    boolean contradicts(Report other) {
      return !running.equals(other.running)
          || states.stream().anyMatch(one -> other.states.stream().anyMatch(one::contradicts));
    }

    @Override
    public void write(Out out) {
      out.put(running).list(states);
    }
  }

  private final NavigableMap<Long, Hash> running = new TreeMap<>();
  private final NavigableMap<Long, CompletableFuture<Hash>> awaited = new TreeMap<>();
  private final List<StateDigest> states = new ArrayList<>();

  synchronized void add(long index, Hash digest) {
    running.put(index, digest);
    if (running.size() > MAX_RUNNING) {
      running.pollFirstEntry();
    }
    CompletableFuture<Hash> asked = awaited.get(index);
    if (asked != null) {
      asked.complete(digest);
    }
  }

  /** A snapshot has replaced the state, so the next entry will not follow the last. */
  synchronized void jump() {
    running.clear();
  }

  synchronized void add(StateDigest state) {
    states.add(state);
    if (states.size() > MAX_STATES) {
      states.removeFirst();
    }
  }

  synchronized Report report(Hash digest) {
    return new Report(digest, List.copyOf(states));
  }

  /** Waits a while for an entry that this replica has yet to apply. */
  synchronized CompletableFuture<Report> at(long index) {
    Hash known = running.get(index);
    if (known != null) {
      return CompletableFuture.completedFuture(report(known));
    }
    if (running.higherKey(index) != null) {
      return unknown(index);
    }
    return awaited
        .computeIfAbsent(index, _ -> new CompletableFuture<Hash>().orTimeout(PATIENCE_S, SECONDS))
        .whenComplete((_, _) -> forget(index))
        .thenApply(this::report)
        .exceptionallyCompose(_ -> unknown(index));
  }

  private synchronized void forget(long index) {
    awaited.remove(index);
  }

  private static CompletableFuture<Report> unknown(long index) {
    return CompletableFuture.failedFuture(new IOException("has no digest of entry " + index));
  }
}
