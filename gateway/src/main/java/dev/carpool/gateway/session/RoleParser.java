package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.coordinator.access.LdapConnection;
import dev.carpool.coordinator.roles.RoleChange;
import dev.carpool.coordinator.roles.RoleOption;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.syntax.Token;
import dev.carpool.transport.security.ScramVerifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses CREATE, ALTER and DROP of a ROLE, a USER or a GROUP. */
final class RoleParser {
    /** A sign-in over HTTP computes this many hashes. */
    private static final int MAX_SCRAM_ITERATIONS = 100_000;

    private static final int MAX_PASSWORD_LENGTH = 1024;
    private static final Pattern VERIFIER = Pattern.compile(
            "SCRAM-SHA-256\\$([1-9]\\d{0,5}):(?:[A-Za-z0-9+/]{4})+(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?\\$[A-Za-z0-9+/]{43}=:[A-Za-z0-9+/]{43}=");
    private static final Set<String> UNSUPPORTED_ATTRIBUTES =
            Set.of("superuser", "createdb", "createrole", "replication", "bypassrls");

    private final StatementCursor cursor;
    private final RoleNames roleNames;
    private final Set<String> optionNames = new HashSet<>();

    RoleParser(StatementCursor cursor, RoleNames roleNames) {
        this.cursor = cursor;
        this.roleNames = roleNames;
    }

    /** Returns the command tag. */
    String parseAfter(Token first, Consumer<RoleChange> changes) {
        Token kind = cursor.next();
        if (kind.is("user") && cursor.accept("mapping", "for")) {
            throw unsupported("USER MAPPING");
        }
        if (first.is("drop")) {
            boolean allowsMissing = cursor.accept("if", "exists");
            changes.accept(new RoleChange.Drop(
                    cursor.parseList(() -> readPlainName(ErrorCode.INVALID_PARAMETER_VALUE)), allowsMissing));
        } else if (first.is("create")) {
            parseCreate(kind.is("user"), changes);
        } else {
            parseAlter(changes);
        }
        return first.text().toUpperCase(Locale.ROOT) + " ROLE";
    }

    private String readPlainName(ErrorCode code) {
        if (cursor.peek().isAnyOf("current_user", "current_role", "session_user", "public")) {
            throw fail(
                    code,
                    "%s cannot be used as a role name here",
                    cursor.peek().text().toUpperCase(Locale.ROOT));
        }
        return roleNames.readName();
    }

    private void parseCreate(boolean isUser, Consumer<RoleChange> changes) {
        String name = readPlainName(ErrorCode.RESERVED_NAME);
        List<RoleOption> options = new ArrayList<>(List.of(new RoleOption.Login(isUser)));
        List<RoleChange> memberships = new ArrayList<>();
        for (cursor.accept("with"); !cursor.isAtEnd(); ) {
            if (cursor.accept("in", "role") || cursor.accept("in", "group")) {
                checkFirstUse("in role");
                memberships.add(new RoleChange.Membership(true, roleNames.readNames(), List.of(name), false));
            } else if (cursor.peek().isAnyOf("role", "user", "admin")) {
                boolean isAdmin = cursor.next().is("admin");
                checkFirstUse(isAdmin ? "admin" : "role");
                memberships.add(new RoleChange.Membership(true, List.of(name), roleNames.readNames(), isAdmin));
            } else {
                parseOption().ifPresent(options::add);
            }
        }
        changes.accept(new RoleChange.Create(name, options));
        memberships.forEach(changes);
    }

    private void parseAlter(Consumer<RoleChange> changes) {
        if (cursor.peek().is("all") || cursor.peek(1).isAnyOf("rename", "in")) {
            throw unsupported("ALTER ROLE with ALL, RENAME or IN DATABASE");
        }
        String name = roleNames.readName();
        if (cursor.peek().isAnyOf("add", "drop")) {
            boolean isAddition = cursor.next().is("add");
            cursor.expect("user");
            changes.accept(new RoleChange.Membership(isAddition, List.of(name), roleNames.readNames(), false));
            return;
        }
        List<RoleOption> options = new ArrayList<>();
        if (cursor.peek().isAnyOf("set", "reset")) {
            options.add(parseDefault());
        }
        for (cursor.accept("with"); !cursor.isAtEnd(); ) {
            parseOption().ifPresent(options::add);
        }
        changes.accept(new RoleChange.Alter(name, options));
    }

    private RoleOption parseDefault() {
        SessionStatement statement = StatementParser.parseAll(
                        cursor.readQueryFrom(cursor.next()).sql())
                .getFirst();
        if (statement instanceof SessionStatement.ResetAll) {
            return new RoleOption.Default(null, null);
        }
        if (!(statement instanceof SessionStatement.Assign assign)
                || assign.isLocal()
                || assign.values().size() != 1) {
            throw fail(ErrorCode.SYNTAX_ERROR, "ALTER ROLE sets or resets one parameter");
        }
        Map.Entry<String, Optional<String>> setting =
                assign.values().entrySet().iterator().next();
        setting.getValue().ifPresent(value -> Session.checkChangedSettings(Map.of(setting.getKey(), value), Map.of()));
        return new RoleOption.Default(setting.getKey(), setting.getValue().orElse(null));
    }

    /** Returns nothing for an attribute that every role has. */
    private Optional<RoleOption> parseOption() {
        cursor.accept("encrypted");
        String word = cursor.peek().type() == Token.Type.WORD ? cursor.peek().text() : "";
        String name = word.replaceFirst("^no", "");
        if (!word.matches("(no)?(login|inherit)|password|sites|ldap|connection|valid")
                && !UNSUPPORTED_ATTRIBUTES.contains(name)) {
            throw cursor.createSyntaxError();
        }
        cursor.next();
        checkFirstUse(name);
        return Optional.ofNullable(
                switch (name) {
                    case "login" -> new RoleOption.Login(word.equals(name));
                    case "inherit" -> new RoleOption.Inherit(word.equals(name));
                    case "password" ->
                        readNullableString()
                                .filter(text -> !text.isEmpty())
                                .map(RoleParser::parsePassword)
                                .orElse(RoleOption.Password.ofVerifier(null));
                    case "sites" ->
                        new RoleOption.Sites(
                                cursor.accept("all")
                                        ? null
                                        : IntRanges.from(cursor.parseParenthesizedList(this::readSiteId).stream()
                                                .mapToInt(Integer::intValue)));
                    case "ldap" -> {
                        cursor.expect("group");
                        yield new RoleOption.LdapGroup(readNullableString()
                                .map(LdapConnection::normalizeName)
                                .orElse(null));
                    }
                    default -> {
                        boolean isDefault = !word.equals(name)
                                || (name.equals("connection")
                                        && cursor.accept("limit", "-")
                                        && cursor.readToken().text().equals("1"))
                                || (name.equals("valid")
                                        && cursor.accept("until")
                                        && cursor.readToken().text().equals("infinity"));
                        if (!isDefault) {
                            throw unsupported("the role attribute " + name.toUpperCase(Locale.ROOT));
                        }
                        yield null;
                    }
                });
    }

    private int readSiteId() {
        if (cursor.peek().type() != Token.Type.NUMBER) {
            throw cursor.createSyntaxError();
        }
        String text = cursor.next().text();
        if (!text.matches("[1-9]\\d{0,8}")) {
            throw fail(ErrorCode.INVALID_PARAMETER_VALUE, "%s is not the id of a site with site tables", text);
        }
        return Integer.parseInt(text);
    }

    private Optional<String> readNullableString() {
        if (cursor.accept("null")) {
            return Optional.empty();
        }
        if (cursor.peek().type() != Token.Type.STRING) {
            throw cursor.createSyntaxError();
        }
        if (cursor.peek().text().length() > MAX_PASSWORD_LENGTH) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "a password or a group's name has at most %d characters",
                    MAX_PASSWORD_LENGTH);
        }
        return Optional.of(cursor.next().text());
    }

    /** As in PostgreSQL, a text in the form of a verifier is taken as one. */
    private static RoleOption.Password parsePassword(String password) {
        if (password.matches("md5[0-9a-f]{32}")) {
            throw unsupported("an MD5 password");
        }
        if (!ScramVerifier.isWellFormed(password)) {
            return RoleOption.Password.ofPlaintext(password);
        }
        Matcher verifier = VERIFIER.matcher(password);
        if (!verifier.matches() || Integer.parseInt(verifier.group(1)) > MAX_SCRAM_ITERATIONS) {
            throw fail(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "the SCRAM verifier is malformed, or has more than %d iterations",
                    MAX_SCRAM_ITERATIONS);
        }
        return RoleOption.Password.ofVerifier(password);
    }

    private void checkFirstUse(String optionName) {
        if (!optionNames.add(optionName)) {
            throw fail(ErrorCode.SYNTAX_ERROR, "conflicting or redundant options");
        }
    }
}
