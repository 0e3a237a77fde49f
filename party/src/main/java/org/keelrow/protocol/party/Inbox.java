package org.keelrow.protocol.party;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A party's unread mail and commands. They come out in the order that they came, except that after
 * a long run of one kind the two alternate.
 */
final class Inbox<T> {
  static final int LONGEST_RUN = 32;

  private record Entry<T>(long order, T input) {}

  private final Deque<Entry<T>> mail = new ArrayDeque<>(2);
  private final Deque<Entry<T>> commands = new ArrayDeque<>(2);
  private long added;
  private boolean mailWasOlder;
  private int run;

  void addMail(T input) {
    mail.add(new Entry<>(++added, input));
  }

  void addMailFirst(T input) {
    mail.addFirst(new Entry<>(0, input));
  }

  void addCommand(T input) {
    commands.add(new Entry<>(++added, input));
  }

  boolean isEmpty() {
    return mail.isEmpty() && commands.isEmpty();
  }

  int commands() {
    return commands.size();
  }

  T remove() {
    if (mail.isEmpty() || commands.isEmpty()) {
      run = 0;
      return (mail.isEmpty() ? commands : mail).remove().input;
    }
    boolean mailIsOlder = mail.element().order < commands.element().order;
    run = mailIsOlder == mailWasOlder ? run + 1 : 1;
    mailWasOlder = mailIsOlder;
    boolean takesMail = run > LONGEST_RUN && run % 2 == 1 ? !mailIsOlder : mailIsOlder;
    return (takesMail ? mail : commands).remove().input;
  }
}
