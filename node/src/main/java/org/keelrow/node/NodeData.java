package org.keelrow.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.client.Start;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.DataFolder;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.keelrow.node.store.FormerKeepers;
import org.keelrow.node.store.LastSaveFile;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.codec.Malformed;

/** A node's data folder, as an operator's commands use it. They may read while the node runs. */
public record NodeData(Path folder) {
  /** Notes that a log is to begin on these keepers, once its operator tells the running node so. */
  public void planLog(Fingerprint log, List<Endpoint> keepers, Instant now) {
    replaceLastSave(LastSave.planned(log, keepers, now).encode());
  }

  /** Its note, if that is from before the log began. */
  public Optional<LastSave> unbegunLog() {
    return Optional.ofNullable(lastSave()).map(LastSave::decode).filter(LastSave::isOfUnbegunLog);
  }

  public byte @Nullable [] lastSave() {
    return LastSaveFile.in(folder).read();
  }

  /** The config is to give up these keepers. An empty disk has no other record of them. */
  public void beforeLeaving(List<Endpoint> keepers) {
    if (lastSave() == null) {
      new FormerKeepers(folder).note(new Membership(keepers));
    }
  }

  public List<Endpoint> formerKeepers() {
    return new FormerKeepers(folder).read().all();
  }

  /** The node must not be running. */
  public void replaceLastSave(byte[] note) {
    LastSaveFile.in(folder).replace(note);
  }

  /** Where its records stand in the log, or null if it has none. The node must be down. */
  public byte @Nullable [] watermark() {
    return RocksCache.watermarkIn(records());
  }

  /** The same, for another process, whether or not the node runs. */
  public byte @Nullable [] watermarkFromOutside() {
    return DataFolder.isInUse(folder) ? RocksCache.watermarkInUse(records()) : watermark();
  }

  /** Whether its last run ended because a newer copy had started. Only its status goes by this. */
  public boolean wasFenced() {
    return Files.exists(fencedFile());
  }

  public boolean wasFencedSince(Instant then) {
    return fencedFile().toFile().lastModified() > then.toEpochMilli();
  }

  /** Whether it has records that do not open, or end before a stop in good order left them. */
  boolean isPartOfACopy() {
    String[] files = records().toFile().list();
    if (files == null || files.length == 0) {
      return false;
    }
    try {
      byte[] watermark = watermark();
      return watermark == null
          || (lastSave() instanceof byte[] note && LastSave.decode(note).closedAfter(watermark));
    } catch (UncheckedIOException | Malformed unfinished) {
      return true;
    }
  }

  /** Has the node's next start replace a copy that is at work, unless that has started since. */
  public void noteRestored() {
    noteRestored(0);
  }

  /**
   * @param knownEpoch that of a copy to replace, whose clock may be ahead of this one's
   */
  public void noteRestored(long knownEpoch) {
    long millis = Math.max(System.currentTimeMillis(), Start.millisOf(knownEpoch));
    PlainFiles.write(restoredFile(), Long.toString(millis).getBytes(US_ASCII));
  }

  /** The epochs of the copies that it is to replace. Releases up to 0.9 left the note empty. */
  LongPredicate toReplace() {
    if (!wasRestored()) {
      return _ -> false;
    }
    long until =
        requireNonNullElse(Longs.tryParse(PlainFiles.read(restoredFile())), Long.MAX_VALUE);
    return epoch -> Start.millisOf(epoch) <= until;
  }

  /**
   * Notes that this copy's config has named another, so that a config which does not is meant so.
   */
  public void notePaired() {
    if (!wasPaired()) {
      PlainFiles.write(pairedFile(), new byte[0]);
    }
  }

  boolean wasPaired() {
    return Files.exists(pairedFile());
  }

  public boolean wasRestored() {
    return Files.exists(restoredFile());
  }

  /** The log is open, so what commands left for this start is spent. */
  void forgetRestored() {
    delete(new FormerKeepers(folder).file());
    delete(restoredFile());
  }

  Path records() {
    return folder.resolve("records");
  }

  void noteFenced() {
    PlainFiles.write(fencedFile(), new byte[0]);
  }

  void forgetFenced() {
    delete(fencedFile());
  }

  private static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + file, e);
    }
  }

  private Path restoredFile() {
    return folder.resolve("restored");
  }

  private Path pairedFile() {
    return folder.resolve("paired");
  }

  private Path fencedFile() {
    return folder.resolve("fenced");
  }
}
