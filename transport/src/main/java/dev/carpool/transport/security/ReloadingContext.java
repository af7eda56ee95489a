package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.config.TlsFiles;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS context of a node's current files, so that a new certificate or authority applies to the next connection
 * without a restart. While the files are incomplete or do not match, as in the middle of a copy, the last context stays.
 */
final class ReloadingContext implements Supplier<SslContext> {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingContext.class);

    private final TlsFiles files;
    private final Supplier<SslContext> loader;
    private List<Long> loadedStamp;
    private SslContext context;

    ReloadingContext(TlsFiles files, Supplier<SslContext> loader) {
        this.files = files;
        this.loader = loader;
        loadedStamp = readStamp(files);
        context = loader.get();
    }

    @Override
    public synchronized SslContext get() {
        List<Long> stamp = readStamp(files);
        if (!stamp.equals(loadedStamp)) {
            loadedStamp = stamp;
            try {
                context = loader.get();
            } catch (CarpoolException e) {
                LOG.warn("Keeping the previous TLS files: {}", e.getMessage());
            }
        }
        return context;
    }

    private static List<Long> readStamp(TlsFiles files) {
        return Stream.of(files.caFile(), files.certificateFile(), files.keyFile())
                .map(Path::toFile)
                .flatMap(file -> Stream.of(file.lastModified(), file.length()))
                .toList();
    }
}
