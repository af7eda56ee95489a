package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.IntRanges;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The newest topology that a node has received. It decides only whom the node dials and accepts, so an outdated one
 * costs time and never exactness.
 */
public final class LiveTopology {
    private static final Logger LOG = LoggerFactory.getLogger(LiveTopology.class);

    private final NodeStateFile<Content> file;
    private final Topology configured;
    private final List<Consumer<Topology>> listeners = new ArrayList<>();
    /** By name, the hubs as the cluster first described them under this configuration. */
    private final Map<String, NodeAddress> firstHubs = new ConcurrentHashMap<>();

    private volatile Versioned current;
    private volatile long appliedVersion;
    private volatile Map<Integer, LinkLimit> linkLimits = Map.of();
    private volatile boolean isStored = true;

    /**
     * A topology and the {@link Membership#version} that it belongs to; 0 for a configured one. A lost or restored query log
     * also needs that membership's joining sites, which the files of earlier releases lack.
     */
    @JsonIgnoreProperties("removed_sites")
    public record Versioned(long version, Topology topology, IntRanges joiningSites) {
        public Versioned {
            joiningSites = Objects.requireNonNullElse(joiningSites, IntRanges.EMPTY);
        }

        public Versioned(long version, Topology topology) {
            this(version, topology, IntRanges.EMPTY);
        }

        /** Returns whether this is newer than a stored topology, or has the joining sites that an earlier release omitted. */
        public boolean supersedes(long storedVersion, IntRanges storedJoiningSites) {
            return version > storedVersion
                    || (version == storedVersion && storedJoiningSites.isEmpty() && !joiningSites.isEmpty());
        }
    }

    record Content(
            Topology configured,
            Versioned received,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, NodeAddress> firstHubs) {}

    public LiveTopology(NodeConfig config) {
        file = new NodeStateFile<>(config, "topology", Content.class);
        configured = config.topology();
        current = file.readIfIntact().map(this::mergeSaved).orElseGet(() -> new Versioned(0, config.topology()));
        appliedVersion = current.version();
        subscribe(topology -> linkLimits = topology.sites().stream()
                .collect(Collectors.toUnmodifiableMap(SiteLink::siteId, SiteLink::limit, (first, _) -> first)));
    }

    public Topology get() {
        return current.topology();
    }

    public Versioned getVersioned() {
        return current;
    }

    /** Returns the version of the newest topology that every listener has handled. */
    public long getAppliedVersion() {
        return appliedVersion;
    }

    /**
     * Returns the address at which to dial a hub. That of the configuration comes first, since it may be a proxy's or a
     * gateway's, unless the cluster has since given the name to a hub at another address.
     */
    public NodeAddress getDialedAddress(NodeAddress hub) {
        NodeAddress first = firstHubs.getOrDefault(hub.name(), hub);
        boolean hasMoved = !first.host().equals(hub.host()) || first.rpcPort() != hub.rpcPort();
        return configured.hubs().stream()
                .filter(candidate -> !hasMoved && candidate.name().equals(hub.name()))
                .findFirst()
                .orElse(hub);
    }

    /** Returns the present limit of a site's link; infinity if it has none. */
    public double getLinkLimitMbit(int siteId) {
        return linkLimits.getOrDefault(siteId, LinkLimit.NONE).getMbit(Instant.now());
    }

    public boolean isHub(String name) {
        return get().hubs().stream().anyMatch(hub -> hub.name().equals(name));
    }

    public boolean isCoordinator(String name) {
        return get().coordinators().stream().anyMatch(node -> node.name().equals(name));
    }

    /** Returns whether a certificate is older than the one with which its node was added. */
    public boolean isRevoked(String name, X509Certificate certificate) {
        Long minNotBefore = get().minNotBeforeByName().get(name);
        return minNotBefore != null && certificate.getNotBefore().toInstant().getEpochSecond() < minNotBefore;
    }

    /** Calls the listener now and after each change, one call at a time. It must not block. */
    public synchronized void subscribe(Consumer<Topology> listener) {
        listeners.add(listener);
        listener.accept(get());
    }

    /** Switches to a topology if it is newer than the current one. */
    public synchronized void update(Versioned received) {
        if (!received.supersedes(current.version(), current.joiningSites())) {
            return;
        }
        boolean hasChanged = !received.topology().equals(get());
        received.topology().hubs().stream()
                .filter(hub -> getAdditionTime(received.topology(), hub) <= getAdditionTime(configured, hub))
                .forEach(hub -> firstHubs.putIfAbsent(hub.name(), hub));
        // A configured hub that the cluster lacks, or whose name it has added again since, has been removed.
        configured.hubs().forEach(hub -> firstHubs.putIfAbsent(hub.name(), hub));
        current = received;
        if (hasChanged) {
            LOG.info("The topology has changed: membership_version={}", received.version());
            listeners.forEach(listener -> listener.accept(received.topology()));
        }
        appliedVersion = received.version();
        writeFile(Level.WARN);
    }

    /** Repeats a write of the current topology that has failed. */
    public void retryWrite() {
        if (!isStored) {
            writeFile(Level.DEBUG);
        }
    }

    /** Returns 0 for a hub that the cluster has had from its start. */
    private static long getAdditionTime(Topology topology, NodeAddress hub) {
        return topology.minNotBeforeByName().getOrDefault(hub.name(), 0L);
    }

    private synchronized void writeFile(Level failureLevel) {
        try {
            file.write(new Content(configured, current, firstHubs));
            isStored = true;
        } catch (IOException e) {
            isStored = false;
            LOG.atLevel(failureLevel)
                    .log("Cannot write {}, so a restart begins with an older topology: {}", file, e.toString());
        }
    }

    private Versioned mergeSaved(Content content) {
        Versioned received = content.received();
        if (content.firstHubs().isEmpty()) {
            // An earlier release stored no first addresses, and wrote no times of addition into a site's node.json.
            received.topology().hubs().stream()
                    .filter(hub -> getAdditionTime(configured, hub) == 0
                            && Topology.getNames(configured.hubs()).contains(hub.name()))
                    .forEach(hub -> firstHubs.put(hub.name(), hub));
        }
        if (content.configured().equals(configured)) {
            firstHubs.putAll(content.firstHubs());
            return received;
        }
        // A replaced node.json may be older or newer than the file, so the nodes of both are accepted. The lower
        // version makes the cluster send its topology again.
        return new Versioned(received.version() - 1, configured.union(received.topology()), received.joiningSites());
    }
}
