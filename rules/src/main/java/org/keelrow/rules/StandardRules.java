package org.keelrow.rules;

import java.util.List;
import org.keelrow.protocol.rules.RuleBook;

/** The contract rules that ship with Keelrow. */
public final class StandardRules {
  public static final ForwardRules FORWARD = new ForwardRules(ForwardRules.NAME);
  public static final ForwardRules FORWARD_2 = new ForwardRules(ForwardRules.NAME_2);
  public static final BalanceRules BALANCE = new BalanceRules();
  public static final RuleBook BOOK = new RuleBook(List.of(FORWARD, BALANCE), List.of(FORWARD_2));

  private StandardRules() {}
}
