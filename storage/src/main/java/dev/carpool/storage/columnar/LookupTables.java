package dev.carpool.storage.columnar;

/** The tables that expressions look up, at one snapshot. */
public interface LookupTables {
    /** Returns a relation, valid after FROM and before an alias, with the table's columns. */
    String getRelationSql(String table);

    /** Returns the last version, at most this snapshot's, that changed the column or the table's set of keys. */
    long getLastChangeVersion(String table, String column);

    /** Returns whether the snapshot has a column. That of a site has only the columns which its request looks up. */
    default boolean hasColumn(String table, String column) {
        return true;
    }

    /** Returns the incarnation of the site that wrote the tables. Versions of different incarnations are unrelated. */
    default long getIncarnation() {
        return 0;
    }
}
