package dev.carpool.bench.workload;

import dev.carpool.bench.Resources;
import dev.carpool.bench.data.BodegaSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The panels of a dashboard page, and its relative frequency.
 *
 * @param isForOneStore whether its viewer is a store manager, whose store filter is fixed
 */
record PageTemplate(boolean isForOneStore, double weight, List<Panel> panels) {
    private static final Pattern PAGE =
            Pattern.compile("-- page: \\w+, (chain|store), ([\\d.]+)\n((?:-- panels: .*\n)+)");
    private static final Pattern PANEL = Pattern.compile("-- panel: (\\w+), ([\\w-]+), ([\\w-]+)\n([^;]+);");
    private static final Pattern WORD = Pattern.compile("\\w+");

    /** A fixed template, and the kind under which its waits are reported. */
    record Panel(QueryTemplate template, String kind) {}

    /** Reads the grocery chain's pages. */
    static List<PageTemplate> readAll(QueryTemplate.Group group) {
        String directory = "/" + BodegaSchema.NAME + "/templates/";
        Map<String, Field> fields = group.readFields(BodegaSchema.NAME);
        String text = group.getMembers()
                .map(member -> Resources.readText(directory + member + "-pages.sql"))
                .collect(Collectors.joining());
        Map<String, Panel> panels = PANEL.matcher(text)
                .results()
                .map(match -> new Panel(
                        new QueryTemplate(match.group(1), match.group(2), 1, "", match.group(4), fields),
                        match.group(3)))
                .collect(Collectors.toMap(panel -> panel.template().name, panel -> panel));
        return PAGE.matcher(text)
                .results()
                .map(match -> new PageTemplate(
                        match.group(1).equals("store"),
                        Double.parseDouble(match.group(2)),
                        WORD.matcher(match.group(3).replace("-- panels:", ""))
                                .results()
                                .map(word -> Objects.requireNonNull(panels.get(word.group()), word.group()))
                                .toList()))
                .toList();
    }
}
