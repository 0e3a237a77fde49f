package org.keelrow.protocol.chain;

import java.util.List;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Domain;

/**
 * The ledger at height 0. Ids of accounts and channels are positions in these lists. A channel's
 * deposits are on top of its parties' balances.
 *
 * @param edition the rules that it starts with; format 1 means the first
 */
public record Genesis(
    Hash salt, Params params, List<Account> accounts, List<Channel> channels, Edition edition)
    implements Writable {
  public static final int FORMAT = 2;

  public static Genesis read(In in) {
    int format = in.formatUpTo(FORMAT);
    Genesis genesis =
        new Genesis(
            Hash.read(in),
            Params.read(in),
            in.list(Integer.MAX_VALUE, Account::read),
            in.list(Integer.MAX_VALUE, Channel::read),
            format == 1 ? Edition.FIRST : Edition.read(in));
    Malformed.unless(genesis.edition.isFirst() == (format == 1), "a genesis in the wrong layout");
    return genesis;
  }

  /** With this program's ledger rules, and only the kinds of contract that every ledger knows. */
  public Genesis(Hash salt, Params params, List<Account> accounts, List<Channel> channels) {
    this(salt, params, accounts, channels, new Edition(Edition.LATEST, List.of()));
  }

  public Genesis under(Edition other) {
    return new Genesis(salt, params, accounts, channels, other);
  }

  /** A party that is registered from the start. */
  public record Account(Blob key, Profile profile, long balance) implements Writable {
    static Account read(In in) {
      return new Account(Blob.read(in, 32), Profile.read(in), in.cents());
    }

    @Override
    public void write(Out out) {
      out.put(key).put(profile).count(balance);
    }
  }

  /** A channel that is open from the start. */
  public record Channel(int first, int second, Amounts deposits) implements Writable {
    static Channel read(In in) {
      return new Channel(in.id(), in.id(), Amounts.read(in));
    }

    @Override
    public void write(Out out) {
      out.count(first).count(second).put(deposits);
    }
  }

  /** All the money that it holds. */
  public long cents() {
    return accounts.stream().mapToLong(Account::balance).sum()
        + channels.stream().mapToLong(channel -> channel.deposits().total()).sum();
  }

  /** Hashes the whole genesis, so call it once. */
  public Network network() {
    return new Network(Domain.NETWORK.address(this), params);
  }

  @Override
  public void write(Out out) {
    // A network's id is the hash of these bytes.
    out.u8(edition.isFirst() ? 1 : FORMAT).put(salt).put(params).list(accounts).list(channels);
    if (!edition.isFirst()) {
      out.put(edition);
    }
  }
}
