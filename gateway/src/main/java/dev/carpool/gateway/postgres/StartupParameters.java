package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The contents of a StartupMessage.
 *
 * @param settings by lower-case name, including those of the {@code options} parameter
 * @param extensions the names of the requested protocol extensions, none of which is supported
 */
record StartupParameters(String userName, Map<String, String> settings, List<String> extensions) {
    private static final Pattern OPTION =
            Pattern.compile("\\G\\s*+(?:-c\\s*+|--)([^=\\s]++)=((?:[^\\s\\\\]++|\\\\.)*+)\\s*+");

    static StartupParameters parse(FrontendMessage message) {
        Map<String, String> settings = new HashMap<>();
        List<String> extensions = new ArrayList<>();
        String userName = "";
        for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
            String value = message.readString();
            if (name.equals("user")) {
                userName = value;
            } else if (name.equals("options")) {
                parseOptions(value.strip(), settings);
            } else if (name.startsWith("_pq_.")) {
                extensions.add(name);
            } else if (!name.equals("database")) {
                settings.put(name.toLowerCase(Locale.ROOT), value);
            }
        }
        if (userName.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION, "the startup message has no user name");
        }
        return new StartupParameters(userName, settings, extensions);
    }

    private static void parseOptions(String options, Map<String, String> settings) {
        Matcher matcher = OPTION.matcher(options);
        int end = 0;
        for (; matcher.find(); end = matcher.end()) {
            settings.putIfAbsent(
                    matcher.group(1).toLowerCase(Locale.ROOT).replace('-', '_'),
                    matcher.group(2).replaceAll("\\\\(.)", "$1"));
        }
        if (end < options.length()) {
            throw new CarpoolException(
                    ErrorCode.SYNTAX_ERROR,
                    "invalid options \"%s\"; expected -c name=value".formatted(options.substring(end)));
        }
    }
}
