package dev.carpool.transport.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.MergeIntervals;
import dev.carpool.core.catalog.Catalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangeReportTest {
    @Test
    void carriesTheIntervalsOfTablesWithAndWithoutThoseOfTheSite() {
        Catalog catalog = Catalog.of(List.of());
        for (MergeIntervals siteMerges : List.of(MergeIntervals.EMPTY, MergeIntervals.of(1, 5))) {
            MergeIntervals merges = new MergeIntervals(
                    siteMerges.intervals(), Map.of("sales", MergeIntervals.of(3, 9), "stock", MergeIntervals.of(2, 4)));
            ChangeReport report = new ChangeReport(7, 0, 0, null, List.of(), merges);

            assertThat(ChangeReport.decode(report.encode(catalog, 8), catalog, 8))
                    .isEqualTo(report);
        }
    }
}
