package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeapSize;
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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns fragments into slices, by evaluating their site and date filters at a hub at the window's version. */
final class SliceResolver {
    private static final int MAX_CACHE_BYTES = 32 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;
    private static final int MAX_VERSIONS_PER_FILTER = 4;

    /** The filters that are resolved at each announced version: the most recently used, from at most this long ago. */
    private static final int MAX_RECENT_FILTER_COUNT = 2048;

    private static final Duration MAX_RECENT_FILTER_AGE = Duration.ofMinutes(65);
    /** After this long, the attempts that need nothing from site 0 stop waiting for those that do. */
    private static final Duration SPLIT_DELAY = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final HubCalls calls;
    private final ClusterState cluster;
    private final VersionSequence versions;
    private final Supplier<Membership> membership;

    /** Receives a hub that was lost, and the attempts whose filters it was evaluating. */
    private final BiConsumer<String, List<Attempt>> onHubLost;

    /** In the order of their last use by a query. */
    private final SequencedMap<CacheKey, CacheEntry> cache = new LinkedHashMap<>(16, 0.75f, true);

    private long cacheBytes;

    private record CacheKey(FragmentFilter filter, IntRanges sites) {}

    private record Resolution(Selection selection, @Nullable Confirmation confirmation, long sentAtNanos) {}

    /** A filter's resolutions at a few versions. One that reads no reference table has a single one. */
    private static final class CacheEntry {
        final boolean isVersioned;
        final int byteCount;
        final SequencedMap<Long, Resolution> resolutions = new LinkedHashMap<>(4, 0.75f, true);
        long usedAtNanos;

        /** Whether its last evaluation succeeded. */
        boolean isResolvedAhead;

        CacheEntry(CacheKey key) {
            isVersioned = key.filter().readsReferenceTables();
            byteCount = HeapSize.weighEntry(key, ENTRY_OVERHEAD_BYTES);
        }

        @Nullable
        Resolution findResolution(long version) {
            return resolutions.get(isVersioned ? version : 0);
        }

        void addResolution(long version, Resolution resolution) {
            Failure failure = resolution.selection.failure();
            if (failure == null) {
                resolutions.put(isVersioned ? version : 0, resolution);
            }
            // An unreachable site 0 says nothing about the filter.
            isResolvedAhead = failure == null
                    || (isResolvedAhead && !failure.unavailableSites().isEmpty());
            if (resolutions.size() > MAX_VERSIONS_PER_FILTER) {
                resolutions.pollFirstEntry();
            }
        }
    }

    SliceResolver(
            EventLoop loop,
            HubCalls calls,
            ClusterState cluster,
            VersionSequence versions,
            Supplier<Membership> membership,
            BiConsumer<String, List<Attempt>> onHubLost) {
        this.onHubLost = onHubLost;
        this.loop = loop;
        this.calls = calls;
        this.cluster = cluster;
        this.versions = versions;
        this.membership = membership;
    }

    /** Sets the slices of the window's attempts, and passes each attempt to exactly one of the callbacks. */
    void resolve(Window window, Consumer<Window> onResolved, BiConsumer<Attempt, Failure> onFailure) {
        Optional<IntRanges> sites = membership.get().findSites(window.version());
        if (sites.isPresent()) {
            new Task(window, sites.get(), onResolved, onFailure).start();
        } else {
            Failure failure = Failure.of(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "The sites of snapshot_version=%d are no longer recorded".formatted(window.version()));
            window.attempts().forEach(attempt -> onFailure.accept(attempt, failure));
        }
    }

    /**
     * Resolves the recently used filters at a version that queries will use next. The hub evaluates only those whose columns
     * have changed. A filter that has failed or is slow is left to the queries that still need it.
     */
    void resolveAhead(long version, Runnable onDone) {
        IntRanges sites = membership.get().getSites().subtract(IntRanges.of(SiteLink.REFERENCE_SITE_ID));
        Map<FragmentFilter, CacheEntry> entries = new LinkedHashMap<>();
        cache.reversed().entrySet().stream()
                .limit(MAX_RECENT_FILTER_COUNT)
                .takeWhile(entry -> loop.getNanos() - entry.getValue().usedAtNanos < MAX_RECENT_FILTER_AGE.toNanos())
                .filter(entry -> entry.getValue().isVersioned
                        && entry.getValue().isResolvedAhead
                        && entry.getKey().sites().equals(sites))
                .forEach(entry -> entries.put(entry.getKey().filter(), entry.getValue()));
        if (entries.isEmpty()) {
            onDone.run();
        } else {
            requestFilters(version, sites, entries, _ -> {}, _ -> onDone.run());
        }
    }

    private CacheEntry getCacheEntry(CacheKey key) {
        CacheEntry entry = cache.get(key);
        if (entry == null) {
            entry = new CacheEntry(key);
            cache.put(key, entry);
            cacheBytes += entry.byteCount;
            while (cacheBytes > MAX_CACHE_BYTES) {
                cacheBytes -= cache.pollFirstEntry().getValue().byteCount;
            }
        }
        return entry;
    }

    private void requestFilters(
            long version,
            IntRanges sites,
            Map<FragmentFilter, CacheEntry> entries,
            Consumer<String> onConnectionFailure,
            Consumer<Map<FragmentFilter, Resolution>> onResolved) {
        long sentAtNanos = loop.getNanos();
        Consumer<ResolveFilters.Reply> onReply = reply -> {
            if (reply.confirmation() != null) {
                versions.observeCommit(reply.confirmation().latestCommitVersion());
            }
            Iterator<Selection> selections = reply.selections().iterator();
            Map<FragmentFilter, Resolution> resolutions = new HashMap<>();
            entries.forEach((filter, entry) -> {
                Resolution resolution = new Resolution(selections.next(), reply.confirmation(), sentAtNanos);
                entry.addResolution(version, resolution);
                resolutions.put(filter, resolution);
            });
            onResolved.accept(resolutions);
        };
        String hub = cluster.findHub(SiteLink.REFERENCE_SITE_ID).orElseThrow();
        calls.send(
                hub,
                HubMethods.RESOLVE_FILTERS,
                new ResolveFilters(version, sites, List.copyOf(entries.keySet())),
                HubCalls.LONG_TIMEOUT,
                onReply,
                failure -> {
                    if (failure.code() == ErrorCode.CONNECTION_FAILURE) {
                        onConnectionFailure.accept(hub);
                    }
                    onReply.accept(new ResolveFilters.Reply(
                            Collections.nCopies(entries.size(), new Selection(IntRanges.EMPTY, failure)), null));
                });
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
            removedSites = snapshotSites.intersect(membership.get().getSitesAbsentSince(window.version()));
            this.onResolved = onResolved;
            this.onFailure = onFailure;
        }

        void start() {
            Map<Boolean, Map<FragmentFilter, CacheEntry>> missing = new TreeMap<>();
            remaining.attempts().stream()
                    .flatMap(SliceResolver::streamFilters)
                    .distinct()
                    .forEach(filter -> {
                        CacheEntry entry = getCacheEntry(new CacheKey(filter, snapshotSites));
                        entry.usedAtNanos = loop.getNanos();
                        Resolution cached = entry.findResolution(remaining.version());
                        if (cached == null) {
                            missing.computeIfAbsent(entry.isVersioned, _ -> new LinkedHashMap<>())
                                    .put(filter, entry);
                        } else {
                            resolutions.put(filter, cached);
                        }
                    });
            if (missing.isEmpty()) {
                finish();
                return;
            }
            outstandingCallCount = missing.size();
            missing.values()
                    .forEach(entries -> requestFilters(
                            remaining.version(),
                            snapshotSites,
                            entries,
                            hub -> reportHubLoss(hub, entries.keySet()),
                            resolved -> {
                                resolutions.putAll(resolved);
                                if (--outstandingCallCount == 0) {
                                    finish();
                                }
                            }));
            boolean isReferenceSiteConnected = cluster.getConnectedSites().contains(SiteLink.REFERENCE_SITE_ID);
            loop.schedule(isReferenceSiteConnected ? SPLIT_DELAY : SPLIT_DELAY.dividedBy(20), this::splitResolved);
        }

        private void reportHubLoss(String hub, Set<FragmentFilter> filters) {
            onHubLost.accept(
                    hub,
                    remaining.attempts().stream()
                            .filter(attempt -> streamFilters(attempt).anyMatch(filters::contains))
                            .toList());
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
                attempt.hasReferenceLookup = true;
                attempt.applyConfirmation(resolution.confirmation, resolution.sentAtNanos);
            }
            return candidates.intersect(resolution.selection.values());
        }

        private Resolution getResolution(FragmentFilter filter) {
            return Objects.requireNonNull(resolutions.get(filter));
        }
    }
}
