package org.keelrow.protocol.party;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.party.contract.ContractIndex;
import org.keelrow.protocol.party.core.Allowances;
import org.keelrow.protocol.party.core.Breaches;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.core.InvitationRoom;
import org.keelrow.protocol.party.lease.LeaseIndex;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.protocol.store.Store;

/**
 * What a party is made from.
 *
 * @param store has every write of a batch by the time the party hears that the batch is saved
 * @param policy applies until the party has saved one of its own
 * @param overQuota whether its records take too much room, so that it should take on nothing new
 * @param invitations the room that its node has for requests to open
 * @param allowed the room that it gives to others' ordinary work
 * @param credit what its peers have room for
 * @param mailIsNewFrom before this height, the mail that it reads may have waited through a pause
 * @param keepers their fingerprints
 * @param preload what a standby has made of exactly these records, for one party to use up
 */
public record Setup(
    int account,
    Signer signer,
    Network network,
    Directory directory,
    RuleBook rules,
    Store store,
    Policy policy,
    BooleanSupplier overQuota,
    InvitationRoom invitations,
    Allowances allowed,
    Credit credit,
    LongSupplier mailIsNewFrom,
    Breaches.Listener onBreach,
    Supplier<List<Hash>> keepers,
    Preload.@Nullable Indexes preload) {

  /** With no limit on its rounds, until an engine takes it. A broken invariant fails it. */
  public Setup(
      int account,
      Signer signer,
      Network network,
      Directory directory,
      RuleBook rules,
      Store store,
      Policy policy,
      BooleanSupplier overQuota) {
    this(
        account,
        signer,
        network,
        directory,
        rules,
        store,
        policy,
        overQuota,
        new InvitationRoom(() -> Long.MAX_VALUE),
        Allowances.USUAL,
        Credit.UNLIMITED,
        () -> 0,
        Breaches.Listener.FAIL,
        List::of,
        null);
  }

  public Setup with(Credit other, LongSupplier newFrom) {
    return new Setup(
        account,
        signer,
        network,
        directory,
        rules,
        store,
        policy,
        overQuota,
        invitations,
        allowed,
        other,
        newFrom,
        onBreach,
        keepers,
        preload);
  }

  public Setup with(InvitationRoom room) {
    return with(room, allowed);
  }

  public Setup with(InvitationRoom room, Allowances other) {
    return new Setup(
        account,
        signer,
        network,
        directory,
        rules,
        store,
        policy,
        overQuota,
        room,
        other,
        credit,
        mailIsNewFrom,
        onBreach,
        keepers,
        preload);
  }

  public Setup reportingTo(Breaches.Listener other) {
    return new Setup(
        account,
        signer,
        network,
        directory,
        rules,
        store,
        policy,
        overQuota,
        invitations,
        allowed,
        credit,
        mailIsNewFrom,
        other,
        keepers,
        preload);
  }

  public Setup keptBy(Supplier<List<Hash>> other) {
    return new Setup(
        account,
        signer,
        network,
        directory,
        rules,
        store,
        policy,
        overQuota,
        invitations,
        allowed,
        credit,
        mailIsNewFrom,
        onBreach,
        other,
        preload);
  }

  public @Nullable LeaseIndex leaseIndex() {
    return preload == null ? null : preload.leases();
  }

  public @Nullable ContractIndex contractIndex() {
    return preload == null ? null : preload.contracts();
  }

  public Setup from(Preload.@Nullable Indexes other) {
    return new Setup(
        account,
        signer,
        network,
        directory,
        rules,
        store,
        policy,
        overQuota,
        invitations,
        allowed,
        credit,
        mailIsNewFrom,
        onBreach,
        keepers,
        other);
  }
}
