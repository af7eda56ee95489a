package dev.carpool.cli;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints aligned columns. A column widens when later rows need it, so a large result can be printed page by page. */
final class TextTable {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private final PrintWriter output;
    private final List<Column> columns;
    private final int[] widths;
    private boolean hasPrintedHeader;

    record Column(String title, boolean isRightAligned) {}

    TextTable(PrintWriter output, List<Column> columns) {
        this.output = output;
        this.columns = columns;
        widths = new int[columns.size()];
    }

    /** Keeps a value from moving the cursor or sending commands to the terminal. */
    static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll(match -> switch (match.group()
                .charAt(0)) {
            case '\n' -> "\\\\n";
            case '\t' -> "\\\\t";
            default -> "\\\\x%02X".formatted((int) match.group().charAt(0));
        });
    }

    void printRows(List<List<String>> rows) {
        List<String> titles = measureCells(columns.stream().map(Column::title).toList());
        List<List<String>> escapedRows = rows.stream().map(this::measureCells).toList();
        if (!hasPrintedHeader) {
            hasPrintedHeader = true;
            printLine(titles);
            printLine(Arrays.stream(widths).mapToObj("-"::repeat).toList());
        }
        escapedRows.forEach(this::printLine);
    }

    /** Returns the escaped cells, and widens the columns to fit them. */
    private List<String> measureCells(List<String> row) {
        List<String> cells =
                row.stream().map(TextTable::escapeControlCharacters).toList();
        Arrays.setAll(widths, index -> Math.max(widths[index], cells.get(index).length()));
        return cells;
    }

    private void printLine(List<String> cells) {
        output.println(IntStream.range(0, cells.size())
                .mapToObj(index -> {
                    String padding = " ".repeat(widths[index] - cells.get(index).length());
                    return columns.get(index).isRightAligned()
                            ? padding + cells.get(index)
                            : cells.get(index) + padding;
                })
                .collect(Collectors.joining("  "))
                .stripTrailing());
    }
}
