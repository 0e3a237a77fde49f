package org.keelrow.protocol.party;

import static java.util.Objects.requireNonNullElse;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.account.Errands;
import org.keelrow.protocol.party.channel.ChannelClaims;
import org.keelrow.protocol.party.channel.ChannelFunds;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.Channels;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.lease.LeaseExit;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** Hands each command to the behaviour that carries it out, and sees that it gets one reply. */
final class Commands {
  private static final int MAX_NOTE_ID = 200;

  private Commands() {}

  static void run(Context c, long ticket, String requestId, Command command) {
    long id = Requests.idOf(c.account, requestId);
    Reply reply;
    try {
      reply =
          Refused.ifMalformed(() -> Optional.ofNullable(start(c, id, requestId, command)))
              .orElse(null);
    } catch (Refused refused) {
      Reply.Failed failed = Reply.Failed.of(refused);
      if (command instanceof Command.Once once) {
        c.requests.refused(id, once, failed);
      }
      reply = failed;
    }
    if (reply == null) {
      c.requests.await(id, ticket);
    } else {
      c.outbox.reply(ticket, reply, false);
    }
  }

  private static @Nullable Reply start(Context c, long id, String requestId, Command command) {
    return switch (command) {
      case Command.Open open -> c.contracts.onOpen(id, requestId, open);
      case Command.OnContract on -> c.contracts.onCommand(id, on);
      case Command.HandOff handOff -> handOff(c, id, handOff);
      case Command.DeclineRenewal decline ->
          c.requests.atOnce(id, decline, () -> declineRenewal(c, lease(c, decline.lease())));
      case Command.CloseChannel close -> closeChannel(c, id, close);
      case Command.OpenChannel open ->
          errand(c, id, open, () -> Errands.openChannel(c, id, open.peer(), open.deposit()));
      case Command.Deposit deposit ->
          errand(
              c,
              id,
              deposit,
              () ->
                  Errands.deposit(
                      c, Channels.named(c, deposit.channel()), id, positive(deposit.amount())));
      case Command.Withdraw withdraw ->
          errand(
              c,
              id,
              withdraw,
              () ->
                  ChannelFunds.withdraw(
                      c, Channels.named(c, withdraw.channel()), id, positive(withdraw.amount())));
      case Command.Transfer transfer ->
          errand(
              c,
              id,
              transfer,
              () -> Errands.transfer(c, id, transfer.to(), positive(transfer.amount())));
      case Command.PostFixings post -> errand(c, id, post, () -> Errands.postFixings(c, id, post));
      case Command.Sponsor sponsor ->
          errand(c, id, sponsor, () -> Errands.sponsor(c, id, sponsor.registration()));
      case Command.Publish publish ->
          errand(c, id, publish, () -> Errands.publish(c, id, publish.profile()));
      case Command.SetPolicy set -> c.requests.atOnce(id, set, () -> setPolicy(c, set.policy()));
      case Command.Refuse refuse ->
          c.requests.atOnce(
              id,
              refuse,
              () -> {
                throw refuse.why().code().because(refuse.why().detail());
              });
      case Command.FirstTry first ->
          c.requests.atOnce(id, first, () -> Reply.Done.with(first.height()));
      case Command.PutNotes put -> putNotes(c, put.notes());
      case Command.Summarise _ -> c.tally.summary(c);
    };
  }

  private static @Nullable Reply errand(Context c, long id, Command.Once command, Runnable start) {
    Reply.Done done = c.requests.begin(id, command);
    if (done == null && !Errands.isRunning(c, id)) {
      start.run();
    }
    return done;
  }

  /** The request stays with the lease that it first meant, wherever the contract moves. */
  private static @Nullable Reply handOff(Context c, long id, Command.HandOff handOff) {
    if (c.requests.find(id, handOff) != null) {
      return c.requests.begin(id, handOff);
    }
    LeaseState lease = lease(c, leaseOf(c, handOff));
    Refusal.OVERLOADED.unless(
        lease.handOffRequests.size() < LeaseState.MOST_REQUESTS,
        "too many requests wait for this hand-off");
    c.requests.begin(id, handOff);
    if (lease.likelyVerdict(c.params) == null) {
      Refusal.WRONG_STATE.unless(lease.signedNumber > 0, "the lease is not armed");
      LeaseExit.now(c, lease, "this party chose to hand it off");
    }
    lease.handOffRequests = Stream.concat(lease.handOffRequests.stream(), Stream.of(id)).toList();
    c.changed(lease);
    return null;
  }

  private static Reply.Done declineRenewal(Context c, LeaseState lease) {
    Refusal.WRONG_STATE.unless(lease.isHub(), "only a hub declines a renewal");
    lease.leaving = true;
    c.changed(lease);
    return new Reply.Done(lease.address, c.height, null);
  }

  private static @Nullable Reply closeChannel(Context c, long id, Command.CloseChannel close) {
    c.requests.begin(id, close);
    Refusal.INVALID.unless(
        close.reason().getBytes(StandardCharsets.UTF_8).length <= Command.CloseChannel.MAX_REASON,
        "the reason is too long");
    ChannelState channel = Channels.named(c, close.channel());
    ChannelClaims.claim(
        c, channel, close.reason().isEmpty() ? "this party chose to close it" : close.reason());
    if (!channel.status.isUsable()) {
      return Reply.Done.with(channel.id());
    }
    c.requests.follow(ChannelClaims.waitId(channel.id()), id);
    return null;
  }

  private static Reply.Done setPolicy(Context c, Policy policy) {
    boolean startsDraining = policy.lending().draining() && !c.policy().lending().draining();
    // What could not be read back must never be saved.
    c.self.policy = In.decode(policy.encode(), Policy::read);
    c.self.dirty = true;

    for (ChannelState channel : c.channels.inMemory()) {
      c.busyChannels.add(channel);
      if (startsDraining) {
        ChannelClaims.visitLeases(c, channel);
      }
    }
    return Reply.Done.with(c.height);
  }

  private static Reply putNotes(Context c, Map<Blob, Blob> notes) {
    Refusal.INVALID.unless(
        notes.keySet().stream().allMatch(id -> id.size() <= MAX_NOTE_ID),
        "a note's id is too long");
    notes.forEach(
        (id, note) -> {
          byte[] value = note.size() == 0 ? null : Records.begin(null).put(note).toBytes();
          c.looseWrites.add(
              new Write(Records.key(c.account, Records.Kind.NOTE, id.bytes()), value));
        });
    return Reply.Done.with(c.height);
  }

  private static Hash leaseOf(Context c, Command.HandOff handOff) {
    c.contracts.catchUp(handOff.leaseOrContract());
    return requireNonNullElse(
        c.contracts.standingLease(handOff.leaseOrContract()), handOff.leaseOrContract());
  }

  private static LeaseState lease(Context c, Hash address) {
    LeaseState lease = c.lease(address);
    if (lease == null) {
      throw Refusal.NOT_FOUND.because("no such lease");
    }
    return lease;
  }

  private static long positive(long amount) {
    Refusal.INVALID.unless(amount > 0 && amount <= In.MAX_CENTS, "the amount must be above 0");
    return amount;
  }
}
