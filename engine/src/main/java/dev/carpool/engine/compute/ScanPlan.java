package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.engine.scan.FragmentScan;
import dev.carpool.engine.scan.Scan;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.SiteBlocks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scans that compute a fragment.
 *
 * @param result null if the scans yield the fragment's aggregate rows; otherwise they yield those of its kept result
 */
record ScanPlan(List<Scan> scans, @Nullable ResultRecorder result) {
    /** Creates plans. Its methods run on workers, one after another. */
    interface Planner {
        ScanPlan createPlan();

        /** Returns a cheaper plan, or the same one, once an expensive plan's turn has come. */
        default ScanPlan revisePlan(ScanPlan plan) {
            return plan;
        }
    }

    /** Returns the plan that reads the blocks of some sites. */
    static ScanPlan ofSites(ScanSource source, AggregateDefinition fragment, List<SiteBlocks> sites) {
        return new ScanPlan(new FragmentScan(source, fragment).createScans(sites), null);
    }

    long getCost() {
        return scans.stream().mapToLong(Scan::cost).sum();
    }
}
