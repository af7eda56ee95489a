package dev.carpool.hub.standby;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.query.FragmentUse;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.SiteRows;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A fragment's evaluation from columns alone, which any replica of its sites can repeat. Each row input has a snapshot. */
public record ColumnRead(Slice slice, FragmentUse use, long version, List<RowInput> rows) {
    EvaluateFragment createRequest(Share share, boolean returnsRows) {
        Map<Integer, Long> incarnations = rows.stream()
                .collect(Collectors.toMap(
                        RowInput::siteId,
                        input -> Objects.requireNonNull(input.snapshot()).incarnation()));
        return new EvaluateFragment(slice, use, version, incarnations, share, returnsRows);
    }

    /** Returns the part of this read at some of its sites. */
    ColumnRead selectSites(IntRanges sites) {
        return new ColumnRead(
                new Slice(slice.definition(), sites, slice.dates()),
                use.toPartial(),
                version,
                rows.stream().filter(input -> sites.contains(input.siteId())).toList());
    }

    long countRows() {
        return rows.stream()
                .flatMap(input -> input.tables().values().stream())
                .mapToLong(SiteRows::countRows)
                .sum();
    }
}
