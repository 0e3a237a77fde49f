package org.keelrow.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.PrivateFiles;

/** The files beside a node's identity that record a change of it. No identity is ever deleted. */
public record IdentityFiles(Path current) {
  /** The new identity. It is there until the node has started under it, which ends the change. */
  public Path next() {
    return current.resolveSibling("next-identity.pem");
  }

  /** The identity under which the node is to catch up first, unless that one is lost. */
  public Path previous() {
    return current.resolveSibling("previous-identity.pem");
  }

  /** By making this file, the operator lets one change go on from a disk that may lack records. */
  Path acceptLoss() {
    return current.resolveSibling("accept-loss");
  }

  /** Every identity that was replaced, oldest first. */
  public Set<Fingerprint> earlier() {
    return read(earlierFile());
  }

  public void noteEarlier(Collection<Fingerprint> replaced) {
    Set<Fingerprint> all = earlier();
    if (all.addAll(replaced)) {
      write(earlierFile(), all);
    }
  }

  /** Notes under which identities the ledger lists the node's parties as a change begins. */
  public void noteListed(Collection<Fingerprint> listed) {
    if (!read(listedFile()).equals(Set.copyOf(listed))) {
      write(listedFile(), listed);
    }
  }

  /** Whether the ledger had only other identities for the node when this change began. */
  boolean wasSuperseded(Fingerprint identity) {
    Set<Fingerprint> listed = read(listedFile());
    return !listed.isEmpty() && !listed.contains(identity);
  }

  /** Keeps an identity that is of no more use, under a name of its own. */
  public void retire(Path file) {
    String name = "retired-identity-" + Identity.read(file).fingerprint().brief() + ".pem";
    try {
      Files.move(file, current.resolveSibling(name), ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot rename " + file, e);
    }
  }

  /** Puts the new identity in use. Until the change ends, its file alone is a whole backup. */
  public void useNext() {
    if (Files.exists(current) && isChangingTo(Identity.read(current)) && isPreviousShunned()) {
      return; // A repeat must not make the old identity pass as lost.
    }
    Identity before = Files.exists(previous()) ? Identity.read(previous()) : null;
    Identity.read(next()).writeSucceeding(before, read(listedFile()), current);
  }

  /** Makes the other files of a change again, if only the identity's was restored. */
  public void recoverChange() {
    String before = Files.exists(current) ? Identity.predecessorIn(current) : null;
    if (before == null) {
      return;
    }
    Identity identity = Identity.read(current);
    if (Files.exists(next()) && !isChangingTo(identity)) {
      if (earlier().contains(identity.fingerprint())) {
        return; // They are the files of a later change.
      }
      dropEarlierChange();
    }
    List<Fingerprint> listed = Identity.listedIn(current);
    noteListed(listed);
    noteEarlier(listed);
    if (Files.exists(next())) {
      return;
    }
    if (!before.isBlank()) {
      PrivateFiles.write(previous(), before);
      noteEarlier(List.of(Identity.read(previous()).fingerprint()));
    }
    identity.write(next());
  }

  /** What an older backup has left must not speak for the change that is under way. */
  private void dropEarlierChange() {
    if (Files.exists(previous())) {
      retire(previous());
    }
    try {
      Files.deleteIfExists(acceptLoss());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + acceptLoss(), e);
    }
    retire(next());
  }

  /** Whether the old identity was there when the change began, and has been moved away since. */
  boolean isPreviousShunned() {
    String before = Identity.predecessorIn(current);
    return before != null && !before.isBlank() && !Files.exists(previous());
  }

  public boolean isChangingTo(Identity identity) {
    return Files.exists(next())
        && Identity.read(next()).fingerprint().equals(identity.fingerprint());
  }

  /** The new identity has a log of its own. */
  public void endChange() {
    Identity.read(next()).write(current);
    if (Files.exists(previous())) {
      retire(previous());
    }
    try {
      Files.deleteIfExists(acceptLoss());
      Files.delete(next());
      Files.deleteIfExists(listedFile());
      PlainFiles.syncFolder(current.resolveSibling("."));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + next(), e);
    }
  }

  private static Set<Fingerprint> read(Path file) {
    Set<Fingerprint> all = new LinkedHashSet<>();
    if (Files.exists(file)) {
      PlainFiles.read(file).lines().map(Fingerprint::parse).forEach(all::add);
    }
    return all;
  }

  private static void write(Path file, Collection<Fingerprint> identities) {
    String lines = identities.stream().map(each -> each + "\n").collect(joining());
    PlainFiles.write(file, lines.getBytes(US_ASCII));
  }

  private Path listedFile() {
    return current.resolveSibling("listed-identities");
  }

  private Path earlierFile() {
    return current.resolveSibling("earlier-identities");
  }
}
