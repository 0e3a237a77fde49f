package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelPage;
import org.keelrow.api.v1.HubOffer;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.check.record.Entry;

/** Ann's quote finds no path to Bob at height 20, and a hub reads its channels with both. */
class RoutesTest {
  private static final long HOLDS = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noPathThoughEveryChannelWasOpen(boolean named) {
    assertThat(complaints(named, HOLDS, Channel.Stage.OPEN)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChannelThatMayHaveBegunToCloseExplainsIt(boolean named) {
    assertThat(complaints(named, HOLDS, Channel.Stage.CLOSING)).isEmpty();
  }

  @Test
  void aSmallChannelExplainsItOnlyIfTheNodeChoseThePath() {
    assertThat(complaints(false, HOLDS + 1, Channel.Stage.OPEN)).isEmpty();
    assertThat(complaints(true, HOLDS + 1, Channel.Stage.OPEN)).hasSize(1);
  }

  private static List<String> complaints(boolean named, long stake, Channel.Stage bobsLater) {
    var query = QuoteQuery.newBuilder().setParty("ann").setPeer("bob");
    query.getRouteBuilder().addAllVia(named ? List.of("hub") : List.of());
    query.getTermsBuilder().getBalanceBuilder().getStakesBuilder().setFirst(stake);
    List<Entry> entries = new ArrayList<>();
    entries.add(channels(10, Channel.Stage.OPEN));
    for (long height : List.of(11L, 19L, 21L, 29L)) {
      var summary = PartySummary.newBuilder().setHeight(height);
      entries.add(read("ann", height, summary.build()));
      entries.add(read("hub", height, summary.setOffer(HubOffer.getDefaultInstance()).build()));
    }
    entries.add(new Entry("GetQuote", 20, 20, query.build(), null, "NO_PATH: none"));
    entries.add(channels(30, bobsLater));
    return Verdict.of(new History(entries)).broken(Promise.REFUSES).stream()
        .filter(one -> one.contains("NO_PATH"))
        .toList();
  }

  private static Entry channels(long time, Channel.Stage bobs) {
    ChannelPage.Builder page = ChannelPage.newBuilder();
    Channel.Builder anns = page.addChannelsBuilder().setId(1).setStage(Channel.Stage.OPEN);
    anns.setHolds(HOLDS).getPeerBuilder().setName("ann");
    page.addChannelsBuilder()
        .setId(2)
        .setStage(bobs)
        .setHolds(HOLDS)
        .getPeerBuilder()
        .setName("bob");
    return read("hub", time, page.build());
  }

  private static Entry read(String party, long time, Message answer) {
    return new Entry("", time, time, ObjectQuery.newBuilder().setParty(party).build(), answer, "");
  }
}
