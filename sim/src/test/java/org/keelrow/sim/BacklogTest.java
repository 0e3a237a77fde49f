package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Party;

/** A party that is given more in each block than it gets through. */
class BacklogTest {
  private static final int PARTY = 0;

  private final BareParties parties = new BareParties(1, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final Party party = parties.get(PARTY).party();

  @Test
  void itsClaimWaitsForCompanyButLeavesWithinTwoBlocks() {
    int channel = parties.get(PARTY).directory().neighbours(PARTY).values().iterator().next();
    party.onCommand(1, "close", new Command.CloseChannel(channel, ""));

    assertThat(submittedAt(1)).isEmpty();
    assertThat(submittedAt(2)).isEmpty();
    assertThat(submittedAt(3)).containsExactly(new Item.ClaimChannel(channel, null));
  }

  private List<Item> submittedAt(long height) {
    party.onBlock(height, LongStream.range(0, 5000).mapToObj(i -> voided(height, i)).toList());
    List<Item> items = new ArrayList<>();
    for (Submission submission : parties.flush(PARTY).submissions()) {
      items.addAll(((Tx) submission).items());
    }
    assertThat(party.statusesWaiting()).isPositive();
    return items;
  }

  private static Status voided(long height, long number) {
    Hash address = new Hash(1, 0, height, number);
    return new Status.Lease(
        address, List.of(PARTY, 2, 1), null, null, null, new Verdict.Voided(), null, 0);
  }
}
