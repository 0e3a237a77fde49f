package org.keelrow.node.api;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.keelrow.node.Host;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;

/** What the API saves among one party's records: its blotter's rows and, after them, its quotes. */
record Notes(Host host, int account) {
  /** Starts a quote's id. A row's id is UTF-8, which never has this byte. */
  static final int QUOTE = 0xFF;

  private static final Duration SAVE_LIMIT = Duration.ofSeconds(10);

  /** Visits from the given trade id on, for as long as the visitor returns true. */
  void rows(String from, Predicate<TradeNote> visitor) {
    host.views(account)
        .notes(
            TradeNote.keyOf(from), (id, note) -> !isQuote(id) && visitor.test(TradeNote.of(note)));
  }

  void quotes(BiPredicate<Blob, Blob> visitor) {
    host.views(account).notes(new Blob(new Out().u8(QUOTE).toBytes()), visitor);
  }

  /** Blocks until they are saved, and so is every earlier command. An empty value deletes. */
  void put(Map<Blob, Blob> notes) {
    save("notes", new Command.PutNotes(notes));
  }

  /** The same for any command that is done when it is saved. */
  Reply.Done save(String requestId, Command command) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    host.submit(account, requestId, command, reply::complete);
    return switch (reply.orTimeout(SAVE_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join()) {
      case Reply.Done done -> done;
      case Reply.Failed failed -> throw failed.code().because(failed.detail());
      default -> throw Refusal.OVERLOADED.because("the party's queue is full");
    };
  }

  private static boolean isQuote(Blob id) {
    return id.size() > 0 && id.bytes()[0] == (byte) QUOTE;
  }
}
