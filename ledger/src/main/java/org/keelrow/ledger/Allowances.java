package org.keelrow.ledger;

import org.keelrow.ledger.share.Allowance;
import org.keelrow.ledger.wire.Request;

/**
 * Counts what clients' requests hold until they are answered, even if their connections close
 * first. Each kind has its own part of the heap, so that a flood of one holds up no other.
 */
final class Allowances {
  private static final int BYTES_PER_REQUEST = 1024;
  private static final int BYTES_PER_SUBMISSION = 128;
  private static final int BYTES_PER_ACCOUNT = 32;

  private final Allowance submissions;
  private final Allowance streams;
  private final Allowance questions;
  private final Allowance pages;

  Allowances(long heapBytes) {
    this.submissions = new Allowance("submissions", heapBytes / 8);
    this.streams = new Allowance("followed accounts", heapBytes / 16);
    this.questions = new Allowance("open requests", heapBytes / 32);
    this.pages = new Allowance("snapshots waiting", heapBytes / 32);
  }

  /** The pages that a follower names are held only until its snapshot is taken. */
  Runnable admitPages(Object host, Request.Follow request) {
    return request.pages() == null || request.pages().size() == 0
        ? () -> {}
        : pages.take(host, request.pages().size());
  }

  /** Returns what to run when the request is done with. */
  Runnable admit(Object host, Request request, int frameBytes) {
    return switch (request) {
      case Request.AmongReplicas _ -> () -> {};
      case Request.Submit(var _, var all) ->
          submissions.take(
              host, BYTES_PER_REQUEST + frameBytes + (long) BYTES_PER_SUBMISSION * all.size());
      case Request.Follow(var accounts, var _, var _, var _) ->
          streams.take(
              host,
              BYTES_PER_REQUEST
                  + (accounts == null ? 0 : (long) BYTES_PER_ACCOUNT * accounts.size()));
      case Request.AskPostings(var accounts, var _) ->
          questions.take(host, BYTES_PER_REQUEST + (long) BYTES_PER_ACCOUNT * accounts.size());
      default -> questions.take(host, BYTES_PER_REQUEST);
    };
  }
}
