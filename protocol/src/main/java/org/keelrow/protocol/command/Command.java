package org.keelrow.protocol.command;

import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Domain;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.protocol.store.Write;

/** What a party's owner asks of it. Each says when its {@link Reply.Done} comes. */
public sealed interface Command {
  /** The command without any limit that it is held to. */
  default Command asGiven() {
    return switch (this) {
      case Asked asked -> asked.command().asGiven();
      case Limited limited -> limited.command();
      default -> this;
    };
  }

  /** A command that takes effect once for its request id. The others are safe to repeat anyway. */
  sealed interface Once extends Command, Writable {}

  /** A command on a contract that exists. */
  sealed interface OnContract extends Once {
    Hash contract();
  }

  /** A command that may name the most that a contract's hubs are to charge. */
  sealed interface Priced extends Once {
    Ask.Scope scope();
  }

  /** Worked out from a request and the present state, so a repeat is known by what was asked. */
  sealed interface Derived extends Once {
    Blob asked();

    @Override
    default void write(Out out) {
      out.u8(15).put(asked());
    }
  }

  /**
   * Opens a contract as its first end. Done when version 1 counts.
   *
   * @param reference a label that both ends see, such as a trade id
   * @param confirmed whether to open terms that look like a slip, which is no part of what is asked
   * @param limit for a portfolio, as in {@link SetLimit}; otherwise 0
   */
  record Open(
      int peer,
      String rules,
      Blob params,
      String reference,
      Route route,
      Ask.Scope scope,
      boolean confirmed,
      long limit)
      implements Priced {
    public static final int MAX_REFERENCE = 120;

    public Open(
        int peer,
        String rules,
        Blob params,
        String reference,
        Route route,
        Ask.Scope scope,
        boolean confirmed) {
      this(peer, rules, params, reference, route, scope, confirmed, 0);
    }

    public Open(int peer, String rules, Blob params, String reference, Route route) {
      this(peer, rules, params, reference, route, Ask.Scope.USUAL);
    }

    public Open(
        int peer, String rules, Blob params, String reference, Route route, Ask.Scope scope) {
      this(peer, rules, params, reference, route, scope, false);
    }

    /** The terms that this has under a request id, known before it is done. */
    public ContractTerms terms(int account, String requestId) {
      Hash nonce = Domain.REQUEST.address(out -> out.count(account).text(requestId));
      return new ContractTerms(account, peer, rules, params, nonce);
    }

    @Override
    public void write(Out out) {
      out.u8(1).count(peer).text(rules).put(params).text(reference).put(route);
      if (limit != 0) {
        out.signed(limit);
      }
    }
  }

  /**
   * Applies an operation of the contract's rules. Done when a version with it counts. A portfolio
   * takes an order in its place, as {@code MarginRules} says.
   *
   * @param ageMs how long ago the first try was sent, which is no part of what is asked
   * @param ageBy where that age is from, likewise
   * @param sentAs what its host let it in as, likewise. A mark needs no limit or approval.
   */
  record Update(
      Hash contract, Blob operation, long ageMs, AgeBy ageBy, Ask.Scope scope, Urgency sentAs)
      implements OnContract {
    /** Where a try's age is from. */
    public enum AgeBy {
      /** Its request id, or anything else that every try is sure to have. */
      ID,
      /** Its client, which may leave it out of a later try. */
      CLIENT,
      /** The first try that came with no age, which need not be the first of all. */
      HOST,
      /** Nowhere, since the update is known to be no mark. */
      NOT_A_MARK
    }

    public Update(Hash contract, Blob operation) {
      this(contract, operation, 0, Ask.Scope.USUAL);
    }

    public Update(Hash contract, Blob operation, long ageMs, Ask.Scope scope) {
      this(contract, operation, ageMs, AgeBy.ID, scope, Urgency.ORDINARY);
    }

    public boolean onlyAMark() {
      return sentAs == Urgency.MARK;
    }

    public boolean mayBeAMark() {
      return ageBy != AgeBy.NOT_A_MARK;
    }

    public Update aged(long ms) {
      return aged(ms, ageBy);
    }

    public Update aged(long ms, AgeBy by) {
      return new Update(contract, operation, ms, by, scope, sentAs);
    }

    @Override
    public void write(Out out) {
      out.u8(2).put(contract).put(operation);
    }
  }

  /**
   * Settles early, at the first end's given gain. Only a contract whose value rests on no price,
   * such as a running balance, may leave it out. Done when the settled version counts or, for a
   * frozen contract, when its pot has paid.
   */
  record Settle(Hash contract, @Nullable Long gain, Ask.Scope scope) implements OnContract {
    public Settle(Hash contract, @Nullable Long gain) {
      this(contract, gain, Ask.Scope.USUAL);
    }

    @Override
    public void write(Out out) {
      out.u8(3).put(contract).flag(gain != null).signed(gain == null ? 0 : gain);
    }
  }

  /** Moves a contract, also a handed-off one, to other hubs. Done when a version names them. */
  record Reroute(Hash contract, Route route, Ask.Scope scope) implements OnContract, Priced {
    public Reroute(Hash contract, Route route) {
      this(contract, route, Ask.Scope.USUAL);
    }

    @Override
    public void write(Out out) {
      out.u8(4).put(contract).put(route);
    }
  }

  /** Lets a contract's hubs together charge up to this yearly rate from now on. Done when saved. */
  record AcceptRate(Hash contract, long ratePpm) implements OnContract {
    @Override
    public void write(Out out) {
      out.u8(40).put(contract).count(ratePpm);
    }
  }

  /**
   * Approves or rejects what the other end asked for, an open included. Done when saved.
   *
   * @param reason goes with a rejection to the other end, once, so it may be lost
   * @param until for an approval, the last height at which this end may sign
   * @param limit for an approval in a portfolio, a new one as in {@link SetLimit}; otherwise 0
   */
  record Decide(Hash contract, long ask, boolean approve, String reason, long until, long limit)
      implements OnContract {
    public static final int MAX_REASON = 500;

    public Decide(Hash contract, long ask, boolean approve, String reason, long until) {
      this(contract, ask, approve, reason, until, 0);
    }

    public Decide(Hash contract, long ask, boolean approve) {
      this(contract, ask, approve, "");
    }

    public Decide(Hash contract, long ask, boolean approve, String reason) {
      this(contract, ask, approve, reason, Long.MAX_VALUE);
    }

    /** Under one id, a decision is the same however it is worded, and however long it stands. */
    @Override
    public void write(Out out) {
      out.u8(10).put(contract).i64(ask).flag(approve);
      if (limit != 0) {
        out.signed(limit);
      }
    }
  }

  /**
   * Sets the most that this end may lose in a portfolio, in cents. It signs nothing that raises its
   * stake plus its net payments above that. Done when saved.
   */
  record SetLimit(Hash contract, long limit) implements OnContract {
    @Override
    public void write(Out out) {
      out.u8(70).put(contract).signed(limit);
    }
  }

  /**
   * Takes back this end's ask, or its approval of the other end's, unless this end has signed it.
   * Done when saved.
   *
   * @param reason what this end's record says of it. Under one id, the wording does not matter.
   * @param waiting the asks on the contract that the host has, and the party may not have yet. An
   *     {@code ask} of 0 stands for the only one. They are no part of what is asked.
   */
  record WithdrawAsk(Hash contract, long ask, String reason, List<Waiting> waiting)
      implements OnContract {
    /** A request that its host has taken. */
    public record Waiting(String requestId, Once command) {}

    public WithdrawAsk(Hash contract, long ask, String reason) {
      this(contract, ask, reason, List.of());
    }

    public WithdrawAsk(Hash contract, long ask) {
      this(contract, ask, ContractView.WITHDRAWN);
    }

    @Override
    public void write(Out out) {
      out.u8(17).put(contract).i64(ask);
    }
  }

  /**
   * Settles without the other end: claims the contract, hands it off, and collects at maturity.
   * Done when the claim is in a block.
   */
  record Freeze(Hash contract) implements OnContract {
    @Override
    public void write(Out out) {
      out.u8(11).put(contract);
    }
  }

  /** Hands off a lease, or the one that backs a contract. Done when a hand-off is in a block. */
  record HandOff(Hash leaseOrContract) implements Once {
    @Override
    public void write(Out out) {
      out.u8(12).put(leaseOrContract);
    }
  }

  /** Makes a hub decline this lease's next renewal. Done when saved. */
  record DeclineRenewal(Hash lease) implements Once {
    @Override
    public void write(Out out) {
      out.u8(13).put(lease);
    }
  }

  /** Done when it is in a block; the reply's number is the channel. */
  record OpenChannel(int peer, long deposit) implements Once {
    @Override
    public void write(Out out) {
      out.u8(5).count(peer).signed(deposit);
    }
  }

  /** Done when it is in a block. */
  record Deposit(int channel, long amount) implements Once {
    @Override
    public void write(Out out) {
      out.u8(6).count(channel).signed(amount);
    }
  }

  /** Done when it is in a block. */
  record Withdraw(int channel, long amount) implements Once {
    @Override
    public void write(Out out) {
      out.u8(7).count(channel).signed(amount);
    }
  }

  /** Claims a channel and hands off all that it carries. Done when a claim is in a block. */
  record CloseChannel(int channel, String reason) implements Once {
    public static final int MAX_REASON = 200;

    @Override
    public void write(Out out) {
      out.u8(16).signed(channel);
    }
  }

  /** Pays another ledger account. Done when it is in a block. */
  record Transfer(int to, long amount, String reference) implements Once {
    public Transfer(int to, long amount) {
      this(to, amount, "");
    }

    @Override
    public void write(Out out) {
      out.u8(8).count(to).signed(amount);
      if (!reference.isEmpty()) {
        out.text(reference);
      }
    }
  }

  /**
   * Asks for a redemption, or signs an issuer's order. Done when it is in a block. A redemption's
   * reply has its number.
   *
   * @param item an {@link Item.Redeem} or {@link Item.Endorse}, whose sequence number the party
   *     sets
   * @param objection why the ledger would refuse it now, which matters only if it has not begun. It
   *     is no part of what is asked.
   */
  record ToIssuer(Item item, Reply.@Nullable Failed objection) implements Once {
    public static ToIssuer redeem(int issuer, long amount, String reference) {
      return new ToIssuer(new Item.Redeem(0, issuer, amount, reference), null);
    }

    public static ToIssuer endorse(IssuerOrder order) {
      return new ToIssuer(new Item.Endorse(0, order), null);
    }

    @Override
    public void write(Out out) {
      out.u8(50).put(item);
    }
  }

  /** Registers and funds someone's key. Done when both are in blocks; the number is the account. */
  record Sponsor(Item.Register registration) implements Once {
    @Override
    public void write(Out out) {
      out.u8(14).put(registration);
    }
  }

  /**
   * Publishes a new address, node or offer. Done when it is in a block.
   *
   * @param basis the revision of the listing that it was worked out from, so that it undoes no
   *     later one; or {@link #ANY}
   */
  record Publish(Profile profile, Blob asked, long basis) implements Derived {
    public static final long ANY = -1;

    public Publish(Profile profile) {
      this(profile, ANY);
    }

    public Publish(Profile profile, long basis) {
      this(profile, new Blob(profile.encode()), basis);
    }
  }

  /**
   * Posts index values as this party. Done when all are in blocks. Only the values are part of what
   * is asked.
   *
   * @param confirmed whether to post values that look like slips
   * @param today the latest date that has begun anywhere
   */
  record PostFixings(List<Value> values, boolean confirmed, int today) implements Once {
    public static final int MAX_VALUES = 5000;

    /**
     * An index's value, in cents a lot, on a day counted from 1970.
     *
     * @param unit empty for the one in which the index is posted, and for a holiday
     */
    public record Value(String index, int date, long value, String unit, boolean holiday)
        implements Writable {
      @Override
      public void write(Out out) {
        out.text(index).count(date).count(value);
      }
    }

    @Override
    public void write(Out out) {
      out.u8(9).list(values);
      if (values.stream().anyMatch(value -> value.holiday || !value.unit.isEmpty())) {
        values.forEach(value -> out.text(value.unit).flag(value.holiday));
      }
    }
  }

  /**
   * Fails as the post would, but posts nothing. Done when saved; the number is what the post would
   * cost, with the cost before it.
   */
  record CheckFixings(PostFixings post, long costBefore) implements Once {
    public static final int MAX_VALUES = 10_000;

    /** Values under one key bear on each other's checks, and no others do. */
    public static String keyOf(String index) {
      return IndexNames.key(Labels.key(index)).replaceAll("\\p{Punct}", "");
    }

    @Override
    public void write(Out out) {
      out.u8(18).put(post);
    }
  }

  /**
   * Posts a forward curve as this party, and then seals it. Done when the seal is in a block. The
   * last two fields are as for {@link PostFixings}.
   *
   * @param prices each index's in order of month
   */
  record PostCurve(int date, List<Price> prices, boolean confirmed, int today) implements Once {
    public static final int MAX_PRICES = 2000;

    /**
     * A month's price, in cents a lot.
     *
     * @param unit empty for the one in which the index is posted
     */
    public record Price(String index, String unit, YearMonth month, long value)
        implements Writable {
      @Override
      public void write(Out out) {
        out.text(index).text(unit).count(Curves.dateOf(month)).count(value);
      }
    }

    @Override
    public void write(Out out) {
      out.u8(60).count(date).list(prices);
    }
  }

  /** Done when saved. */
  record SetPolicy(Policy policy, Blob asked) implements Derived {
    public SetPolicy(Policy policy) {
      this(policy, new Blob(policy.encode()));
    }
  }

  /**
   * A request that its host could make nothing of. It fails for good, unless it was done before.
   */
  record Refuse(Reply.Failed why, Blob asked) implements Derived {}

  /** Saves the height at which a request was first tried. Every reply has that as its number. */
  record FirstTry(long height) implements Derived {
    @Override
    public Blob asked() {
      return Blob.EMPTY;
    }
  }

  /**
   * Saves what a name first stood for in a request, such as the contract that a reference meant.
   * Every reply has that as its subject. It is kept for as long as that request is.
   */
  record FirstMeaning(String requestId, Hash meaning, Blob asked) implements Derived {}

  /** A token's command, which the policy may hold for a second token's approval. */
  record Asked(Command command, Asker asker) implements Command {}

  /**
   * Approves or rejects a {@link Proposal}, by its code. Done when saved.
   *
   * @param askerHasEnded whether the token that asked is revoked or has expired, which is no part
   *     of what is asked
   */
  record Countersign(String proposal, boolean approve, boolean askerHasEnded) implements Once {
    @Override
    public void write(Out out) {
      out.u8(80).text(proposal).flag(approve);
    }
  }

  /**
   * Asks whether the host may do something for a token, once. Done when saved.
   *
   * @param centsAtRate the most that it could cost, given the most that the hubs may charge
   */
  record Permit(LongUnaryOperator centsAtRate) implements Command {}

  /** A command whose deal, if it makes one, counts against a token's limit. */
  record Limited(Once command, TokenLimit limit) implements Command {}

  /**
   * Counts against a token's limit the opens that its host will make later. Done when saved.
   *
   * @param centsAtRate the most that they could cost, given the most that the hubs may charge
   * @param notes stand for the opens, and are saved with the count. With none it only checks that
   *     the count would fit.
   */
  record CountOpens(TokenLimit limit, LongUnaryOperator centsAtRate, Map<Blob, Blob> notes)
      implements Command {}

  /**
   * Saves the host's own data, such as a blotter, as records of kind NOTE. Done when saved.
   *
   * @param notes by id of at most 200 bytes; an empty value deletes
   */
  record PutNotes(Map<Blob, Blob> notes) implements Command {}

  /** From the party's own node: its archive holds these records, so each group may be deleted. */
  record DropPacked(List<List<Write>> groups) implements Command {}

  /**
   * From the party's own node: only its archive holds these records, and keepers still need them.
   */
  record Unpack(List<List<Write>> groups) implements Command {}

  /**
   * Answered with a {@link Summary}. Single objects and lists are read through {@code Views}.
   *
   * @param saved whether to wait until all that it shows is saved, so that no restart takes it back
   */
  record Summarise(boolean saved) implements Command {}
}
