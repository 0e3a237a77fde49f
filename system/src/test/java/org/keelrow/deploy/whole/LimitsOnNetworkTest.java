package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.HubOffer;
import org.keelrow.api.v1.Result;

/** No command widens a limit that it does not name. */
class LimitsOnNetworkTest extends ApiOnNetworkTestBase {
  @Test
  void anOfferKeepsItsSizesThroughAWithdrawalAndTheLossOfADisk() throws Exception {
    done("far", "publish { offer { least: 700 most: 900 } }");
    done("far", "publish { withdraw_offer: true }");
    restart("hubs", true);
    assertThat(summary("far").hasOffer()).isFalse();
    assertThat(summary("far").getWithdrawnOffer().getMost()).isEqualTo(900);
    assertThat(refusal("far", "publish { offer { least: 1 } }")).contains("rate_ppm");
    done("far", "publish { offer { rate_ppm: 75000 } }");
    assertThat(summary("far").getOffer())
        .isEqualTo(HubOffer.newBuilder().setRatePpm(75_000).setLeast(700).setMost(900).build());
  }

  @Test
  void anOfferWhoseEarlierSizesAreUnknownMustGiveThem() throws Exception {
    done("bob", "publish { }");
    assertThat(refusal("bob", "publish { offer { rate_ppm: 75000 } }")).contains("needs most");
    done("bob", "publish { offer { rate_ppm: 75000 most: 5 } }");
  }

  @Test
  void aNeighbourCannotHaveTwoCaps() throws Exception {
    String both = "by_neighbour { key: 'alice' value: 900 } by_neighbour { key: '0' value: 5 }";
    assertThat(refusal("near", "set_policy { caps { " + both + " } }")).contains("its number");
  }

  private static String refusal(String party, String command) throws Exception {
    Result result = client(party).execute(request(party, command), Duration.ofMinutes(1));
    assertThat(result.getOutcome()).isEqualTo(Result.Outcome.FAILED);
    return result.getDetail();
  }
}
