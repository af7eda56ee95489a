package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.testing.TestingPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Debian's slapd on loopback, with a certificate for 127.0.0.1. Only a bound client can search it, for up to 5 entries. */
final class TestingLdap implements AutoCloseable {
    static final String BASE_NAME = "dc=example,dc=org";
    private static final String ADMIN_NAME = "cn=admin," + BASE_NAME;

    final int tlsPort = TestingPorts.reservePort();
    final int plainPort = TestingPorts.reservePort();

    private final Path directory;
    private final TlsFiles tls;
    private final Process process;
    private final LDAPConnection admin = new LDAPConnection();

    TestingLdap(Path directory) throws Exception {
        this.directory = directory;
        tls = new TlsFiles(
                directory.resolve("server.pem"), directory.resolve("server.pem"), directory.resolve("server.key"));
        // GnuTLS cannot read the JDK's encoding of an EC key, so the cluster's own authority does not issue this one.
        Process openssl = new ProcessBuilder(
                        "openssl",
                        "req",
                        "-x509",
                        "-newkey",
                        "rsa:2048",
                        "-noenc",
                        "-subj",
                        "/CN=directory",
                        "-addext",
                        "subjectAltName=IP:127.0.0.1",
                        "-keyout",
                        tls.keyFile().toString(),
                        "-out",
                        tls.certificateFile().toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(openssl.onExit().get(60, TimeUnit.SECONDS).exitValue()).isZero();
        Files.writeString(directory.resolve("password"), "service secret\n");
        Path configuration = Files.writeString(directory.resolve("slapd.conf"), """
                include /etc/ldap/schema/core.schema
                include /etc/ldap/schema/cosine.schema
                include /etc/ldap/schema/inetorgperson.schema
                modulepath /usr/lib/ldap
                moduleload back_mdb
                allow bind_anon_dn
                TLSCertificateFile %s
                TLSCertificateKeyFile %s
                database mdb
                suffix "%s"
                rootdn "%s"
                rootpw "admin secret"
                directory %s
                sizelimit 5
                access to * by users read by anonymous auth
                """.formatted(
                        tls.certificateFile(),
                        tls.keyFile(),
                        BASE_NAME,
                        ADMIN_NAME,
                        Files.createDirectory(directory.resolve("data"))));
        process = new ProcessBuilder(
                        "/usr/sbin/slapd",
                        "-d",
                        "none",
                        "-f",
                        configuration.toString(),
                        "-h",
                        "ldap://127.0.0.1:%d/ ldaps://127.0.0.1:%d/".formatted(plainPort, tlsPort))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("slapd.log").toFile())
                .start();
        TestingCoordinators.waitUntil("slapd listens", () -> {
            try {
                admin.connect("127.0.0.1", plainPort);
                return true;
            } catch (LDAPException _) {
                return !process.isAlive();
            }
        });
        assertThat(process.isAlive())
                .as(Files.readString(directory.resolve("slapd.log")))
                .isTrue();
        admin.bind(ADMIN_NAME, "admin secret");
        admin.add("dn: " + BASE_NAME, "objectClass: domain", "dc: example");
        // Unlike the administrator, this account is subject to the size limit.
        addUser("service");
    }

    Map<String, String> getSettings(String url) {
        return Map.of(
                "ldap.url",
                url,
                "ldap.ca_file",
                tls.caFile().toString(),
                "ldap.base_dn",
                BASE_NAME,
                "ldap.bind_dn",
                getEntryName("service"),
                "ldap.bind_password_file",
                directory.resolve("password").toString(),
                "ldap.refresh_interval_s",
                "1");
    }

    /** Adds a user whose password is its name and " secret". */
    void addUser(String name, String... groupNames) throws Exception {
        admin.add(
                "dn: " + getEntryName(name),
                "objectClass: inetOrgPerson",
                "uid: " + name,
                "cn: " + name,
                "sn: " + name,
                "userPassword: " + name + " secret");
        for (String groupName : groupNames) {
            changeMember(ModificationType.ADD, groupName, name);
        }
    }

    void addGroup(String name) throws Exception {
        admin.add(
                "dn: cn=" + name + "," + BASE_NAME,
                "objectClass: groupOfNames",
                "cn: " + name,
                "member: " + ADMIN_NAME);
    }

    void changeMember(ModificationType type, String groupName, String userName) throws LDAPException {
        admin.modify("cn=" + groupName + "," + BASE_NAME, new Modification(type, "member", getEntryName(userName)));
    }

    void removeUser(String name) throws LDAPException {
        admin.delete(getEntryName(name));
    }

    @Override
    public void close() {
        admin.close();
        process.destroyForcibly().onExit().orTimeout(60, TimeUnit.SECONDS).join();
    }

    private static String getEntryName(String userName) {
        return "uid=" + userName + "," + BASE_NAME;
    }
}
