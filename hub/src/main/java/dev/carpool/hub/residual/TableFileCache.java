package dev.carpool.hub.residual;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.ReadTableFile;
import dev.carpool.storage.TableScans;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.RpcConnection;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The columns of saved tables that residuals read. It fetches them over the connections that the coordinators have opened. */
public final class TableFileCache implements TableScans.FileReader, ConnectionListener {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final LiveTopology topology;
    private final Map<String, RpcConnection> connectionsByName = new ConcurrentHashMap<>();
    private final Cache<Key, byte[]> chunks;
    private volatile String lastSourceName = "";

    private record Key(UUID fileId, int columnIndex) {}

    public TableFileCache(LiveTopology topology, MemoryPool memory) {
        this.topology = topology;
        chunks = memory.createCache(
                1,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(2)).executor(Runnable::run),
                (_, chunk) -> ENTRY_OVERHEAD_BYTES + chunk.length);
    }

    @Override
    public void onConnected(RpcConnection connection) {
        // A new coordinator can connect before this hub's topology lists it.
        connectionsByName.put(connection.getPeerName(), connection);
    }

    @Override
    public void onDisconnected(RpcConnection connection) {
        connectionsByName.remove(connection.getPeerName(), connection);
    }

    @Override
    public List<byte[]> readChunks(UUID fileId, List<Integer> columnIndexes) {
        List<Key> keys = Lists.map(columnIndexes, index -> new Key(fileId, index));
        Map<Key, byte[]> found = chunks.getAll(keys, missing -> fetchChunks(fileId, List.copyOf(missing)));
        return Lists.map(keys, key -> Objects.requireNonNull(found.get(key)));
    }

    private Map<Key, byte[]> fetchChunks(UUID fileId, List<Key> keys) {
        String firstName = lastSourceName;
        List<String> names = topology.get().coordinators().stream()
                .map(NodeAddress::name)
                .sorted(Comparator.comparing(name -> !name.equals(firstName)))
                .toList();
        ReadTableFile.Result result =
                new ReadTableFile(fileId, Lists.map(keys, Key::columnIndex)).readFromAny(names, this::sendRequest);
        lastSourceName = result.coordinatorName();
        Metrics.counter("carpool.hub.table_file.bytes").increment((double) ChunkCodec.getByteCount(result.chunks()));
        return IntStream.range(0, keys.size()).boxed().collect(Collectors.toMap(keys::get, result.chunks()::get));
    }

    private CompletableFuture<ReadTableFile.Reply> sendRequest(String name, ReadTableFile request, Duration timeout) {
        RpcConnection connection = connectionsByName.get(name);
        return connection == null
                ? CompletableFuture.failedFuture(
                        new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Not connected: name=" + name))
                : connection.call(ReadTableFile.METHOD, request, timeout);
    }
}
