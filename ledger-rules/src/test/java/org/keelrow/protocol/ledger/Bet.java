package org.keelrow.protocol.ledger;

import java.util.List;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.RuleBook;

/** Rules whose outcome is the state's number plus a fixing. The parameters are the maturity. */
final class Bet implements ContractRules {
  static final RuleBook BOOK = new RuleBook(List.of(new Bet()));

  private final String name;

  Bet() {
    this("bet");
  }

  Bet(String name) {
    this.name = name;
  }

  static Blob number(long value) {
    return new Blob(new Out().signed(value).toBytes());
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Blob start(Blob params) {
    return number(0);
  }

  @Override
  public Blob apply(Blob params, Blob state, Side by, Blob operation) {
    return operation;
  }

  @Override
  public Amounts stakes(Blob params, Blob state) {
    return Market.STAKES;
  }

  @Override
  public long value(Blob params, Blob state) {
    return In.decode(state.bytes(), In::signed);
  }

  @Override
  public long maturity(Blob params) {
    return In.decode(params.bytes(), In::signed);
  }

  @Override
  public long outcome(Blob params, Blob state, Fixings fixings) {
    long fixing = fixings.valueBefore(Market.STRANGER, "index", 1, maturity(params)).orElse(0);
    return value(params, state) + fixing;
  }

  @Override
  public Manner manner(Blob operation) {
    return Manner.NEGOTIATED;
  }

  @Override
  public boolean isAcceptable(Blob params, Blob state, Blob operation, Fixings fixings, long band) {
    return false;
  }
}
