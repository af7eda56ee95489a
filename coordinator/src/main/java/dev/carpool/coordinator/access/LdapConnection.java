package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.LdapSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.transport.security.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/** A connection to the LDAP directory. It sends nothing but StartTLS before it has verified the server's certificate and name. */
public final class LdapConnection implements AutoCloseable {
    private static final int TIMEOUT_MS = 10_000;
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(dn|user)}");

    private final Settings settings;
    private final LDAPConnection connection;

    /** A user's entry and groups, as normalized distinguished names. */
    record Entry(String distinguishedName, Set<String> groupNames) {}

    private LdapConnection(Settings settings, LDAPConnection connection) {
        this.settings = settings;
        this.connection = connection;
    }

    /** Returns the form in which equal distinguished names are equal strings, or throws INVALID_PARAMETER_VALUE. */
    public static String normalizeName(String distinguishedName) {
        try {
            if (!distinguishedName.isBlank()) {
                return DN.normalize(distinguishedName);
            }
        } catch (LDAPException _) {
            // The error below names the value.
        }
        throw fail(ErrorCode.INVALID_PARAMETER_VALUE, "\"%s\" is not a distinguished name", distinguishedName);
    }

    /** Connects, and binds as ldap.bind_dn if that is set. */
    static LdapConnection open(Settings settings) throws LDAPException, IOException, GeneralSecurityException {
        LDAPURL url = new LDAPURL(settings.get(LdapSettings.URL));
        String caFile = settings.get(LdapSettings.CA_FILE);
        SSLContext tls =
                caFile.isEmpty() ? SSLContext.getDefault() : TlsContexts.createJdkClientContext(Path.of(caFile));
        LDAPConnectionOptions options = new LDAPConnectionOptions();
        options.setConnectTimeoutMillis(TIMEOUT_MS);
        options.setResponseTimeoutMillis(TIMEOUT_MS);
        options.setUseSynchronousMode(true);
        options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true, false));
        boolean usesStartTls = url.getScheme().equals("ldap");
        LDAPConnection connection =
                new LDAPConnection(usesStartTls ? null : tls.getSocketFactory(), options, url.getHost(), url.getPort());
        try {
            if (usesStartTls
                    && !connection
                            .processExtendedOperation(new StartTLSExtendedRequest(tls))
                            .getResultCode()
                            .equals(ResultCode.SUCCESS)) {
                throw new IOException("the server has refused StartTLS");
            }
            String bindName = settings.get(LdapSettings.BIND_DN);
            if (!bindName.isEmpty()) {
                connection.bind(
                        bindName,
                        Files.readString(Path.of(settings.get(LdapSettings.BIND_PASSWORD_FILE)))
                                .replaceFirst("\\R\\z", ""));
            }
            return new LdapConnection(settings, connection);
        } catch (LDAPException | IOException e) {
            connection.close();
            throw e;
        }
    }

    /**
     * Returns the only entry of a user. The server ignores case and spaces, but the name must match exactly: another
     * spelling would be another role, and escape this one's NOLOGIN and limits.
     *
     * @param mappedGroupNames the groups that have a role. The entry may lack the user's other groups.
     */
    Optional<Entry> findUser(String userName, Set<String> mappedGroupNames) throws LDAPException {
        String attribute = settings.get(LdapSettings.USER_ATTRIBUTE);
        List<SearchResultEntry> entries = findEntries(
                Filter.createANDFilter(
                        Filter.createEqualityFilter(attribute, userName),
                        Filter.create(settings.get(LdapSettings.USER_FILTER))),
                attribute);
        if (entries.size() != 1 || !userName.equals(entries.getFirst().getAttributeValue(attribute))) {
            return Optional.empty();
        }
        String entryName = entries.getFirst().getDN();
        String groupFilter = PLACEHOLDER
                .matcher(settings.get(LdapSettings.GROUP_FILTER))
                .replaceAll(match -> Matcher.quoteReplacement(
                        Filter.encodeValue(match.group(1).equals("dn") ? entryName : userName)));
        return Optional.of(
                new Entry(normalizeName(entryName), findGroupNames(Filter.create(groupFilter), mappedGroupNames)));
    }

    /** Returns whether the password is the entry's. An empty one is not, although LDAP accepts it as an anonymous bind. */
    boolean checkPassword(Entry entry, String password) throws LDAPException {
        try {
            return !password.isEmpty()
                    && connection
                            .bind(entry.distinguishedName(), password)
                            .getResultCode()
                            .equals(ResultCode.SUCCESS);
        } catch (LDAPException e) {
            if (e.getResultCode().equals(ResultCode.INVALID_CREDENTIALS)) {
                return false;
            }
            throw e;
        }
    }

    @Override
    public void close() {
        connection.close();
    }

    /** A server applies its size limit to the sum of all pages, so past it each mapped group is tested by itself. */
    private Set<String> findGroupNames(Filter filter, Set<String> mappedGroupNames) throws LDAPException {
        try {
            return findEntries(filter, SearchRequest.NO_ATTRIBUTES).stream()
                    .map(group -> normalizeName(group.getDN()))
                    .collect(Collectors.toSet());
        } catch (LDAPException e) {
            if (!e.getResultCode().equals(ResultCode.SIZE_LIMIT_EXCEEDED)) {
                throw e;
            }
        }
        Set<String> groupNames = new HashSet<>();
        for (String name : mappedGroupNames) {
            // searchForEntry returns null for a group that does not exist.
            if (DN.isDescendantOf(name, settings.get(LdapSettings.BASE_DN), true)
                    && connection.searchForEntry(name, SearchScope.BASE, filter, SearchRequest.NO_ATTRIBUTES) != null) {
                groupNames.add(name);
            }
        }
        return groupNames;
    }

    private List<SearchResultEntry> findEntries(Filter filter, String attribute) throws LDAPException {
        return connection
                .search(settings.get(LdapSettings.BASE_DN), SearchScope.SUB, filter, attribute)
                .getSearchEntries();
    }
}
