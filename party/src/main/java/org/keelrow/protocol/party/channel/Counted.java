package org.keelrow.protocol.party.channel;

import java.util.List;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Stored;

/**
 * Rule 3: the last version of a channel that counts, and the way from it to the held one. The
 * leases' records and the tree show only the former.
 */
final class Counted extends Stored.Part {
  private ChannelVersion version;
  private List<Change> unapplied;
  private List<Proposal<ChannelVersion, Change>> overtaken;
  private long lastOvertaken;
  private List<Signature> removalsGiven;

  Counted(
      ChannelVersion version,
      List<Change> unapplied,
      List<Proposal<ChannelVersion, Change>> overtaken,
      long lastOvertaken,
      List<Signature> removalsGiven) {
    this.version = version;
    this.unapplied = unapplied;
    this.overtaken = overtaken;
    this.lastOvertaken = lastOvertaken;
    this.removalsGiven = removalsGiven;
  }

  ChannelVersion version() {
    return version;
  }

  /** What leads from there to the held version. Its removal signatures are the neighbour's. */
  List<Change> unapplied() {
    return unapplied;
  }

  /** This party's proposals below the held version. Until that counts, any of them could stand. */
  List<Proposal<ChannelVersion, Change>> overtaken() {
    return overtaken;
  }

  /** No such proposal that the leases may not have been told of has a higher number than this. */
  long lastOvertaken() {
    return lastOvertaken;
  }

  /** The removal signatures that went with this party's acceptance of the held version. */
  List<Signature> removalsGiven() {
    return removalsGiven;
  }

  /** A complete version with these changes has overtaken these proposals. */
  void await(
      List<Change> changes, List<Proposal<ChannelVersion, Change>> own, List<Signature> given) {
    unapplied = changes;
    overtaken = own;
    removalsGiven = given;
    save();
  }

  /** A proposal with these changes has stood on the ledger, in place of the held version. */
  void replace(List<Change> changes) {
    unapplied = changes;
    save();
  }

  /** Notes the overtaken proposals here, since an earlier release did not tell the leases. */
  void noteOvertaken() {
    overtaken.forEach(own -> lastOvertaken = Math.max(lastOvertaken, own.version().number()));
    saveWithTheNextChange();
  }

  /** The held version counts, and its changes have been applied. The caller decides on a save. */
  void advanceTo(ChannelVersion held) {
    version = held;
    unapplied = List.of();
    overtaken = List.of();
    saveWithTheNextChange();
  }

  /** No other version can stand any more. */
  void dropTheRest() {
    unapplied = List.of();
    overtaken = List.of();
    save();
  }
}
