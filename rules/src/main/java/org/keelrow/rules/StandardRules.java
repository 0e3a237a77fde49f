package org.keelrow.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.RuleBook;

/** The contract rules that ship with Keelrow. */
public final class StandardRules {
  public static final ForwardRules FORWARD = new ForwardRules(ForwardRules.NAME);
  public static final ForwardRules FORWARD_2 = new ForwardRules(ForwardRules.NAME_2);
  public static final StripRules STRIP = new StripRules(FORWARD_2);
  public static final PortfolioRules PORTFOLIO = new PortfolioRules(PortfolioRules.NAME, false);
  public static final PortfolioRules PORTFOLIO_2 = new PortfolioRules(PortfolioRules.NAME_2, false);
  public static final BalanceRules BALANCE = new BalanceRules();

  /**
   * These, and the kinds that jars on the class path provide as a {@link ContractRules} service.
   */
  public static final RuleBook BOOK = foundBy(StandardRules.class.getClassLoader());

  private StandardRules() {}

  /** These, and the kinds that this loader's jars provide. */
  public static RuleBook foundBy(ClassLoader jars) {
    List<ContractRules> added = new ArrayList<>(List.of(FORWARD_2, STRIP, PORTFOLIO, PORTFOLIO_2));
    ServiceLoader.load(ContractRules.class, jars).forEach(added::add);
    return new RuleBook(List.of(FORWARD, BALANCE), added);
  }
}
