package org.keelrow.node.api.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.keelrow.node.Host;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Proposal;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;

/**
 * What the API saves among one party's records: its blotter's rows and quotes. Releases up to 0.7.0
 * saved changes to tokens there too.
 */
public record Notes(Host host, int account) {
  /** Starts a quote's id. A row's id is UTF-8, which never has this byte. */
  public static final int QUOTE = 0xFF;

  /** Starts the id of a change to a token, likewise. */
  private static final int TOKEN = 0xFE;

  private static final int AT_ONCE = 2000;
  private static final Duration SAVE_LIMIT = Duration.ofSeconds(10);

  /** Visits from the given row's key on, for as long as the visitor returns true. */
  public void rows(Blob from, Predicate<Blob> visitor) {
    host.views(account)
        .notes(from, (id, note) -> startOf(id) < Proposal.NOTE && visitor.test(note));
  }

  /** The party writes these itself. */
  public void proposals(Consumer<Proposal> visitor) {
    host.views(account)
        .notes(
            new Blob(new Out().u8(Proposal.NOTE).toBytes()),
            (id, note) -> {
              if (startOf(id) == Proposal.NOTE) {
                visitor.accept(In.decode(note.bytes(), Proposal::read));
              }
              return startOf(id) == Proposal.NOTE;
            });
  }

  public void quotes(BiPredicate<Blob, Blob> visitor) {
    host.views(account).notes(new Blob(new Out().u8(QUOTE).toBytes()), visitor);
  }

  /** Visits tokens' ids and notes, also if the node no longer hosts the party. */
  public void tokens(BiConsumer<String, Blob> visitor) {
    new Views(account, host.network(), host.store())
        .notes(
            tokenKey(""),
            (id, note) -> {
              if (startOf(id) == TOKEN) {
                visitor.accept(new String(id.bytes(), 1, id.size() - 1, UTF_8), note);
              }
              return startOf(id) == TOKEN;
            });
  }

  /** Blocks until they are saved, and so is every earlier command. An empty value deletes. */
  public void put(Map<Blob, Blob> notes) {
    save("notes", new Command.PutNotes(notes));
  }

  /** The same for any command that is done when it is saved. */
  public Reply.Done save(String requestId, Command command) {
    return done(ask(requestId, command));
  }

  /** Blocks for any reply. */
  public Reply ask(String requestId, Command command) {
    return await(submit(requestId, command));
  }

  /** The party as it is now, saved or not. Blocks. */
  public Summary summary() {
    return switch (await(submit("summary", new Command.Summarise(false)))) {
      case Summary summary -> summary;
      case Reply.Failed failed -> throw failed.code().because(failed.detail());
      default -> throw Refusal.OVERLOADED.because("the party's queue is full");
    };
  }

  /** Blocks until each of these commands, by request id, is saved or is refused for good. */
  public void tryAll(Map<String, Command> commands) {
    for (var some : Iterables.partition(commands.entrySet(), AT_ONCE)) {
      for (var sent : some.stream().map(one -> submit(one.getKey(), one.getValue())).toList()) {
        Reply reply = await(sent);
        if (!(reply instanceof Reply.Failed failed) || failed.code().isTransient()) {
          done(reply);
        }
      }
    }
  }

  private CompletableFuture<Reply> submit(String requestId, Command command) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    host.submit(account, requestId, command, reply::complete);
    return reply;
  }

  private static Reply await(CompletableFuture<Reply> reply) {
    return reply.orTimeout(SAVE_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private static Reply.Done done(Reply reply) {
    return switch (reply) {
      case Reply.Done done -> done;
      case Reply.Failed failed -> throw failed.code().because(failed.detail());
      default -> throw Refusal.OVERLOADED.because("the party's queue is full");
    };
  }

  private static Blob tokenKey(String id) {
    return new Blob(Bytes.concat(new byte[] {(byte) TOKEN}, id.getBytes(UTF_8)));
  }

  private static int startOf(Blob id) {
    return id.size() == 0 ? 0 : Byte.toUnsignedInt(id.bytes()[0]);
  }
}
