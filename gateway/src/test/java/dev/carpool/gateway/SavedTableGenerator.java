package dev.carpool.gateway;

import static dev.carpool.gateway.SavedTableStatement.copyRows;
import static dev.carpool.gateway.SavedTableStatement.createTable;
import static dev.carpool.gateway.SavedTableStatement.dropTable;
import static dev.carpool.gateway.SavedTableStatement.insertRow;
import static dev.carpool.gateway.SavedTableStatement.renameTable;
import static dev.carpool.gateway.SavedTableStatement.selectRows;
import static dev.carpool.gateway.SavedTableStatement.setGrant;
import static dev.carpool.gateway.SavedTableStatement.truncateTable;

import dev.carpool.gateway.SavedTableState.Row;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates random statements on few names and keys, so that transactions conflict often. */
final class SavedTableGenerator {
    static final String GRANTEE_NAME = "bob";

    private static final List<String> NAMES = List.of("a", "b", "c", "d");
    private static final int KEY_COUNT = 12;

    private final Random random;

    /** The last row tag or table id. */
    private int lastNumber;

    SavedTableGenerator(Random random) {
        this.random = random;
    }

    List<SavedTableStatement> generateInitialTables() {
        return NAMES.stream()
                .skip(1)
                .flatMap(name -> Stream.of(
                        createTable(name, ++lastNumber),
                        insertRow(name, generateRow()),
                        setGrant(name, GRANTEE_NAME, true)))
                .toList();
    }

    SavedTableStatement generateQuery(SavedTableState state) {
        return random.nextInt(6) == 0
                ? SavedTableStatement.selectSiteTable()
                : selectRows(Stream.of(chooseName(state, true), chooseName(state, true))
                        .distinct()
                        .toList());
    }

    /** Returns one change, or the statements of a move of rows or of a swap. Most of them are valid in {@code state}. */
    List<SavedTableStatement> generateChanges(SavedTableState state) {
        String name = chooseName(state, true);
        String otherName = chooseName(state, true);
        String freeName = chooseName(state, false);
        if (state.tablesById().size() < 2) {
            return List.of(createTable(freeName, ++lastNumber), insertRow(freeName, generateRow()));
        }
        return switch (random.nextInt(20)) {
            case 0, 1, 2 -> List.of(SavedTableStatement.deleteRows(name, random.nextBoolean() ? name : otherName));
            case 3 -> List.of(copyRows(name, otherName, random.nextInt(KEY_COUNT), ++lastNumber));
            case 4 -> List.of(copyRows(name, otherName, 0, ++lastNumber), truncateTable(name));
            case 5 -> List.of(truncateTable(name), insertRow(name, generateRow()));
            case 6 -> List.of(renameTable(name, freeName));
            case 7 -> List.of(renameTable(name, freeName), SavedTableStatement.deleteRows(freeName, freeName));
            case 8 ->
                List.of(renameTable(name, freeName), renameTable(otherName, name), renameTable(freeName, otherName));
            case 9, 10 ->
                List.of(
                        createTable(freeName, ++lastNumber),
                        copyRows(name, freeName, 0, ++lastNumber),
                        dropTable(name),
                        renameTable(freeName, name));
            case 11 -> List.of(random.nextBoolean() ? dropTable(name) : createTable(freeName, ++lastNumber));
            case 12, 13 -> List.of(setGrant(name, GRANTEE_NAME, random.nextInt(3) != 0));
            default -> List.of(insertRow(name, generateRow()));
        };
    }

    /** Returns a name that is usually taken in {@code state} if prefersTaken, and otherwise usually free. */
    String chooseName(SavedTableState state, boolean prefersTaken) {
        List<String> preferredNames = NAMES.stream()
                .filter(name -> state.findTable(name).isPresent() == prefersTaken)
                .toList();
        List<String> names = preferredNames.isEmpty() || random.nextInt(25) == 0 ? NAMES : preferredNames;
        return names.get(random.nextInt(names.size()));
    }

    private Row generateRow() {
        return new Row(random.nextInt(KEY_COUNT), ++lastNumber);
    }
}
