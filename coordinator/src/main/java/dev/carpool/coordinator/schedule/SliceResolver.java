package dev.carpool.coordinator.schedule;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.core.query.FragmentFilter.Domain;
import dev.carpool.protocol.Confirmation;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.ResolveFilters.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns fragments into slices, by evaluating their site and date filters at a hub at the window's version. */
final class SliceResolver {
    private static final int MAX_CACHED_SELECTIONS = 20_000;
    /** After this long, the attempts that need nothing from site 0 stop waiting for those that do. */
    private static final Duration SPLIT_DELAY = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final HubCalls calls;
    private final HubMonitor monitor;
    private final VersionSequence versions;
    private final Membership membership;
    private final Map<CacheKey, Resolution> cache = new LinkedHashMap<>(16, 0.75f, true);

    /** {@code version} is 0 for a filter that reads no reference table. */
    private record CacheKey(FragmentFilter filter, long version, IntRanges sites) {}

    private record Resolution(Selection selection, @Nullable Confirmation confirmation, long sentAtNanos) {}

    SliceResolver(EventLoop loop, HubCalls calls, HubMonitor monitor, VersionSequence versions, Membership membership) {
        this.loop = loop;
        this.calls = calls;
        this.monitor = monitor;
        this.versions = versions;
        this.membership = membership;
    }

    /** Sets the slices of the window's attempts, and passes each attempt to exactly one of the callbacks. */
    void resolve(Window window, Consumer<Window> onResolved, BiConsumer<Attempt, Failure> onFailure) {
        Optional<IntRanges> sites = membership.findSites(window.version());
        if (sites.isPresent()) {
            new Task(window, sites.get(), onResolved, onFailure).start();
        } else {
            Failure failure = Failure.of(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "The sites of snapshot_version=%d are no longer recorded".formatted(window.version()));
            window.attempts().forEach(attempt -> onFailure.accept(attempt, failure));
        }
    }

    private static Stream<FragmentFilter> streamFilters(Attempt attempt) {
        return attempt.key.compiled().fragments().stream()
                .flatMap(fragment -> Stream.of(
                        new FragmentFilter(Domain.SITES, fragment.siteFilter()),
                        new FragmentFilter(Domain.DATES, fragment.dateFilter())))
                .filter(filter -> !filter.conjuncts().isEmpty());
    }

    private final class Task {
        private final Consumer<Window> onResolved;
        private final BiConsumer<Attempt, Failure> onFailure;
        private final Map<FragmentFilter, Resolution> resolutions = new HashMap<>();
        private final IntRanges snapshotSites;
        private final IntRanges removedSites;
        private Window remaining;
        private int outstandingCallCount;

        Task(Window window, IntRanges sites, Consumer<Window> onResolved, BiConsumer<Attempt, Failure> onFailure) {
            remaining = window;
            snapshotSites = sites.subtract(IntRanges.of(SiteLink.REFERENCE_SITE_ID));
            removedSites = snapshotSites.intersect(membership.getSitesAbsentSince(window.version()));
            this.onResolved = onResolved;
            this.onFailure = onFailure;
        }

        void start() {
            List<FragmentFilter> missing = new ArrayList<>();
            remaining.attempts().stream()
                    .flatMap(SliceResolver::streamFilters)
                    .distinct()
                    .forEach(filter -> {
                        Resolution cached = cache.get(toCacheKey(filter));
                        if (cached == null) {
                            missing.add(filter);
                        } else {
                            resolutions.put(filter, cached);
                        }
                    });
            if (missing.isEmpty()) {
                finish();
                return;
            }
            missing.stream().collect(Collectors.partitioningBy(FragmentFilter::readsReferenceTables)).values().stream()
                    .filter(filters -> !filters.isEmpty())
                    .forEach(this::requestFilters);
            boolean isReferenceSiteConnected = monitor.getConnectedSites().contains(SiteLink.REFERENCE_SITE_ID);
            loop.schedule(isReferenceSiteConnected ? SPLIT_DELAY : SPLIT_DELAY.dividedBy(20), this::splitResolved);
        }

        private CacheKey toCacheKey(FragmentFilter filter) {
            return new CacheKey(filter, filter.readsReferenceTables() ? remaining.version() : 0, snapshotSites);
        }

        private void requestFilters(List<FragmentFilter> filters) {
            long sentAtNanos = loop.getNanos();
            outstandingCallCount++;
            Consumer<ResolveFilters.Reply> onReply = reply -> {
                applyReply(filters, reply, sentAtNanos);
                if (--outstandingCallCount == 0) {
                    finish();
                }
            };
            calls.send(
                    monitor.findHub(SiteLink.REFERENCE_SITE_ID).orElseThrow(),
                    HubMethods.RESOLVE_FILTERS,
                    new ResolveFilters(remaining.version(), snapshotSites, filters),
                    HubCalls.LONG_TIMEOUT,
                    onReply,
                    failure -> onReply.accept(new ResolveFilters.Reply(
                            Collections.nCopies(filters.size(), new Selection(IntRanges.EMPTY, failure)), null)));
        }

        private void applyReply(List<FragmentFilter> filters, ResolveFilters.Reply reply, long sentAtNanos) {
            if (reply.confirmation() != null) {
                versions.observeCommit(reply.confirmation().latestCommitVersion());
            }
            for (int index = 0; index < filters.size(); index++) {
                Resolution resolution =
                        new Resolution(reply.selections().get(index), reply.confirmation(), sentAtNanos);
                resolutions.put(filters.get(index), resolution);
                if (resolution.selection.failure() == null) {
                    cache.put(toCacheKey(filters.get(index)), resolution);
                }
                if (cache.size() > MAX_CACHED_SELECTIONS) {
                    cache.remove(cache.keySet().iterator().next());
                }
            }
        }

        private void splitResolved() {
            if (outstandingCallCount > 0) {
                Map<Boolean, List<Attempt>> byResolved = remaining.attempts().stream()
                        .collect(Collectors.partitioningBy(
                                attempt -> streamFilters(attempt).allMatch(resolutions::containsKey)));
                List<Attempt> resolved = byResolved.getOrDefault(true, List.of());
                remaining = remaining.withAttempts(byResolved.getOrDefault(false, List.of()));
                if (!resolved.isEmpty()) {
                    onResolved.accept(remaining.split(applyResolutions(resolved)));
                }
            }
        }

        private void finish() {
            onResolved.accept(remaining.withAttempts(applyResolutions(remaining.attempts())));
        }

        /** Returns the attempts whose filters all succeeded. */
        private List<Attempt> applyResolutions(List<Attempt> attempts) {
            List<Attempt> succeeded = new ArrayList<>();
            for (Attempt attempt : attempts) {
                Optional<Failure> failure = streamFilters(attempt)
                        .flatMap(filter -> Stream.ofNullable(
                                getResolution(filter).selection.failure()))
                        .findFirst();
                if (failure.isEmpty()) {
                    attempt.slices = attempt.key.compiled().fragments().stream()
                            .map(fragment -> new Slice(
                                    fragment.definition(),
                                    applyFilter(
                                            attempt,
                                            snapshotSites,
                                            new FragmentFilter(Domain.SITES, fragment.siteFilter())),
                                    applyFilter(
                                            attempt,
                                            fragment.dates(),
                                            new FragmentFilter(Domain.DATES, fragment.dateFilter()))))
                            .toList();
                    failure = findRemovedSiteFailure(attempt);
                }
                failure.ifPresentOrElse(cause -> onFailure.accept(attempt, cause), () -> succeeded.add(attempt));
            }
            return succeeded;
        }

        private Optional<Failure> findRemovedSiteFailure(Attempt attempt) {
            return attempt.slices.stream()
                    .filter(Attempt::readsData)
                    .map(slice -> slice.sites().intersect(removedSites))
                    .filter(sites -> !sites.isEmpty())
                    .findFirst()
                    .map(sites -> Failure.of(
                            ErrorCode.SNAPSHOT_TOO_OLD,
                            "Snapshot too old: snapshot_version=%d covers site_ids=%s, which have been removed since"
                                    .formatted(
                                            remaining.version(),
                                            sites.stream().boxed().toList())));
        }

        private IntRanges applyFilter(Attempt attempt, IntRanges candidates, FragmentFilter filter) {
            if (filter.conjuncts().isEmpty()) {
                return candidates;
            }
            Resolution resolution = getResolution(filter);
            if (resolution.confirmation != null) {
                attempt.applyConfirmation(resolution.confirmation, resolution.sentAtNanos);
            }
            return candidates.intersect(resolution.selection.values());
        }

        private Resolution getResolution(FragmentFilter filter) {
            return Objects.requireNonNull(resolutions.get(filter));
        }
    }
}
