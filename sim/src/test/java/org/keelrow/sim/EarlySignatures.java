package org.keelrow.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Write;

/** The signatures of one party that a keeper could read before they were saved. */
final class EarlySignatures {
  private final World world;
  private final int account;

  /** The digests of those that have not been saved since, by their record's key. */
  private final Map<Blob, Set<Hash>> unsaved = new HashMap<>();

  private @Nullable Answer first;

  EarlySignatures(World world, int account) {
    this.world = world;
    this.account = account;
  }

  /**
   * @param saved what is saved now, and for a copy that has a successor, what was when that came
   */
  void onSent(Write write, List<Disk> saved) {
    Answer answer = Keepers.readablePart(write);
    if (answer == null) {
      return;
    }
    Hash digest = digestOf(answer);
    if (!world.archive.hasSigned(account, digest)
        && saved.stream().noneMatch(disk -> isIn(disk.peek(write.key()), digest))
        && saved.stream().noneMatch(disk -> isImplied(answer, disk, write.key()))) {
      world.trace.log(world.host(account), "shows before it is saved", answer);
      unsaved.computeIfAbsent(new Blob(write.key()), _ -> new HashSet<>()).add(digest);
      first = first == null ? answer : first;
    }
  }

  void onSaved(Write write) {
    Set<Hash> digests = unsaved.get(new Blob(write.key()));
    if (digests != null) {
      digests.removeIf(digest -> isIn(write.value(), digest));
    }
  }

  /** Whether the party signed this, and cannot know it. Such a version is not pending. */
  boolean isForgotten(Cosigned.Document document) {
    return unsaved.values().stream()
        .anyMatch(digests -> digests.contains(document.digest(world.network.id())));
  }

  void check() {
    Check.SAVED_BEFORE_SHOWN.that(
        first == null,
        "%s let its keepers read %s before its signature was saved",
        world.plan.nameOf(account),
        String.valueOf(first));
  }

  /** A first end's saved proxy stands for its signature on the first term that it saved. */
  private boolean isImplied(Answer answer, Disk saved, byte[] key) {
    return answer instanceof Answer.OnLease(var address, var signed, _)
        && signed.version() instanceof LeaseVersion.Active term
        && term.number() == 1
        && contains(saved.peek(key), term.encode())
        && new Views(account, world.network, saved.uncounted()).lease(address)
            instanceof LeaseView lease
        && lease.position() == 0
        && lease.stage() == LeaseView.Stage.INSTALLING
        && lease.right() != null;
  }

  private boolean isIn(byte @Nullable [] record, Hash digest) {
    return contains(record, Stamps.keyOf(account).sign(digest).bytes());
  }

  private static boolean contains(byte @Nullable [] record, byte[] part) {
    return record != null && new String(record, ISO_8859_1).contains(new String(part, ISO_8859_1));
  }

  private Hash digestOf(Answer answer) {
    Hash network = world.network.id();
    return switch (answer) {
      case Answer.OnChannel(var signed) -> signed.body().digest(network);
      case Answer.OnContract(var signed) -> signed.body().digest(network);
      case Answer.OnLease(var lease, var signed, _) -> {
        if (!world.archive.signsByMandate(account, lease, signed.version())) {
          yield signed.version().digest(network, lease);
        }
        int position = world.archive.terms(lease).parties().indexOf(account);
        yield SignedLease.digest(
            network,
            lease,
            signed.version(),
            position,
            signed.mandates().get(Math.min(position, 1)));
      }
    };
  }
}
