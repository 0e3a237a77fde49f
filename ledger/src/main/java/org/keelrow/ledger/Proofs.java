package org.keelrow.ledger;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.wire.Pass;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.Endpoint;
import org.keelrow.net.PrivateFiles;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What {@link Passes} keeps across starts: each seat's last proven caller, and its own secret. */
final class Proofs {
  private static final Logger LOG = LoggerFactory.getLogger(Proofs.class);
  private static final int FORMAT = 1;

  /**
   * @param folder the hash of the one in its pass, so that this file proves nothing for others
   */
  record Proof(Endpoint card, String host, Blob process, Hash folder) implements Writable {
    Proof(Endpoint card, String host, Pass pass) {
      this(card, host, pass.process(), Hash.of(pass.folder().encode()));
    }

    static Proof read(In in) {
      return new Proof(Seats.readCard(in), in.text(1024), Pass.processIn(in), Hash.read(in));
    }

    @Override
    public void write(Out out) {
      out.put(Seats.card(card)).text(host).put(process).put(folder);
    }
  }

  final Hash folderSecret;

  private final Path file;
  private final Map<Endpoint, Proof> latest = new ConcurrentHashMap<>();
  private @Nullable Set<Proof> saved;

  /**
   * @param fresh becomes the secret if the file is missing or damaged
   */
  Proofs(Path file, Hash fresh) {
    this.file = file;
    Hash secret = fresh;
    for (Blob stored : RecordFrames.readWhole(() -> Files.newInputStream(file), 0, 1)) {
      In in = new In(stored.bytes()).format(FORMAT);
      secret = Hash.read(in);
      in.list(3 * Seats.MOST, Proof::read).forEach(this::add);
    }
    this.folderSecret = secret;
  }

  void add(Proof proof) {
    latest.put(proof.card, proof);
  }

  void keepOnly(Collection<Endpoint> cards) {
    latest.keySet().retainAll(cards);
  }

  @Nullable Blob processOf(Endpoint card) {
    return latest.get(card) instanceof Proof last ? last.process : null;
  }

  /**
   * Whether this is the process that was last proven, or has its folder and calls from its host. A
   * host from which another replica calls too may be a proxy, through which anyone can.
   */
  boolean continues(Proof caller) {
    return latest.get(caller.card) instanceof Proof last
        && (last.process.equals(caller.process)
            || (last.folder.equals(caller.folder)
                && latest.values().stream()
                    .allMatch(
                        one -> one.host.equals(caller.host) == one.card.equals(caller.card))));
  }

  /** Writes the file, if anything has changed. */
  synchronized void save() {
    Set<Proof> now = Set.copyOf(latest.values());
    if (!now.equals(saved)) {
      saved = now;
      Out out = new Out().u8(FORMAT).put(folderSecret).list(List.copyOf(now));
      try {
        PrivateFiles.write(file, RecordFrames.frame(0, out.toBytes()));
      } catch (UncheckedIOException e) {
        LOG.warn("Cannot note where the other replicas call from: {}", e.getMessage());
      }
    }
  }
}
