package dev.carpool.site.postgres;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** The value of {@code pg_current_snapshot()}: which transactions PostgreSQL shows. */
record TransactionSnapshot(long xmin, long xmax, Set<Long> runningXids) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static TransactionSnapshot parse(String text) {
        List<Long> xids =
                Pattern.compile("[:,]").splitAsStream(text).map(Long::valueOf).toList();
        return new TransactionSnapshot(xids.get(0), xids.get(1), Set.copyOf(xids.subList(2, xids.size())));
    }

    static TransactionSnapshot read(Connection connection) throws SQLException {
        return Database.query(connection, "SELECT pg_current_snapshot()::text", row -> parse(row.getString(1)))
                .getFirst();
    }

    /** Returns whether a committed transaction is visible. */
    boolean isVisible(int xid) {
        long fullXid = getFullXid(xid);
        return fullXid < xmax && !runningXids.contains(fullXid);
    }

    /** Returns the 64-bit id of a recent transaction, of which the stream has only the low 32 bits. */
    long getFullXid(int xid) {
        return xmax + (xid - (int) xmax);
    }

    /** Returns whether the 32-bit id {@code xid} lies from {@code firstXid} to this snapshot's last id. */
    boolean isAtOrAfter(long xid, long firstXid) {
        return Integer.compareUnsigned((int) (xid - firstXid), Math.max(0, (int) (xmax - firstXid))) < 0;
    }

    /** Returns whether every transaction that has ended in {@code other} has ended in this snapshot. */
    boolean includes(TransactionSnapshot other) {
        return LongStream.concat(runningXids.stream().mapToLong(Long::longValue), LongStream.range(xmax, other.xmax))
                .noneMatch(xid -> other.isVisible((int) xid));
    }
}
