package org.keelrow.node.api.books;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.FixingPage;
import org.keelrow.api.v1.FixingQuery;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.protocol.chain.Status;

class FixingPagesTest extends ScriptedApiTestBase {
  @Test
  void aPostBetweenPagesRepeatsNothing() {
    post(20);
    post(21);
    post(22);
    FixingQuery.Builder query = FixingQuery.newBuilder().setPageSize(2);
    FixingPage first = operator.calls().listFixings(query.build());
    post(10);
    FixingPage second =
        operator.calls().listFixings(query.setPageToken(first.getNextPageToken()).build());

    assertThat(first.getFixingsList()).map(IndexValue::getValue).containsExactly(20L, 21L);
    assertThat(second.getFixingsList()).map(IndexValue::getValue).containsExactly(22L);
    assertThat(second.getNextPageToken()).isEmpty();
  }

  private void post(int date) {
    host.directory().fixings().add(new Status.Fixing(ScriptedHost.BOB, "C:5", date, 0, date, 2));
  }
}
