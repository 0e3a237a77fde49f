package org.keelrow.protocol.party;

import java.nio.ByteBuffer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.party.channel.ChannelCodec;
import org.keelrow.protocol.party.contract.ContractCodec;
import org.keelrow.protocol.party.core.EventsRecord;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.party.core.PartyState;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.party.lease.LeaseCodec;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Opens a party's private record formats to the simulator, which has the samples. */
public final class RecordCodecs {
  private RecordCodecs() {}

  /** Decodes a record and encodes it again. */
  public static byte[] recode(Store others, byte[] key, byte[] value, Params params) {
    int account = Records.account(key);
    return switch (kindOf(key)) {
      case PARTY -> PartyState.load(holding(value), account).encode();
      case CHANNEL -> ChannelCodec.recode(account, value);
      case LEASE -> LeaseCodec.recode(account, Records.address(key), value, params);
      case CONTRACT -> ContractCodec.recode(others, account, Records.address(key), value);
      case TERMS -> ContractCodec.recodeTerms(value);
      case REQUEST ->
          RequestState.decode(ByteBuffer.wrap(Records.id(key)).getLong(), value).encode();
      case EVENTS -> EventsRecord.encode(Journal.decode(value));
      case NEIGHBOUR_COSTS -> LeaseCodec.recodeCosts(value);
      case WARNINGS, NOTICES -> value;
      case NOTE, INSTALMENT, TOKEN_USE, BOOKMARK, SEGMENT, AUDIT, DELTAS ->
          throw new IllegalArgumentException("only a host has it written");
    };
  }

  /** A lease's record as releases wrote it that kept no list of unfinished renewals. */
  public static byte[] withoutUnfinishedRenewals(byte[] key, byte[] value, Params params) {
    return LeaseCodec.withoutUnfinishedRenewals(
        Records.account(key), Records.address(key), value, params);
  }

  /**
   * A lease's record as releases wrote it that noted no reference, nor which version added a proxy.
   */
  public static byte[] withUndatedProxies(byte[] key, byte[] value, Params params) {
    return LeaseCodec.withUndatedProxies(Records.account(key), Records.address(key), value, params);
  }

  public static Records.Kind kindOf(byte[] key) {
    return Records.Kind.values()[key[Integer.BYTES]];
  }

  private static Store holding(byte[] value) {
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return value;
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {}
    };
  }
}
