package org.keelrow.ledger.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.PostingsPage;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;

/** Gathers accounts' postings from the archive, page by page and through any replicas. */
final class PostingPages {
  private final Replicas replicas;
  private final List<After> accounts;
  private final Predicate<Posting> isWanted;
  private final long mostBytes;
  private final CompletableFuture<List<List<Posting>>> result = new CompletableFuture<>();

  /** Each account's, newest first. */
  private final List<List<Posting>> found = new ArrayList<>();

  /** Of the last account's postings. */
  private long bytes;

  /**
   * @param isWanted others are dropped as they come, and take no room
   * @param mostBytes past these, an account's older postings are left as a gap
   */
  PostingPages(
      Replicas replicas, List<After> accounts, Predicate<Posting> isWanted, long mostBytes) {
    this.isWanted = isWanted;
    this.replicas = replicas;
    this.accounts = accounts;
    this.mostBytes = mostBytes;
  }

  CompletableFuture<List<List<Posting>>> gather() {
    ask(new Request.AskPostings(accounts, null));
    return result;
  }

  private void ask(Request.AskPostings request) {
    replicas
        .call(request, PostingsPage::read)
        .thenAccept(page -> take(page, request.rest() != null))
        .exceptionally(
            thrown -> {
              result.completeExceptionally(Replicas.cause(thrown));
              return null;
            });
  }

  private void take(PostingsPage page, boolean goesOn) {
    for (List<Blob> own : page.accounts()) {
      if (!goesOn) {
        found.add(new ArrayList<>());
        bytes = 0;
      }
      for (Blob encoded : own) {
        Posting posting = In.decode(encoded.bytes(), Posting::read);
        if (posting.isGap() || isWanted.test(posting)) {
          found.getLast().add(posting);
          bytes += encoded.size();
        }
      }
    }
    Cursor rest = page.rest();
    if (rest != null && bytes < mostBytes) {
      ask(new Request.AskPostings(List.of(accounts.get(found.size() - 1)), rest));
      return;
    }
    if (rest != null) {
      found.getLast().add(Posting.gap(rest.height()));
    }
    result.complete(found.stream().map(List::reversed).toList());
  }
}
