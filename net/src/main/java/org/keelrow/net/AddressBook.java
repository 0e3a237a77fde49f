package org.keelrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The IP address at which each name last worked. Its file is only a hint, since a peer must prove
 * its identity wherever it is dialled. So one that cannot be read or written stops nothing.
 */
final class AddressBook {
  static final int MOST_ENTRIES = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(AddressBook.class);
  private static final String HEADING = "keelrow-addresses 1";
  private static final String CONFIGURED = "configured";
  private static final String PUBLISHED = "published";
  private static final Duration GATHERING = Duration.ofMillis(200);
  private static final Duration AFTER_A_FAILED_WRITE = Duration.ofSeconds(30);

  // Guarded by this. They are apart so that strangers' names cannot push out those of the config.
  private final SequencedMap<String, InetAddress> configured = new LinkedHashMap<>();
  private final SequencedMap<String, InetAddress> published = new LinkedHashMap<>();
  private @Nullable Path file;
  private boolean unsaved;

  private final Object writing = new Object();

  /** Takes in what the file holds, and saves each change there from now on. */
  synchronized void keepIn(Path file) {
    this.file = file;
    try {
      List<String> lines = Files.readAllLines(file);
      if (lines.indexOf(HEADING) != 0) {
        throw new IOException("it does not begin with '" + HEADING + "'");
      }
      for (String line : lines) {
        String[] words = line.split(" ", 3);
        if (words.length == 3) {
          (words[0].equals(CONFIGURED) ? configured : published)
              .put(words[2], InetAddress.ofLiteral(words[1]));
        }
      }
    } catch (NoSuchFileException firstStart) {
      // It is written once a name has worked.
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Going on without the addresses in {}: {}", file, e.toString());
    }
  }

  synchronized @Nullable InetAddress get(String key) {
    return configured.getOrDefault(key, published.get(key));
  }

  /** Does not block. */
  synchronized void put(String key, InetAddress address, boolean isConfigured) {
    var entries = isConfigured || configured.containsKey(key) ? configured : published;
    if (!address.equals(entries.putLast(key, address))) {
      if (entries.size() > MOST_ENTRIES) {
        entries.pollFirstEntry();
      }
      saveAfter(GATHERING);
    }
  }

  /** Writes any change that is not on disk yet. */
  void save() {
    synchronized (writing) {
      Path target;
      StringBuilder text = new StringBuilder(HEADING + "\n");
      synchronized (this) {
        target = file;
        if (target == null || !unsaved) {
          return;
        }
        unsaved = false;
        configured.forEach((key, address) -> text.append(line(CONFIGURED, address, key)));
        published.forEach((key, address) -> text.append(line(PUBLISHED, address, key)));
      }
      try {
        PlainFiles.write(target, text.toString().getBytes(UTF_8));
      } catch (UncheckedIOException e) {
        LOG.warn("Cannot write {}: {}", target, Causes.inWords(e));
        saveAfter(AFTER_A_FAILED_WRITE);
      }
    }
  }

  private synchronized void saveAfter(Duration pause) {
    if (file != null && !unsaved) {
      unsaved = true;
      Runnable task =
          () -> {
            LockSupport.parkNanos(pause.toNanos());
            save();
          };
      Thread.ofPlatform().daemon().name("addresses").start(task);
    }
  }

  private static String line(String kind, InetAddress address, String key) {
    return kind + " " + address.getHostAddress() + " " + Causes.oneLine(key) + "\n";
  }
}
