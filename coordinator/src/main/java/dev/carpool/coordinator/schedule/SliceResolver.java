package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.coordinator.schedule.FilterCache.Resolution;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Lists;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.core.query.FragmentFilter.Domain;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.ResolveFilters.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Turns fragments into slices, by evaluating their site and date filters at a hub at the window's version. */
final class SliceResolver {
    /** After this long, the resolved attempts of a cold window stop waiting for the others. Those of a warm window never wait. */
    private static final Duration SPLIT_DELAY = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final HubCalls calls;
    private final ClusterState cluster;
    private final VersionSequence versions;
    private final Supplier<Membership> membership;

    /** Receives a hub that was lost, and the attempts whose filters it was evaluating. */
    private final BiConsumer<String, List<Attempt>> onHubLost;

    private final FilterCache cache = new FilterCache();

    /** A fragment's filters. It reads those of {@code listedSites} and of its dates that pass all of them. */
    private record Filters(IntRanges listedSites, List<FilterCache.Entry> sites, List<FilterCache.Entry> dates) {}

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
     * Prepares a version that queries will use next: requests the last changes of the reference columns, and then resolves the
     * recently used filters whose columns have changed. A filter that has failed or is slow is left to the queries that still need it.
     */
    void resolveAhead(long version, Runnable onDone) {
        IntRanges sites = membership.get().getSites().subtract(IntRanges.of(SiteLink.REFERENCE_SITE_ID));
        List<FilterCache.Entry> recent = cache.getRecentEntries(sites, loop.getNanos());
        if (recent.isEmpty()) {
            onDone.run();
            return;
        }
        requestFilters(version, sites, List.of(), _ -> {}, _ -> {
            List<FilterCache.Entry> changed = recent.stream()
                    .filter(entry -> cache.findResolution(entry, version) == null)
                    .toList();
            if (changed.isEmpty()
                    || !cache.hasReferenceState(version)
                    || cluster.getLiveHubs().isEmpty()) {
                onDone.run();
            } else {
                requestFilters(version, sites, changed, _ -> {}, _ -> onDone.run());
            }
        });
    }

    /** Either all of {@code entries} read reference tables, or none does. Without entries, it requests only the last changes. */
    private void requestFilters(
            long version,
            IntRanges sites,
            List<FilterCache.Entry> entries,
            Consumer<String> onConnectionFailure,
            Consumer<Map<FilterCache.Entry, Resolution>> onResolved) {
        long sentAtNanos = loop.getNanos();
        Consumer<ResolveFilters.Reply> onReply = reply -> {
            if (reply.confirmation() != null) {
                versions.observeCommit(reply.confirmation().latestCommitVersion());
            }
            onResolved.accept(cache.addReply(version, entries, reply, sentAtNanos));
        };
        String hub = cluster.findHub(SiteLink.REFERENCE_SITE_ID).orElseThrow();
        calls.send(
                hub,
                HubMethods.RESOLVE_FILTERS,
                new ResolveFilters(
                        version,
                        sites,
                        entries.stream().map(entry -> entry.filter).toList(),
                        entries.stream().allMatch(FilterCache.Entry::readsReferenceTables)
                                ? cache.getColumns()
                                : List.of()),
                HubCalls.LONG_TIMEOUT,
                onReply,
                failure -> {
                    if (failure.code() == ErrorCode.CONNECTION_FAILURE) {
                        onConnectionFailure.accept(hub);
                    }
                    onReply.accept(new ResolveFilters.Reply(
                            Collections.nCopies(entries.size(), new Selection(IntRanges.EMPTY, failure)),
                            List.of(),
                            null));
                });
    }

    private final class Task {
        private final Consumer<Window> onResolved;
        private final BiConsumer<Attempt, Failure> onFailure;
        private final Map<Attempt, List<Filters>> filtersByAttempt = new HashMap<>();
        private final Map<FilterCache.Entry, Resolution> resolutions = new HashMap<>();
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
            Map<Boolean, Set<FilterCache.Entry>> missing = new TreeMap<>();
            for (Attempt attempt : remaining.attempts()) {
                filtersByAttempt.put(
                        attempt,
                        attempt.key.compiled().fragments().stream()
                                .map(this::findFilters)
                                .toList());
                for (FilterCache.Entry entry : getEntries(attempt)) {
                    Resolution cached = cache.findResolution(entry, remaining.version());
                    if (cached == null) {
                        missing.computeIfAbsent(entry.readsReferenceTables(), _ -> new LinkedHashSet<>())
                                .add(entry);
                    } else {
                        resolutions.put(entry, cached);
                    }
                }
            }
            if (missing.isEmpty()) {
                finish();
                return;
            }
            outstandingCallCount = missing.size();
            missing.values()
                    .forEach(entries -> requestFilters(
                            remaining.version(),
                            snapshotSites,
                            List.copyOf(entries),
                            hub -> reportHubLoss(hub, entries),
                            resolved -> {
                                resolutions.putAll(resolved);
                                if (--outstandingCallCount == 0) {
                                    finish();
                                }
                            }));
            if (remaining.kind() == Window.Kind.WARM) {
                splitResolved();
            } else {
                boolean isReferenceSiteConnected = cluster.getConnectedSites().contains(SiteLink.REFERENCE_SITE_ID);
                loop.schedule(isReferenceSiteConnected ? SPLIT_DELAY : SPLIT_DELAY.dividedBy(20), this::splitResolved);
            }
        }

        private Filters findFilters(Fragment fragment) {
            SiteFilterParts parts = SiteFilterParts.splitFilter(fragment.siteFilter());
            return new Filters(
                    parts.listedSites(),
                    Lists.map(parts.filters(), this::getEntry),
                    fragment.dateFilter().isEmpty()
                            ? List.of()
                            : List.of(getEntry(new FragmentFilter(Domain.DATES, fragment.dateFilter()))));
        }

        private FilterCache.Entry getEntry(FragmentFilter filter) {
            return cache.getEntry(filter, snapshotSites, loop.getNanos());
        }

        private List<FilterCache.Entry> getEntries(Attempt attempt) {
            List<FilterCache.Entry> entries = new ArrayList<>();
            for (Filters filters : Objects.requireNonNull(filtersByAttempt.get(attempt))) {
                entries.addAll(filters.sites());
                entries.addAll(filters.dates());
            }
            return entries;
        }

        private void reportHubLoss(String hub, Set<FilterCache.Entry> entries) {
            onHubLost.accept(
                    hub,
                    remaining.attempts().stream()
                            .filter(attempt -> !Collections.disjoint(entries, getEntries(attempt)))
                            .toList());
        }

        private void splitResolved() {
            if (outstandingCallCount > 0) {
                Map<Boolean, List<Attempt>> byResolved = remaining.attempts().stream()
                        .collect(Collectors.partitioningBy(
                                attempt -> resolutions.keySet().containsAll(getEntries(attempt))));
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
                Optional<Failure> failure = getEntries(attempt).stream()
                        .map(entry -> getResolution(entry).selection().failure())
                        .filter(Objects::nonNull)
                        .findFirst();
                if (failure.isEmpty()) {
                    attempt.slices = createSlices(attempt);
                    failure = findRemovedSiteFailure(attempt);
                }
                failure.ifPresentOrElse(cause -> onFailure.accept(attempt, cause), () -> succeeded.add(attempt));
            }
            return succeeded;
        }

        private List<Slice> createSlices(Attempt attempt) {
            List<Slice> slices = new ArrayList<>();
            for (Filters filters : Objects.requireNonNull(filtersByAttempt.get(attempt))) {
                Fragment fragment = attempt.key.compiled().fragments().get(slices.size());
                slices.add(new Slice(
                        fragment.definition(),
                        applyFilters(
                                attempt,
                                snapshotSites.intersect(filters.listedSites()).subtract(attempt.key.excludedSites()),
                                filters.sites()),
                        applyFilters(attempt, fragment.dates(), filters.dates())));
            }
            return slices;
        }

        private Optional<Failure> findRemovedSiteFailure(Attempt attempt) {
            attempt.removedSites = removedSites.isEmpty() ? removedSites : removedSites.intersect(attempt.getSites());
            return attempt.removedSites.isEmpty()
                    ? Optional.empty()
                    : Optional.of(Failure.of(
                            ErrorCode.SNAPSHOT_TOO_OLD,
                            "Snapshot too old: snapshot_version=%d covers site_ids=%s, which have been removed since"
                                    .formatted(
                                            remaining.version(),
                                            attempt.removedSites.stream()
                                                    .boxed()
                                                    .toList())));
        }

        private IntRanges applyFilters(Attempt attempt, IntRanges candidates, List<FilterCache.Entry> entries) {
            IntRanges selected = candidates;
            for (FilterCache.Entry entry : entries) {
                Resolution resolution = getResolution(entry);
                FilterCache.ReferenceState references = resolution.references();
                if (references != null) {
                    attempt.hasReferenceLookup = true;
                    attempt.applyConfirmation(references.confirmation(), references.sentAtNanos());
                }
                selected = selected.intersect(resolution.selection().values());
            }
            return selected;
        }

        private Resolution getResolution(FilterCache.Entry entry) {
            return Objects.requireNonNull(resolutions.get(entry));
        }
    }
}
