package org.keelrow.protocol.party.core;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Asker;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Deal;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Proposal;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Holds back what the policy's guard wants a second token for. A request is weighed at the moment
 * that the party would take it, so a repeat is never weighed and no other try escapes. Its approval
 * is used up in the batch that saves it. A payment is saved only once it is signed, so its approval
 * stays until then. A saved proposal therefore never stands for anything that is signed. See
 * journal/custody.md.
 */
public final class Proposals {
  private static final int MOST = 48;
  private static final int MOST_OF_A_TOKEN = 16;

  /** A token's command that the party is running now. */
  private static final class Try {
    final long id;
    final Asker asker;
    final Policy.Guard guard;
    final Supplier<@Nullable Object> place;

    /** Set once it has been let through, and run if the party then takes it. */
    @Nullable Runnable onTaken;

    @Nullable Proposal awaited;

    /** Whether a restart could lose what the party makes of it. */
    boolean isUnsaved;

    Try(long id, Asker asker, Policy.Guard guard, Supplier<@Nullable Object> place) {
      this.place = place;
      this.id = id;
      this.asker = asker;
      this.guard = guard;
    }
  }

  private final MachineContext c;
  private final Map<Long, Proposal> byRequest = new TreeMap<>();

  /** The approved payments that wait in memory to be signed. */
  private final Set<Long> queued = new HashSet<>();

  /** The place of each that is beyond the limits. After a restart it counts against them. */
  private final Map<Long, Object> reserved = new HashMap<>(0);

  private @Nullable Try current;

  /** The context is used only later. */
  Proposals(MachineContext c, Store store, int account) {
    this.c = c;
    byte[] prefix = Records.key(account, Records.Kind.NOTE, new Out().u8(Proposal.NOTE).toBytes());
    store.scan(
        prefix,
        prefix,
        (_, value) -> {
          In in = new In(value);
          Records.answer(in);
          Proposal saved = In.decode(Blob.read(in, value.length).bytes(), Proposal::read);
          byRequest.put(saved.request(), saved);
          return true;
        });
  }

  /** Starts a command, which may reply null as it does itself. */
  public interface Start {
    @Nullable Reply run();
  }

  /**
   * Runs a token's command under the guard.
   *
   * @param place gives its reserved place if it may meet a margin call, and otherwise null
   */
  public @Nullable Reply run(
      long id, Asker asker, Policy.Guard guard, Supplier<@Nullable Object> place, Start start) {
    failAll(one -> one.expiry() < c.height(), Refusal.EXPIRED, "nobody approved it in time");
    Try now = new Try(id, asker, guard, place);
    current = now;
    try {
      Reply reply = start.run();
      if (now.onTaken != null) {
        now.onTaken.run();
      }
      return reply;
    } catch (Refused refused) {
      if (now.awaited instanceof Proposal awaited) {
        return new Reply.Pending("it needs a second approval, as proposal " + awaited.code());
      }
      throw refused;
    } finally {
      current = null;
    }
  }

  /** A request that has ended for good needs no approval. */
  public void dropIfEnded(long id) {
    if (byRequest.containsKey(id)
        && c.requests.table.get(id) instanceof RequestState request
        && !request.isPending()) {
      drop(id);
    }
  }

  /** The batch that saves this end's signature of a step uses up its approval. */
  public void onSigned(long id) {
    if (queued.contains(id)) {
      drop(id);
    }
  }

  public boolean isWeighing() {
    return current != null;
  }

  /** Returns only if the command that is running may go on, at this cost. */
  public void admit(long cents) {
    if (current instanceof Try now) {
      admit(now, now.id, null, () -> cents);
    }
  }

  /**
   * The same for a deal, which the function weighs on the asker's scale.
   *
   * @param step as for {@link TokenUses#spend}
   */
  public void admitDeal(@Nullable Hash step, ToLongFunction<ToLongFunction<Deal>> weight) {
    if (current instanceof Try now) {
      admit(now, now.id, step, () -> weight.applyAsLong(now.asker.scale()));
    }
  }

  /** The command that is running has only joined a queue in memory. */
  public void keepApproval() {
    if (current instanceof Try now) {
      now.isUnsaved = true;
    }
  }

  /** The same for what the host will do. It has no request id, so it is known by its content. */
  public void admitForTheHost(long cents) {
    if (current instanceof Try now) {
      Blob asked = now.asker.asked().get();
      long request = Requests.idOf("permit", out -> out.text(now.asker.token()).put(asked));
      admit(now, request, null, () -> cents);
    }
  }

  private void admit(Try now, long request, @Nullable Hash step, LongSupplier weight) {
    if (now.onTaken != null) {
      return;
    }
    long cents = Math.clamp(weight.getAsLong(), 0, Proposal.UNWEIGHED);
    Proposal known = byRequest.get(request);
    var allowance = new TokenLimit(TokenUses.ALONE, now.guard.above(), now.asker.scale());
    if (known == null && cents == 0) {
      return;
    } else if (known == null && cents < Proposal.UNWEIGHED && fits(allowance, step, cents)) {
      // Release 0.9.0 gives back whatever lies at the id of a request that fails.
      long place = Requests.idOf("alone", out -> out.i64(now.id));
      now.onTaken = () -> c.requests.uses.spend(c, allowance, place, step, cents, () -> {});
      return;
    }
    String token = now.asker.token();
    Blob asked = now.asker.asked().get();
    boolean same = known != null && known.token().equals(token) && known.asked().equals(asked);
    if (known == null || (same && cents > known.cents())) {
      if (known == null && byRequest.size() >= MOST) {
        failAll(
            one -> !one.isApproved() && now.asker.hasEnded().test(one.token()),
            Refusal.EXPIRED,
            "the token that asked has ended, and its place was needed");
      }
      known = propose(now, request, asked, cents);
    } else if (known.isApproved() && !hasAnApprover(now, known)) {
      known = save(known.approvedBy(""));
    } else if (same && known.isApproved()) {
      now.onTaken =
          () -> {
            if (now.isUnsaved) {
              queued.add(request);
            } else {
              drop(request);
            }
          };
      return;
    }
    if (!known.isApproved()
        && request == now.id
        && c.requests.table.get(request) instanceof RequestState lost) {
      lost.endWork(c.height());
    }
    now.awaited = known;
    throw Refusal.NOT_READY.because("it needs a second approval");
  }

  /** An approval is worth nothing once its token has ended. */
  private static boolean hasAnApprover(Try now, Proposal proposal) {
    return proposal.isApproved() && !now.asker.hasEnded().test(proposal.approver());
  }

  private boolean fits(TokenLimit allowance, @Nullable Hash step, long cents) {
    try {
      c.requests.uses.requireRoom(c, allowance, step, cents);
      return true;
    } catch (Refused _) {
      return false;
    }
  }

  private Proposal propose(Try now, long request, Blob asked, long cents) {
    Refusal.INVALID.unless(
        asked.size() <= Proposal.MOST_BYTES,
        "it needs a second approval, and is too long to be shown for that; send it in parts");
    String token = now.asker.token();
    if (!byRequest.containsKey(request) && !hasRoomFor(token)) {
      Object place = now.place.get();
      if (place == null || reserved.containsValue(place)) {
        throw Refusal.OVERLOADED.because("too many requests wait for a second approval");
      }
      reserved.put(request, place);
    }
    long expiry = c.height() + Math.ceilDiv(Duration.ofDays(1).toMillis(), c.params.blockMs());
    return save(new Proposal(request, token, asked, cents, expiry, ""));
  }

  private boolean hasRoomFor(String token) {
    long own =
        byRequest.values().stream()
            .filter(one -> one.token().equals(token) && !reserved.containsKey(one.request()))
            .count();
    return byRequest.size() - reserved.size() < MOST && own < MOST_OF_A_TOKEN;
  }

  /** Whoever asked may reject it too. */
  public Reply.Done countersign(Command.Countersign decision) {
    Proposal proposal =
        byRequest.values().stream()
            .filter(one -> one.code().equals(decision.proposal()))
            .findAny()
            .orElse(null);
    Try now = current;
    if (now == null || proposal == null) {
      throw Refusal.NOT_FOUND.because("no such proposal waits; it may have changed or ended");
    }
    String token = now.asker.token();
    boolean isOwn = token.equals(proposal.token());
    boolean isNamed = now.guard.approvers().contains(token);
    if (decision.approve()) {
      Refusal.FORBIDDEN.unless(
          now.asker.hasTheFiles() || (isNamed && !isOwn),
          isOwn ? "the token that asked cannot approve" : "the policy does not name this token");
      Refusal.FORBIDDEN.unless(
          !decision.askerHasEnded(), "the token that asked has been revoked, or has expired");
      save(hasAnApprover(now, proposal) ? proposal : proposal.approvedBy(token));
    } else {
      Refusal.FORBIDDEN.unless(
          now.asker.hasTheFiles() || isNamed || isOwn, "the policy does not name this token");
      Refusal.WRONG_STATE.unless(!hasStarted(proposal), "too late: it is approved and under way");
      failAll(proposal::equals, Refusal.REJECTED, "token " + token + " rejected it");
    }
    return Reply.Done.with(c.height());
  }

  /** No approval outlasts the guard under which it was asked for. */
  public void onNewGuard(long byRequestId) {
    failAll(
        one -> one.request() != byRequestId,
        Refusal.STALE,
        "the policy on approvals changed while it waited");
  }

  private void failAll(Predicate<Proposal> which, Refusal code, String why) {
    for (Proposal one : List.copyOf(byRequest.values())) {
      if (which.test(one)) {
        boolean hasStarted = hasStarted(one);
        drop(one.request());
        if (!hasStarted) {
          c.requests.resolve(one.request(), new Reply.Failed(code, why));
        }
      }
    }
  }

  /** Its contract has the payment, so only that can tell how it ends. */
  private boolean hasStarted(Proposal proposal) {
    return queued.contains(proposal.request());
  }

  private Proposal save(Proposal proposal) {
    byRequest.put(proposal.request(), proposal);
    byte[] value = Records.begin(null).put(new Blob(proposal.encode())).toBytes();
    c.outbox.write(new Write(keyOf(proposal.request()), value));
    return proposal;
  }

  private void drop(long request) {
    byRequest.remove(request);
    queued.remove(request);
    reserved.remove(request);
    c.outbox.write(new Write(keyOf(request), null));
  }

  private byte[] keyOf(long request) {
    byte[] id = new Out().u8(Proposal.NOTE).i64(request).toBytes();
    return Records.key(c.account, Records.Kind.NOTE, id);
  }
}
