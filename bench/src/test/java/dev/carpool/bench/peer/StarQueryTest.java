package dev.carpool.bench.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StarQueryTest {
    @Test
    void peerQueryOmitsDeterminedKeysAndTheSiteFilter() {
        StarQuery query = StarQuery.parse(
                        "SELECT t.region, p.product_id, p.product_name, round(avg(s.net_amount), 2) AS mean"
                                + " FROM sales s JOIN sites t ON t.site_id = s.site_id JOIN products p ON p.product_id = s.product_id"
                                + " WHERE s.channel = 'till' AND t.region = 'North' GROUP BY t.region, p.product_id, p.product_name ORDER BY mean LIMIT 5")
                .orElseThrow();

        assertThat(query.siteFilter()).isEqualTo(" AND t.region = 'North'");
        assertThat(query.toPeerSql(
                        List.of(3), StarQuery.Measure::toSql, dimension -> dimension.alias + ".exists", false))
                .contains(
                        "(SELECT p_product_id, sum(s_net_amount) AS v0, count(s_net_amount) AS v1 FROM site_3 WHERE s_channel = 'till' AND p_exists GROUP BY p_product_id)");
    }

    @Test
    void queriesThatAreNotAdditiveAcrossSitesAreRejected() {
        assertThat(StarQuery.parse("SELECT count(DISTINCT s.customer_id) FROM sales s WHERE s.quantity < 0"))
                .isEmpty();
        assertThat(
                        StarQuery.parse(
                                "SELECT sum(s.quantity) FROM sales s JOIN stock k ON k.product_id = s.product_id WHERE k.on_hand < 0"))
                .isEmpty();
    }
}
