package org.keelrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;

/**
 * Carries what an operator tells one running process, such as that it may begin with no records.
 * Such a word must not be on a disk, where it would come back with any old copy. It comes to the
 * process's {@link Monitor} with a key that only those can read who could also change its data, and
 * that is good for no other run.
 */
public final class OperatorsWord implements HttpHandler {
  /** Lets a node or replica that has never run begin with no records. Any other ignores it. */
  public static final String BEGIN = "begin";

  /** The cause of the problem of a process that waits for {@link #BEGIN}. */
  public static final String NOT_BEGUN = "not_begun";

  static final String PATH = "/operator";

  private static final String KEY_FILE = "monitor.key";
  private static final String KEY_HEADER = "Keelrow-Key";
  private static final int LONGEST = 2048;

  private final String key = UUID.randomUUID().toString();
  private final UnaryOperator<String> listener;

  /**
   * @param listener gives the answer to a word, and must not block
   */
  OperatorsWord(ProcessConfig config, UnaryOperator<String> listener) {
    this.listener = listener;
    try {
      PrivateFiles.write(config.data().resolve(KEY_FILE), key);
    } catch (UncheckedIOException e) {
      // A process on a full disk may still have money to defend.
      LoggerFactory.getLogger(OperatorsWord.class)
          .warn("Its operator cannot tell it anything until it restarts: {}", Causes.inWords(e));
    }
  }

  /** What a process says while it waits, with the reason first. */
  public static Problem awaited(String since) {
    return Problem.fault(
        NOT_BEGUN,
        since
            + ". If it has ever served, mount or restore the disks. If it never has, run keelrow"
            + " up --begin");
  }

  /** The answer of a process on this machine, unless it gives none. */
  public static Optional<String> tell(ProcessConfig process, String word) {
    try {
      URLConnection request = Monitor.connect(process, PATH);
      request.setRequestProperty(KEY_HEADER, Files.readString(process.data().resolve(KEY_FILE)));
      request.setDoOutput(true);
      try (OutputStream body = request.getOutputStream()) {
        body.write(word.getBytes(UTF_8));
      }
      try (InputStream answer = request.getInputStream()) {
        return Optional.of(new String(answer.readNBytes(LONGEST), UTF_8));
      }
    } catch (IOException | IllegalArgumentException unheard) {
      return Optional.empty();
    }
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String shown =
          Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(KEY_HEADER), "");
      if (MessageDigest.isEqual(shown.getBytes(UTF_8), key.getBytes(UTF_8))) {
        String word = new String(exchange.getRequestBody().readNBytes(LONGEST), UTF_8);
        Monitor.send(exchange, 200, Monitor.TEXT, listener.apply(word));
      } else {
        Monitor.send(exchange, 403, Monitor.TEXT, "only for this machine's keelrow commands\n");
      }
    }
  }
}
