package org.keelrow.node;

import java.nio.file.Files;
import org.keelrow.keeper.client.Succession;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in a change of its identity, which it does around the opening of its log. */
record IdentityTakeover(ProcessConfig config, Transport transport, Succession succession) {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityTakeover.class);

  /** Returns once the disk is fit to begin the new identity's log, if that has not begun. */
  void prepare() throws InterruptedException {
    files().recoverChange();
    if (!files().isChangingTo(transport.identity()) || succession.hasBegun(transport)) {
      new CleanStop(config).forget();
      return;
    }
    if (Files.exists(files().previous())) {
      Identity previous = Identity.read(files().previous());
      if (files().wasSuperseded(previous.fingerprint()) && !Files.exists(files().acceptLoss())) {
        throw new ConfigException(
            files().previous(),
            "is not the node's last identity, under which the ledger listed it. Put that one here. "
                + waiver());
      }
      LOG.info(
          "Catching up under the previous identity {}, which the keepers must still serve",
          previous.fingerprint());
      try (Transport old = new Transport(previous, config.proxy(), 1)) {
        succession.catchUp(old);
      }
    } else if (succession.cache().watermark() == null) {
      throw new ConfigException(
          config.data(),
          "has no records, and only the old identity can read those at the keepers. Restore this"
              + " folder, or the old identity as "
              + files().previous());
    } else if (!Files.exists(files().acceptLoss())) {
      requireLatestDisk();
    }
  }

  /** The log is open. */
  void finish() {
    new CleanStop(config).forget();
    if (files().isChangingTo(transport.identity())) {
      files().endChange();
    }
  }

  private void requireLatestDisk() throws InterruptedException {
    CleanStop stop = new CleanStop(config);
    stop.requireOrWaived();
    if (!stop.wasAt(succession.cache().end())) {
      throw oldCopy("its records are not those with which the node stopped");
    }
    // A run under a replaced identity takes a later epoch too, so epochs would not show this.
    if (files().wasSuperseded(succession.authorOr(transport.identity().fingerprint()))) {
      throw oldCopy(
          "the ledger listed the node under a later identity than that of these records, which are"
              + " whole only if it never started under that one");
    }
    boolean ousted = files().isPreviousShunned() && stop.wasFenced();
    if (!ousted && succession.hasRunElsewhere(transport, files().earlier())) {
      throw oldCopy("the keepers show that the node has run on another disk since");
    }
  }

  private ConfigException oldCopy(String evidence) {
    return new ConfigException(
        config.data(),
        "is an old copy: %s. Restore its latest disk, or its last identity as %s. %s"
            .formatted(evidence, files().previous(), waiver()));
  }

  private String waiver() {
    return "To go on without the later records, and risk signing from old versions, create the file "
        + files().acceptLoss();
  }

  private IdentityFiles files() {
    return new IdentityFiles(config.identity());
  }
}
