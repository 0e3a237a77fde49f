package org.keelrow.ledger.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Submission;

/**
 * The claims that a drill has made in a party's name. That party's node and keepers leave them
 * unanswered, as a real cheat's would, so that the drill tests the victim's defence. Only a drill
 * sets the property, and without it there are none. See journal/bugs/swamp-3.md.
 */
public final class StagedClaims {
  /** Names a folder, in which each claim is a file that holds its sender's account. */
  public static final String PROPERTY = "keelrow.stagedClaims";

  private static final @Nullable String FOLDER = System.getProperty(PROPERTY);

  private StagedClaims() {}

  /** Notes an item before it is sent, if it is a claim on a channel or a contract. */
  public static void note(Path folder, int sender, Item item) {
    Object subject =
        switch (item) {
          case Item.ClaimChannel claim -> claim.channel();
          case Item.ClaimContract claim -> claim.terms().address();
          default -> null;
        };
    try {
      if (subject != null) {
        Path draft = Files.createTempFile(Files.createDirectories(folder), "draft", "");
        Files.move(
            Files.writeString(draft, Integer.toString(sender)),
            folder.resolve(subject.toString()),
            StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether this answers a claim that a drill made for one of those accounts. */
  public static boolean isAgainst(IntPredicate own, Submission submission) {
    if (FOLDER == null) {
      return false;
    }
    Object subject =
        switch (submission) {
          case Answer.OnChannel on -> on.version().body().channel();
          case Answer.OnContract on -> on.version().body().contract();
          default -> null;
        };
    try {
      return subject != null
          && own.test(Integer.parseInt(Files.readString(Path.of(FOLDER, subject.toString()))));
    } catch (IOException notStaged) {
      return false;
    }
  }
}
