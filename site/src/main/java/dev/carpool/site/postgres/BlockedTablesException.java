package dev.carpool.site.postgres;

import java.util.Map;
import java.util.stream.Collectors;

/** The session cannot read some tables before other transactions have ended. */
final class BlockedTablesException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Map<String, TableBlock> blocks;

    /** {@code blocks} has table names as its keys. */
    BlockedTablesException(Map<String, TableBlock> blocks) {
        super(blocks.values().stream().map(TableBlock::reason).sorted().collect(Collectors.joining("; ")));
        this.blocks = blocks;
    }

    Map<String, TableBlock> getBlocks() {
        return blocks;
    }
}
