package org.keelrow.protocol.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;

/**
 * The layout that parties and keepers share. A key is a four-byte account, a kind and an id. A
 * value is the format, the answer that defends the object if there is one, and the party's own
 * state.
 */
public final class Records {
  public static final int FORMAT = 1;

  /** Of a contract's record that leaves out its address, and whatever is under {@code TERMS}. */
  public static final int BRIEF_CONTRACT = 2;

  /** Of a record that starts with an {@link Unshown}. */
  static final int UNSHOWN = 3;

  /** The longest key. */
  public static final int MAX_KEY = 256;

  /** No answer that the ledger would take reaches further into a value. */
  public static final int ANSWER_PART = Params.MAX_TX_BYTES + 3;

  /** No party has this number. It is for the records of a node's log itself. */
  public static final int LOG_ACCOUNT = Integer.MAX_VALUE - 1;

  private static final int ID_AT = Integer.BYTES + 1;
  private static final VarHandle ACCOUNT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** What a record is of. */
  public enum Kind {
    PARTY,
    CHANNEL,
    LEASE,
    CONTRACT,
    REQUEST,
    EVENTS,
    NOTE,
    TERMS,
    INSTALMENT,
    TOKEN_USE,
    BOOKMARK,
    NEIGHBOUR_COSTS,
    SEGMENT,
    AUDIT,
    WARNINGS,
    NOTICES,
    DELTAS
  }

  private static final Kind[] KINDS = Kind.values();

  private Records() {}

  public static byte[] prefix(int account, Kind kind) {
    return key(account, kind, new byte[0]);
  }

  public static byte[] key(int account, Kind kind, byte[] id) {
    byte[] key = keyWithRoom(account, kind, id.length);
    System.arraycopy(id, 0, key, ID_AT, id.length);
    return key;
  }

  public static byte[] key(int account, Kind kind, Hash id) {
    return id.into(keyWithRoom(account, kind, 32), ID_AT);
  }

  public static byte[] key(int account, Kind kind, long id) {
    return ByteBuffer.wrap(keyWithRoom(account, kind, Long.BYTES)).putLong(ID_AT, id).array();
  }

  private static byte[] keyWithRoom(int account, Kind kind, int idBytes) {
    byte[] key = new byte[ID_AT + idBytes];
    ACCOUNT.set(key, 0, account);
    key[Integer.BYTES] = (byte) kind.ordinal();
    return key;
  }

  public static int account(byte[] key) {
    return (int) ACCOUNT.get(key, 0);
  }

  public static Kind kind(byte[] key) {
    return KINDS[key[Integer.BYTES]];
  }

  /** The first key that sorts after this one. */
  public static byte[] justAfter(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** The first so many records of a scan. */
  public static List<Write> page(Store store, byte[] prefix, byte[] from, int most) {
    List<Write> page = new ArrayList<>();
    store.scan(prefix, from, (key, value) -> page.add(new Write(key, value)) && page.size() < most);
    return page;
  }

  /** The accounts that have records, in order. */
  public static List<Integer> accounts(Store store) {
    List<Integer> found = new ArrayList<>();
    for (long from = 0; from <= Integer.MAX_VALUE; from = found.getLast() + 1L) {
      int before = found.size();
      store.scan(new byte[0], prefix((int) from, Kind.PARTY), (key, _) -> !found.add(account(key)));
      if (found.size() == before) {
        break;
      }
    }
    found.remove(Integer.valueOf(LOG_ACCOUNT));
    return found;
  }

  /** The part of a key after its account and kind. */
  public static byte[] id(byte[] key) {
    return Arrays.copyOfRange(key, ID_AT, key.length);
  }

  /**
   * The key under which an account would hold its defence in a dispute; null for other statuses.
   */
  public static byte @Nullable [] keyOf(int account, Status status) {
    return switch (status) {
      case Status.Channel channel -> key(account, Kind.CHANNEL, channel.id());
      case Status.Lease lease -> key(account, Kind.LEASE, lease.address());
      case Status.Contract contract -> key(account, Kind.CONTRACT, contract.address());
      default -> null;
    };
  }

  /** Whether a watchtower may look this key up. */
  public static boolean mayHoldAnswer(byte[] key) {
    int kind = key[Integer.BYTES];
    return kind == Kind.CHANNEL.ordinal()
        || kind == Kind.LEASE.ordinal()
        || kind == Kind.CONTRACT.ordinal();
  }

  /** Whether it is of a record that lists a segment of history. Keepers can read all of those. */
  public static boolean listsASegment(byte[] key) {
    return key[Integer.BYTES] == Kind.SEGMENT.ordinal();
  }

  /** Whether it is of a record of {@link Notices}. */
  public static boolean holdsNotices(byte[] key) {
    return key.length == ID_AT + 32 && key[Integer.BYTES] == Kind.NOTICES.ordinal();
  }

  /** Whether keepers can read the whole record. */
  public static boolean isInClear(byte[] key) {
    return listsASegment(key) || holdsNotices(key);
  }

  /** How much of a value {@link #answer} reads, which is all that keepers are shown of it. */
  public static int answerLength(byte[] key, byte[] value) {
    try {
      In in = new In(value);
      answer(key, in);
      return in.offset();
    } catch (Malformed noAnswer) {
      return 0;
    }
  }

  /** Whether keepers would read the same answer in two values of a record, or none in either. */
  public static boolean haveTheSameAnswer(byte[] key, byte[] one, byte[] other) {
    int end = answerLength(key, one);
    if (end == 0 || other.length == 0) {
      return false;
    }
    int from = one[0] == UNSHOWN ? 1 : 0;
    int otherFrom = other[0] == UNSHOWN ? 1 : 0;
    int otherEnd = otherFrom + end - from;
    return otherEnd <= other.length && Arrays.equals(one, from, end, other, otherFrom, otherEnd);
  }

  public static byte[] answerPart(byte[] value) {
    return value.length > ANSWER_PART ? Arrays.copyOf(value, ANSWER_PART) : value;
  }

  /** Starts a value. */
  public static Out begin(@Nullable Answer answer) {
    return new Out().u8(FORMAT).maybe(answer);
  }

  /** Starts a contract's value. */
  public static Out beginContract(@Nullable Cosigned<ContractVersion> complete) {
    Out out = new Out().u8(BRIEF_CONTRACT).flag(complete != null);
    if (complete != null) {
      complete.body().writeBriefly(out, Hash.ZERO);
      out.put(complete.first()).put(complete.second());
    }
    return out;
  }

  /** Reads the start of a contract's value, in either format. */
  public static @Nullable Cosigned<ContractVersion> completeVersion(In value, Hash address) {
    if (value.formatUpTo(BRIEF_CONTRACT) == BRIEF_CONTRACT) {
      return value.flag()
          ? Cosigned.read(value, in -> ContractVersion.readBriefly(in, address, Hash.ZERO))
          : null;
    }
    Answer.OnContract answer = only(value.maybe(Answer::read), Answer.OnContract.class);
    return answer == null ? null : answer.version();
  }

  /** Reads the start of any other value, and leaves the reader at the party's own state. */
  public static @Nullable Answer answer(In value) {
    return value.format(FORMAT).maybe(Answer::read);
  }

  public static <A extends Answer> @Nullable A answer(In value, Class<A> kind) {
    return only(answer(value), kind);
  }

  public static @Nullable Answer answer(byte[] key, byte[] value) {
    return answer(key, new In(value));
  }

  private static @Nullable Answer answer(byte[] key, In value) {
    value.skips(UNSHOWN);
    return answerOf(contractOf(key), value);
  }

  /** The address in a contract's key, or null for any other. */
  static @Nullable Hash contractOf(byte[] key) {
    return key[Integer.BYTES] == Kind.CONTRACT.ordinal() ? In.decode(id(key), Hash::read) : null;
  }

  /** Reads the start of this contract's value or, with none, of any other. */
  static @Nullable Answer answerOf(@Nullable Hash contract, In value) {
    if (contract == null) {
      return answer(value);
    }
    Cosigned<ContractVersion> complete = completeVersion(value, contract);
    return complete == null ? null : new Answer.OnContract(complete);
  }

  private static <A extends Answer> @Nullable A only(@Nullable Answer answer, Class<A> kind) {
    Malformed.unless(answer == null || kind.isInstance(answer), "an answer of the wrong kind");
    return kind.cast(answer);
  }

  /** The id of a record that a contract or lease has. */
  public static Hash address(byte[] key) {
    return Hash.read(new In(id(key)));
  }
}
