package org.keelrow.ledger.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.client.Subject;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.chain.Issuer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** What a replica can be asked. Each kind names what its reply holds. */
public sealed interface Request extends Writable {
  static Request read(In in) {
    return switch (in.u8()) {
      case 1 ->
          new Submit(
              in.choice(Traffic.values()),
              in.list(Submit.MAX_COUNT, i -> Blob.read(i, Frames.MAX_CLIENT_BYTES)));
      case 3 -> new Probe();
      case 4 -> new LookUp(Subject.read(in));
      case 5 -> new Survey();
      case 6 -> new Describe();
      case 7 -> new FromReplica(in.bytes(Frames.MAX_BYTES));
      case 8 -> new AddUp();
      case 9 -> new AskEditions();
      case 10 -> new Upgrade(in.list(Issuer.MAX_COUNT, NamedIssuer::read));
      case 40 -> new AskIssuers(in.id(), in.text(Payment.MAX_TEXT));
      case 41 -> new Rehearse(in.id(), Item.read(in));
      case 11 -> new AskSizes();
      case 12 -> new AskTime();
      case 15 -> new AskSeats();
      case 16 -> Follow.read(in);
      case 17 -> new AskArchive(ArchiveQuery.read(in));
      case 18 ->
          new AskPostings(
              in.list(AskPostings.MAX_COUNT, AskPostings.After::read), in.maybe(Cursor::read));
      case 19 -> new WatchSeats();
      case 20 -> new ChangeSeats(Seats.read(in));
      case 21 -> new AskWhole();
      case 22 -> new ListKeepers(in.list(ListKeepers.MAX_COUNT, Seats::readCard));
      case 25 -> new Greet();
      case 26 -> new AskApproval(Hash.read(in));
      case 31 -> new ShowPass(Pass.read(in));
      case 32 -> new AskProcess();
      case 33 -> new TakeCensus();
      case 34 -> new AskFollowers();
      default -> throw new Malformed("unknown request");
    };
  }

  /**
   * Whether a replica serves it for every later edition too, in the same bytes. These are all that
   * a keeper needs to hear of windows and answer them.
   */
  default boolean isFrozen() {
    return switch (this) {
      case Follow follow -> follow.isForWindows();
      case Submit _, Probe _, Describe _, WatchSeats _, AskSeats _ -> true;
      default -> false;
    };
  }

  /** A receipt for each encoded submission, once those that passed are replicated. */
  record Submit(Traffic traffic, List<Blob> submissions) implements Request {
    public static final int MAX_COUNT = 1024;

    @Override
    public void write(Out out) {
      out.u8(1).choice(traffic).list(submissions);
    }
  }

  /**
   * Blocks without end, if the ledger has the history that the follower has seen. The first reply
   * is empty, and says that it has. Each later one is a {@link BlockPart} and a bookmark. The
   * refusal is {@code WRONG_STATE} if it has not. A connection follows once.
   *
   * @param accounts absent for all
   * @param after the last block that the client has; absent to start with a snapshot
   * @param pages the first eight bytes of the hash of each {@link DirectoryPage} that it has;
   *     absent if it keeps none. With {@code after} it is empty, and asks for the refusal {@code
   *     TOO_OLD} in place of a snapshot.
   */
  record Follow(
      @Nullable List<Integer> accounts,
      @Nullable Long after,
      @Nullable Bookmark seen,
      @Nullable Blob pages)
      implements Request {
    public static final int MAX_PAGES = 32_768;
    public static final int MAX_ACCOUNTS = 200_000;

    /**
     * Among the accounts, it asks for nothing but the windows of the others. No account has this
     * number.
     */
    public static final int ONLY_WINDOWS = Integer.MAX_VALUE;

    /** Beside that, it stands for more accounts than a request holds. */
    public static final int EVERY_ACCOUNT = Integer.MAX_VALUE - 2;

    /**
     * Among the accounts, it says that a node has not opened its log, and so has proved no keeper.
     */
    public static final int STANDING_BY = Integer.MAX_VALUE - 3;

    public Follow(@Nullable List<Integer> accounts, @Nullable Long after, @Nullable Bookmark seen) {
      this(accounts, after, seen, null);
    }

    /** False for the numbers above, and for any other that the ledger gives to no account. */
    public static boolean mayBeAnAccount(int number) {
      return number >= 0 && number < STANDING_BY;
    }

    public boolean isForWindows() {
      return accounts != null && accounts.contains(ONLY_WINDOWS);
    }

    public boolean isOfAStandby() {
      return accounts != null && accounts.contains(STANDING_BY);
    }

    private static Follow read(In in) {
      return new Follow(
          in.maybe(i -> i.list(MAX_ACCOUNTS, In::id)),
          in.maybe(In::count),
          in.maybe(Bookmark::read),
          in.maybe(i -> Blob.read(i, Long.BYTES * MAX_PAGES)));
    }

    @Override
    public void write(Out out) {
      out.u8(16).flag(accounts != null);
      if (accounts != null) {
        out.counts(accounts);
      }
      out.flag(after != null);
      if (after != null) {
        out.count(after);
      }
      out.maybe(seen).maybe(pages);
    }
  }

  /** The replica's state, with a height that a quorum confirmed after the request arrived. */
  record Probe() implements Request {
    @Override
    public void write(Out out) {
      out.u8(3);
    }
  }

  /** The object, if the ledger has it. */
  record LookUp(Subject subject) implements Request {
    @Override
    public void write(Out out) {
      out.u8(4).put(subject);
    }
  }

  /** An overview. */
  record Survey() implements Request {
    @Override
    public void write(Out out) {
      out.u8(5);
    }
  }

  /** The replica's state as it sees it, at once and with no quorum. */
  record Describe() implements Request {
    @Override
    public void write(Out out) {
      out.u8(6);
    }
  }

  /** The holdings. */
  record AddUp() implements Request {
    @Override
    public void write(Out out) {
      out.u8(8);
    }
  }

  /** The replica's editions as it sees them, at once and with no quorum. */
  record AskEditions() implements Request {
    @Override
    public void write(Out out) {
      out.u8(9);
    }
  }

  /** Only the replica's own identity may send these. */
  sealed interface FromOperator extends Request {}

  /** Nothing, once the leader has begun to move to these seats. It may yet fail to. */
  record ChangeSeats(Seats next) implements FromOperator {
    @Override
    public void write(Out out) {
      out.u8(20).put(next);
    }
  }

  /** The rules in force after an upgrade. */
  record Upgrade(List<NamedIssuer> issuers) implements FromOperator {
    @Override
    public void write(Out out) {
      out.u8(10).list(issuers);
    }
  }

  /** The issuers' book for an account. */
  record AskIssuers(int account, String bankReference) implements Request {
    @Override
    public void write(Out out) {
      out.u8(40).count(account).text(bankReference);
    }
  }

  /** Nothing. The refusal says why an item for an issuer would do nothing. */
  record Rehearse(int sender, Item item) implements Request {
    @Override
    public void write(Out out) {
      out.u8(41).count(sender).put(item);
    }
  }

  /** The sizes of the latest blocks. */
  record AskSizes() implements Request {
    @Override
    public void write(Out out) {
      out.u8(11);
    }
  }

  /** The replica's clock, in milliseconds since 1970. */
  record AskTime() implements Request {
    @Override
    public void write(Out out) {
      out.u8(12);
    }
  }

  /** The seats as the replica knows them, with no quorum, and again whenever they change. */
  record WatchSeats() implements Request {
    @Override
    public void write(Out out) {
      out.u8(19);
    }
  }

  /** No reply, and no effect. A node of 0.8.0 sends it, and would not follow after a refusal. */
  record ListKeepers(List<Endpoint> keepers) implements Request {
    public static final int MAX_COUNT = 6;

    @Override
    public void write(Out out) {
      out.u8(22).list(keepers.stream().map(Seats::card).toList());
    }
  }

  /** The census of all replicas' followers. */
  record TakeCensus() implements FromOperator {
    @Override
    public void write(Out out) {
      out.u8(33);
    }
  }

  /** The releases of the replica and of its own followers. */
  record AskFollowers() implements AmongReplicas {
    @Override
    public void write(Out out) {
      out.u8(34);
    }
  }

  /** Whether the replica's operator has asked for this change of issuers or seats. */
  record AskApproval(Hash change) implements AmongReplicas {
    @Override
    public void write(Out out) {
      out.u8(26).put(change);
    }
  }

  /** No reply. A replica opens each connection to another with this. */
  record ShowPass(Pass pass) implements Request {
    @Override
    public void write(Out out) {
      out.u8(31).put(pass);
    }
  }

  /** The {@link Pass#process} of the replica that answers. */
  record AskProcess() implements Request {
    @Override
    public void write(Out out) {
      out.u8(32);
    }
  }

  /** The replica's term and seats, which a newcomer needs before any replica knows it. */
  record Greet() implements Request {
    @Override
    public void write(Out out) {
      out.u8(25);
    }
  }

  /** Whether the replica holds all of the archive that the others have. It needs a quorum. */
  record AskWhole() implements Request {
    @Override
    public void write(Out out) {
      out.u8(21);
    }
  }

  /** The seats, from a replica that a quorum has just confirmed or that has been removed. */
  record AskSeats() implements Request {
    @Override
    public void write(Out out) {
      out.u8(15);
    }
  }

  /**
   * A {@link PostingsPage}. The refusal is {@code NOT_READY} if the archive's next posting is at no
   * replica within reach.
   *
   * @param rest where the first account's list goes on, if an earlier page began it
   */
  record AskPostings(List<After> accounts, @Nullable Cursor rest) implements Request {
    public static final int MAX_COUNT = 4096;

    /** An account's postings in the blocks after this one. */
    public record After(int account, long height) implements Writable {
      private static After read(In in) {
        return new After(in.id(), in.count());
      }

      @Override
      public void write(Out out) {
        out.count(account).count(height);
      }
    }

    @Override
    public void write(Out out) {
      out.u8(18).list(accounts).maybe(rest);
    }
  }

  /** What the query names. */
  record AskArchive(ArchiveQuery query) implements Request {
    @Override
    public void write(Out out) {
      out.u8(17).put(query);
    }
  }

  /** Only replicas may send these. */
  sealed interface AmongReplicas extends Request {}

  /** A call of the replicated log, and its reply. */
  record FromReplica(byte[] call) implements AmongReplicas {
    @Override
    public void write(Out out) {
      out.u8(7).bytes(call);
    }
  }
}
