package org.keelrow.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.share.FairQueue;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;

/**
 * Submissions that wait to be checked. Each kind of {@link Traffic} has room of its own, in which
 * clients take turns and whoever has most waiting is the one to be refused.
 */
final class WaitingRoom {
  /** While both wait, answers are checked at this many times the rate of transactions. */
  private static final int ANSWERS_FIRST = 8;

  /** A submission, which may be checked once {@code synced} is done. */
  record Job(
      Traffic traffic,
      Blob encoded,
      Hash caller,
      CompletableFuture<Void> synced,
      CompletableFuture<Receipt> receipt) {
    private static final int BOOKKEEPING = 128;

    int bytes() {
      return encoded.size() + BOOKKEEPING;
    }
  }

  private static final class Line {
    final FairQueue<Job> jobs = new FairQueue<>(Job::bytes);
    long underWay;

    /** The line that has been charged least goes next. */
    long charged;
  }

  private final long bytesPerLine;
  private final List<Line> lines = Stream.of(Traffic.values()).map(_ -> new Line()).toList();

  /** What may be past this room and not yet replicated. The log takes that in order of arrival. */
  private final IntSupplier bytesUnderWay;

  WaitingRoom(long bytesPerLine, IntSupplier bytesUnderWay) {
    this.bytesUnderWay = bytesUnderWay;
    this.bytesPerLine = bytesPerLine;
  }

  /** Returns the jobs, of this client or of a greedier one, for which there is no room. */
  synchronized List<Job> add(Client client, Traffic traffic, List<Job> jobs) {
    FairQueue<Job> waiting = lineOf(traffic).jobs;
    jobs.forEach(job -> waiting.add(client, job));
    List<Job> shed = new ArrayList<>();
    while (waiting.size() > bytesPerLine) {
      shed.add(waiting.shed());
    }
    return shed;
  }

  /** Waits for the next job, which must be given to {@link #finished} in the end. */
  synchronized Job take() throws InterruptedException {
    Job job;
    while ((job = poll()) == null) {
      wait();
    }
    return job;
  }

  synchronized void finished(Job job) {
    Line line = lineOf(job.traffic);
    if (line.jobs.size() > 0) {
      notifyAll();
    }
    line.underWay -= job.bytes();
  }

  /** Some job's sync is done. */
  synchronized void wake() {
    notifyAll();
  }

  synchronized long bytesWaiting(Traffic traffic) {
    return lineOf(traffic).jobs.size();
  }

  private @Nullable Job poll() {
    for (Line line : lines.stream().sorted(Comparator.comparingLong(one -> one.charged)).toList()) {
      Job job =
          line.underWay < bytesUnderWay.getAsInt()
              ? line.jobs.poll(next -> next.synced.isDone())
              : null;
      if (job != null) {
        // A line that had nothing ready saves up no turns.
        lines.forEach(other -> other.charged = Math.max(other.charged, line.charged));
        line.charged +=
            (long) job.bytes() * (job.traffic == Traffic.TRANSACTIONS ? ANSWERS_FIRST : 1);
        line.underWay += job.bytes();
        return job;
      }
    }
    return null;
  }

  private Line lineOf(Traffic traffic) {
    return lines.get(traffic.ordinal());
  }
}
