package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.table.DeletionRebase;
import dev.carpool.coordinator.table.StagedFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A change of views, saved tables or schemas. A transaction applies it to its own copy of them, and again to the latest at
 * commit.
 */
public sealed interface ViewChange {
    /** Bounds the memory of the query log, and the time to load the catalog. */
    int MAX_VIEW_COUNT = 2000;

    int MAX_TABLE_COUNT = 5000;
    int MAX_SCHEMA_COUNT = 2000;
    int MAX_COUNT_PER_ANALYST = 200;
    int MAX_TEMPORARY_COUNT = 100;
    int MAX_SQL_LENGTH = 32_768;

    /** Changes the set, or throws PostgreSQL's error. */
    void applyTo(RelationSet relations);

    /** Returns whether it changes only temporary relations. */
    boolean isTemporary();

    static Stream<ChangeRows> streamRowChanges(List<ViewChange> changes) {
        return changes.stream().flatMap(change -> change instanceof ChangeRows rows ? Stream.of(rows) : Stream.empty());
    }

    static boolean isBuiltInSchema(String name) {
        return name.equals(RelationName.PUBLIC_SCHEMA) || name.startsWith("pg_") || name.equals("information_schema");
    }

    /** CREATE TABLE, or CREATE [OR REPLACE] VIEW. */
    record Create(View view, boolean allowsReplacement) implements ViewChange {
        @Override
        public void applyTo(RelationSet relations) {
            Map<String, View> views = relations.getViews();
            View old = allowsReplacement
                    ? new RelationName(null, view.getLocalName())
                            .findIn(view.schemaName(), views)
                            .orElse(null)
                    : null;
            if (old == null) {
                relations.checkNewName(view.schemaName(), view.getLocalName());
                checkCount(relations);
            } else {
                relations.checkOwner(old);
                checkReplacement(relations.updateTypes(old));
            }
            if (view.sql().length() > MAX_SQL_LENGTH) {
                throw fail(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "the view's query has %d characters; the limit is %d",
                        view.sql().length(),
                        MAX_SQL_LENGTH);
            }
            Set<String> dependentNames =
                    old == null ? Set.of(view.name()) : relations.findDependents(List.of(view.name()));
            view.inputs().forEach((name, input) -> {
                if (input.isView() && dependentNames.contains(name)) {
                    throw fail(ErrorCode.INVALID_RECURSION, "view \"%s\" would depend on itself", view.name());
                }
                if (input.isView() && !input.matches(views.get(name))) {
                    throw fail(
                            ErrorCode.SERIALIZATION_FAILURE,
                            "relation \"%s\" was dropped or renamed concurrently",
                            name);
                }
            });
            views.put(view.name(), old == null ? view : view.asReplacementOf(old));
            if (old != null
                    && !(old.sql().equals(view.sql())
                            && old.inputs().keySet().equals(view.inputs().keySet()))) {
                relations
                        .getRoles()
                        .reissueObjectGrants(dependentNames.stream()
                                .flatMap(name -> Stream.ofNullable(views.get(name)))
                                .map(View::id)
                                .collect(Collectors.toSet()));
            }
        }

        @Override
        public boolean isTemporary() {
            return view.isTemporary();
        }

        private void checkCount(RelationSet relations) {
            List<String> ownerNames = relations.getViews().values().stream()
                    .filter(other -> other.isTable() == view.isTable() && other.isTemporary() == view.isTemporary())
                    .map(View::ownerName)
                    .toList();
            if (!view.isTemporary()) {
                checkOwnerCounts(
                        relations, view.getKindName(), ownerNames, view.isTable() ? MAX_TABLE_COUNT : MAX_VIEW_COUNT);
            } else if (ownerNames.size() >= MAX_TEMPORARY_COUNT) {
                throw fail(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "a session has at most %d temporary %ss",
                        MAX_TEMPORARY_COUNT,
                        view.getKindName());
            }
        }

        private void checkReplacement(View old) {
            if (old.isTable()) {
                throw fail(ErrorCode.WRONG_OBJECT_TYPE, "\"%s\" is not a view", old.getLocalName());
            }
            if (Collections.indexOfSubList(formatColumns(view), formatColumns(old)) != 0
                    || IntStream.range(0, old.columns().size()).anyMatch(index -> changesScale(old, index))) {
                throw fail(
                        ErrorCode.INVALID_TABLE_DEFINITION,
                        "cannot drop, rename or change the type of a column of view \"%s\"; drop the view first",
                        view.name());
            }
        }

        /** A view from before scales were stored has none, and may get any. */
        private boolean changesScale(View old, int columnIndex) {
            SqlType type = old.columns().get(columnIndex).type();
            return type.isExactNumber()
                    && !type.equals(view.columns().get(columnIndex).type());
        }

        private static List<List<String>> formatColumns(View view) {
            return view.columns().stream()
                    .map(column -> List.of(column.name(), column.type().getPostgresName()))
                    .toList();
        }
    }

    /** DISCARD TEMP or ON COMMIT DROP, which drop temporary relations whichever role owns them. */
    record Discard(List<View> views) implements ViewChange {
        @Override
        public void applyTo(RelationSet relations) {
            List<String> names = views.stream()
                    .flatMap(view -> relations.findCurrent(view).stream())
                    .map(View::name)
                    .toList();
            var _ = dropRelations(relations, names, names);
        }

        @Override
        public boolean isTemporary() {
            return true;
        }
    }

    /** DROP VIEW or DROP TABLE. Another transaction may already have dropped a relation if allowsMissing. */
    record Drop(List<View> views, boolean allowsMissing, boolean isCascade) implements ViewChange {
        @Override
        public void applyTo(RelationSet relations) {
            List<View> current = views.stream()
                    .flatMap(view -> allowsMissing
                            ? relations.findCurrent(view).stream()
                            : Stream.of(relations.getCurrent(view)))
                    .toList();
            current.forEach(relations::checkOwner);
            List<String> names = Lists.map(current, View::name);
            if (!dropRelations(relations, names, names).isEmpty() && !isCascade) {
                throw fail(
                        ErrorCode.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop %s %s because other views depend on it; CASCADE drops them too",
                        views.getFirst().getKindName(),
                        String.join(", ", names));
            }
        }

        @Override
        public boolean isTemporary() {
            return views.stream().allMatch(View::isTemporary);
        }
    }

    /** RENAME TO or SET SCHEMA of a table or view. */
    record Rename(View view, String schemaName, String localName) implements ViewChange {
        @Override
        public void applyTo(RelationSet relations) {
            View current = relations.getCurrent(view);
            relations.checkOwner(current);
            if (current.isTemporary() != schemaName.equals(RelationName.TEMPORARY_SCHEMA)) {
                throw fail(ErrorCode.FEATURE_NOT_SUPPORTED, "cannot move objects into or out of temporary schemas");
            }
            relations.checkNewName(schemaName, localName);
            relations.moveRelation(current, schemaName, localName);
            if (!schemaName.equals(current.schemaName())) {
                relations
                        .findSchema(schemaName)
                        .ifPresent(schema -> relations.getRoles().reissueGrantsOfMovedRelation(current.id(), schema));
            }
        }

        @Override
        public boolean isTemporary() {
            return view.isTemporary();
        }
    }

    /** RENAME COLUMN of a table or view. */
    record RenameColumn(View view, String oldName, String newName) implements ViewChange {
        @Override
        public void applyTo(RelationSet relations) {
            View current = relations.getCurrent(view);
            relations.checkOwner(current);
            checkColumn(current, oldName);
            if (current.getColumnNames().contains(newName)) {
                throw fail(
                        ErrorCode.DUPLICATE_COLUMN,
                        "column \"%s\" of relation \"%s\" already exists",
                        newName,
                        current.getLocalName());
            }
            Map<String, String> comments = new TreeMap<>(current.comments());
            Optional.ofNullable(comments.remove(oldName)).ifPresent(comment -> comments.put(newName, comment));
            List<ResultColumn> columns = Lists.map(
                    current.columns(), column -> column.name().equals(oldName) ? column.withName(newName) : column);
            relations
                    .getViews()
                    .put(current.name(), current.withColumns(columns).withComments(comments));
        }

        @Override
        public boolean isTemporary() {
            return view.isTemporary();
        }
    }

    /** COMMENT ON a table, a view or a column. {@code key} is that of {@link View#comments}, and a null text removes the comment. */
    record Comment(View view, String key, @Nullable String text) implements ViewChange {
        @Override
        public void applyTo(RelationSet relations) {
            View current = relations.getCurrent(view);
            relations.checkOwner(current);
            if (!key.equals(View.RELATION_COMMENT_KEY)) {
                checkColumn(current, key);
            }
            Map<String, String> comments = new TreeMap<>(current.comments());
            comments.compute(key, (_, _) -> text);
            checkCommentLength(
                    comments.values().stream().mapToLong(String::length).sum());
            relations.getViews().put(current.name(), current.withComments(comments));
        }

        @Override
        public boolean isTemporary() {
            return view.isTemporary();
        }
    }

    /**
     * The net change of one table's files in a transaction.
     *
     * @param table with the files against which all added keys were checked
     * @param isTruncation whether it removes every file
     * @param stagedFiles those of the transaction's session
     */
    record ChangeRows(
            View table,
            boolean isTruncation,
            Set<TableFile> removedFiles,
            List<TableFile> addedFiles,
            StagedFiles stagedFiles)
            implements ViewChange {
        /** Returns the net change of this one and a later one. */
        public ChangeRows mergeWith(ChangeRows later) {
            if (later.isTruncation) {
                return later;
            }
            Set<TableFile> removed = new HashSet<>(later.removedFiles);
            addedFiles.forEach(removed::remove);
            removed.addAll(removedFiles);
            List<TableFile> checkedFiles = Lists.filter(table.getFiles(), Set.copyOf(later.table.getFiles())::contains);
            return new ChangeRows(
                    table.withTable(table.getTable().withUncommittedFiles(checkedFiles)),
                    isTruncation,
                    removed,
                    later.applyTo(addedFiles),
                    stagedFiles);
        }

        /** Returns the same change of rows on the table's committed files, or nothing if those lack one of its deleted rows. */
        public Optional<ChangeRows> rebaseOnto(List<TableFile> committedFiles) {
            if (new HashSet<>(committedFiles).containsAll(removedFiles)) {
                return Optional.of(this);
            }
            return getRebase()
                    .computeResult(
                            committedFiles,
                            Set.copyOf(table.getFiles()),
                            table.columns().size())
                    .map(result -> new ChangeRows(
                            table, isTruncation, result.replacedFiles(), result.listAddedFiles(), stagedFiles));
        }

        DeletionRebase getRebase() {
            return stagedFiles.getRebase(table.id(), removedFiles, addedFiles);
        }

        @Override
        public void applyTo(RelationSet relations) {
            View current = relations.getCurrent(table);
            SavedTable old = relations.getVisibleRevision(current).getTable();
            List<TableFile> files = rebaseOnto(old.files())
                    .orElseThrow(() -> relations.createConflict(current))
                    .applyTo(old.files());
            checkRowCount(current, TableFile.countRows(files));
            // A query in a snapshot needs the version of the committed rows. In any other, the log would replace these
            // files.
            long version = isTruncation || relations.getRequester().snapshot() == null ? 0 : old.version();
            relations.getViews().put(current.name(), current.withTable(old.withFiles(files, version)));
        }

        @Override
        public boolean isTemporary() {
            return table.isTemporary();
        }

        /** Throws PROGRAM_LIMIT_EXCEEDED unless a table can have this many rows. */
        public static void checkRowCount(View table, long rowCount) {
            if (rowCount > SavedTable.MAX_ROW_COUNT) {
                throw fail(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "table \"%s\" would exceed %d rows",
                        table.getLocalName(),
                        SavedTable.MAX_ROW_COUNT);
            }
        }

        private List<TableFile> applyTo(List<TableFile> files) {
            return Stream.concat(
                            files.stream().filter(file -> !isTruncation && !removedFiles.contains(file)),
                            addedFiles.stream())
                    .toList();
        }
    }

    /**
     * A statement on roles, grants or owners.
     *
     * @param description the statement without any password, for the audit log
     */
    record ChangeAccess(List<AccessChange> steps, String description) implements ViewChange {
        @Override
        public void applyTo(RelationSet relations) {
            steps.forEach(step -> step.applyTo(relations));
        }

        @Override
        public boolean isTemporary() {
            return false;
        }
    }

    /** Sets the role with whose rights the following changes apply. The first ones apply with the user's own. */
    record SetRole(String roleName) implements ViewChange {
        @Override
        public void applyTo(RelationSet relations) {
            relations.getRoles().setRole(roleName);
        }

        @Override
        public boolean isTemporary() {
            return true;
        }
    }

    /** A change of schemas. */
    sealed interface SchemaChange extends ViewChange {
        @Override
        default boolean isTemporary() {
            return false;
        }
    }

    /** CREATE SCHEMA. */
    record CreateSchema(Schema schema, boolean allowsExisting) implements SchemaChange {
        @Override
        public void applyTo(RelationSet relations) {
            if (allowsExisting
                    && (schema.name().equals(RelationName.PUBLIC_SCHEMA)
                            || relations.findSchema(schema.name()).isPresent())) {
                return;
            }
            checkNewSchemaName(relations, schema.name());
            checkOwnerCounts(
                    relations,
                    "schema",
                    relations.getSchemas().values().stream()
                            .map(Schema::ownerName)
                            .toList(),
                    MAX_SCHEMA_COUNT);
            relations.getSchemas().put(schema.name(), schema);
        }
    }

    /** DROP SCHEMA. */
    record DropSchemas(List<String> names, boolean allowsMissing, boolean isCascade) implements SchemaChange {
        @Override
        public void applyTo(RelationSet relations) {
            for (String name : new LinkedHashSet<>(names)) {
                if (!allowsMissing
                        || isBuiltInSchema(name)
                        || relations.findSchema(name).isPresent()) {
                    relations
                            .getRoles()
                            .revokeObjectGrants(
                                    Set.of(relations.getOwnedSchema(name).id()));
                    relations.getSchemas().remove(name);
                    if (!dropRelations(relations, findMemberNames(relations, name), List.of())
                                    .isEmpty()
                            && !isCascade) {
                        throw fail(
                                ErrorCode.DEPENDENT_OBJECTS_STILL_EXIST,
                                "cannot drop schema %s because other objects depend on it; CASCADE drops them too",
                                name);
                    }
                }
            }
        }
    }

    /** ALTER SCHEMA RENAME TO. */
    record RenameSchema(String oldName, String newName) implements SchemaChange {
        @Override
        public void applyTo(RelationSet relations) {
            Schema old = relations.getOwnedSchema(oldName);
            checkNewSchemaName(relations, newName);
            relations.getSchemas().put(newName, new Schema(old.id(), newName, old.ownerName(), old.comment()));
            for (String name : findMemberNames(relations, oldName)) {
                View view = Objects.requireNonNull(relations.getViews().get(name));
                relations.checkNewName(newName, view.getLocalName());
                relations.moveRelation(view, newName, view.getLocalName());
            }
            relations.getSchemas().remove(oldName);
        }
    }

    /** COMMENT ON SCHEMA. */
    record CommentSchema(String name, @Nullable String text) implements SchemaChange {
        @Override
        public void applyTo(RelationSet relations) {
            Schema old = relations.getOwnedSchema(name);
            checkCommentLength(text == null ? 0 : text.length());
            relations.getSchemas().put(name, new Schema(old.id(), name, old.ownerName(), text));
        }
    }

    /** Drops relations and the views that read them. Returns the dropped ones that are not in namedNames. */
    private static Set<String> dropRelations(RelationSet relations, List<String> names, List<String> namedNames) {
        Set<String> droppedNames = relations.findDependents(names);
        relations
                .getRoles()
                .revokeObjectGrants(droppedNames.stream()
                        .flatMap(name -> Stream.ofNullable(relations.getViews().get(name)))
                        .map(View::id)
                        .collect(Collectors.toSet()));
        droppedNames.forEach(relations.getViews()::remove);
        namedNames.forEach(droppedNames::remove);
        relations.getDependentNamesByChange().getLast().addAll(droppedNames);
        return droppedNames;
    }

    private static List<String> findMemberNames(RelationSet relations, String schemaName) {
        return relations.getViews().values().stream()
                .filter(view -> view.schemaName().equals(schemaName))
                .map(View::name)
                .toList();
    }

    private static void checkNewSchemaName(RelationSet relations, String name) {
        if (name.startsWith("pg_") || name.equals("carpool")) {
            throw fail(ErrorCode.RESERVED_NAME, "unacceptable schema name \"%s\"", name);
        }
        if (isBuiltInSchema(name) || relations.findSchema(name).isPresent()) {
            throw fail(ErrorCode.DUPLICATE_SCHEMA, "schema \"%s\" already exists", name);
        }
    }

    /** {@code ownerNames} has one element for each existing object of the kind. */
    private static void checkOwnerCounts(
            RelationSet relations, String kindName, List<String> ownerNames, int maxCount) {
        if (ownerNames.size() >= maxCount
                || (!relations.getRights().isOperator()
                        && Collections.frequency(ownerNames, relations.getCreatorName()) >= MAX_COUNT_PER_ANALYST)) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "a cluster holds at most %d %ss, and an analyst owns at most %d",
                    maxCount,
                    kindName,
                    MAX_COUNT_PER_ANALYST);
        }
    }

    private static void checkColumn(View view, String name) {
        if (!view.getColumnNames().contains(name)) {
            throw fail(
                    ErrorCode.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist",
                    name,
                    view.getLocalName());
        }
    }

    private static void checkCommentLength(long length) {
        if (length > MAX_SQL_LENGTH) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "the comments of one object would have %d characters; the limit is %d",
                    length,
                    MAX_SQL_LENGTH);
        }
    }
}
