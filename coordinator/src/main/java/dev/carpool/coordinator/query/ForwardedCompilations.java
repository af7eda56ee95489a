package dev.carpool.coordinator.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.coordinator.log.Attachment;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.query.QueryContext;
import dev.carpool.protocol.DefinitionJson;
import dev.carpool.sql.SqlCompiler.Compilation;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The compilations under one catalog that followers have attached to their submissions. Decoding one costs the leader a fraction
 * of compiling its text again. It is thread-safe.
 */
final class ForwardedCompilations {
    private static final Logger LOG = LoggerFactory.getLogger(ForwardedCompilations.class);
    private static final Duration EXPIRY = Duration.ofSeconds(10);
    private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 64;
    private static final int MAX_ATTACHMENT_BYTES = 64 << 10;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final CatalogSnapshot.Id catalogId;

    /** Keys of different users can be equal, so only the inputs in a message decide whether it applies. */
    private final Cache<String, byte[]> messagesByIdempotencyKey = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(EXPIRY)
            .maximumWeight(MAX_TOTAL_BYTES)
            .weigher((String key, byte[] bytes) -> ENTRY_OVERHEAD_BYTES + key.length() + bytes.length)
            .build();

    /** All inputs of the compiler, and its output. */
    record Message(CatalogSnapshot.Id catalogId, String sql, QueryContext context, Compilation compilation) {}

    ForwardedCompilations(CatalogSnapshot catalog) {
        catalogId = catalog.computeId();
    }

    /** Returns nothing for a compilation that is too large, or nested too deeply for CBOR. */
    Optional<Attachment> createAttachment(Submission submission, Compilation compilation) {
        if (submission.getLength() + compilation.query().residualSql().length() > MAX_ATTACHMENT_BYTES) {
            return Optional.empty();
        }
        try {
            return Optional.of(DefinitionJson.MAPPER.writeValueAsBytes(
                            new Message(catalogId, submission.sql(), submission.context(), compilation)))
                    .filter(bytes -> bytes.length <= MAX_ATTACHMENT_BYTES)
                    .map(bytes -> new Attachment(submission.idempotencyKey(), bytes));
        } catch (IOException e) {
            LOG.debug("Cannot encode a compilation", e);
            return Optional.empty();
        }
    }

    void addAttachment(Attachment attachment) {
        messagesByIdempotencyKey.put(attachment.key(), attachment.bytes());
    }

    void removeAttachment(Submission submission) {
        messagesByIdempotencyKey.invalidate(submission.idempotencyKey());
    }

    /** Returns nothing if the follower had another catalog, or the log has changed the submission's saved tables. */
    Optional<Compilation> findCompilation(Submission submission) {
        byte[] bytes = messagesByIdempotencyKey.getIfPresent(submission.idempotencyKey());
        if (bytes == null) {
            return Optional.empty();
        }
        try {
            return Optional.of(DefinitionJson.MAPPER.readValue(bytes, Message.class))
                    .filter(message -> message.catalogId().equals(catalogId)
                            && message.sql().equals(submission.sql())
                            && message.context().equals(submission.context()))
                    .map(Message::compilation);
        } catch (IOException e) {
            LOG.debug("Cannot decode a compilation", e);
            return Optional.empty();
        }
    }
}
