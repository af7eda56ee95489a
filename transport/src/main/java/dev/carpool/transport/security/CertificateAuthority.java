package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.TlsFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Issues a cluster's EC P-256 certificates. Nodes never load this class; they only read its PEM files. */
public final class CertificateAuthority {
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(365);
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path caFile;
    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private CertificateAuthority(Path caFile, X509CertificateHolder certificate, PrivateKey key) {
        this.caFile = caFile;
        this.certificate = certificate;
        this.key = key;
    }

    /** Loads {@code ca.pem} and {@code ca.key} from directory, creating both if {@code ca.pem} is missing. */
    public static CertificateAuthority loadOrCreate(Path directory) {
        Path caFile = directory.toAbsolutePath().resolve("ca.pem");
        Path keyFile = caFile.resolveSibling("ca.key");
        try {
            if (!Files.exists(caFile)) {
                KeyPair keys = generateKeyPair();
                X500Name name = createName("Carpool CA " + Instant.now());
                X509v3CertificateBuilder builder = createBuilder(name, name, keys.getPublic())
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
                writePem(keyFile, "PRIVATE KEY", keys.getPrivate().getEncoded());
                writePem(caFile, "CERTIFICATE", signCertificate(builder, keys.getPrivate()));
            }
            return new CertificateAuthority(
                    caFile,
                    readPem(caFile, X509CertificateHolder.class),
                    new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class)));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR, "Cannot open the certificate authority in %s: %s".formatted(directory, e), e);
        }
    }

    /**
     * Writes {@code <nodeName>.pem} and {@code <nodeName>.key} to outputDirectory, for use as a client or a server.
     *
     * @param hosts the host names and IP addresses at which peers reach the node
     */
    public TlsFiles issue(String nodeName, List<String> hosts, Path outputDirectory) {
        TlsFiles files = getFiles(nodeName, outputDirectory);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = generateKeyPair();
            X509v3CertificateBuilder builder = createBuilder(
                            certificate.getSubject(), createName(nodeName), keys.getPublic())
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, createAlternativeNames(nodeName, hosts))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
            writePem(files.keyFile(), "PRIVATE KEY", keys.getPrivate().getEncoded());
            writePem(files.certificateFile(), "CERTIFICATE", signCertificate(builder, key));
            return files;
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR, "Cannot issue %s: %s".formatted(files.certificateFile(), e), e);
        }
    }

    /** Like {@link #issue}, but keeps a certificate that this authority has issued for the same names. */
    public TlsFiles loadOrIssue(String nodeName, List<String> hosts, Path outputDirectory) {
        TlsFiles files = getFiles(nodeName, outputDirectory);
        if (Files.exists(files.certificateFile()) && Files.exists(files.keyFile())) {
            try {
                X509CertificateHolder existing = readPem(files.certificateFile(), X509CertificateHolder.class);
                if (createAlternativeNames(nodeName, hosts)
                                .equals(GeneralNames.fromExtensions(
                                        existing.getExtensions(), Extension.subjectAlternativeName))
                        && existing.isSignatureValid(new JcaContentVerifierProviderBuilder().build(certificate))) {
                    return files;
                }
            } catch (IOException | GeneralSecurityException | OperatorCreationException | CertException e) {
                throw new CarpoolException(
                        ErrorCode.IO_ERROR, "Cannot read %s: %s".formatted(files.certificateFile(), e), e);
            }
        }
        return issue(nodeName, hosts, outputDirectory);
    }

    private TlsFiles getFiles(String nodeName, Path outputDirectory) {
        Path directory = outputDirectory.toAbsolutePath();
        return new TlsFiles(caFile, directory.resolve(nodeName + ".pem"), directory.resolve(nodeName + ".key"));
    }

    private static GeneralNames createAlternativeNames(String nodeName, List<String> hosts) {
        return new GeneralNames(Stream.concat(Stream.of(nodeName), hosts.stream())
                .distinct()
                .map(CertificateAuthority::createAlternativeName)
                .toArray(GeneralName[]::new));
    }

    private static GeneralName createAlternativeName(String host) {
        boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static X500Name createName(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(X500Name issuer, X500Name subject, PublicKey publicKey)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        BigInteger serialNumber = new BigInteger(96, RANDOM).add(BigInteger.ONE);
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serialNumber,
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static byte[] signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey)
            throws IOException, OperatorCreationException {
        return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))
                .getEncoded();
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (Reader reader = Files.newBufferedReader(file);
                PEMParser parser = new PEMParser(reader)) {
            Object content = parser.readObject();
            if (!type.isInstance(content)) {
                throw new IOException("%s does not contain a %s".formatted(file, type.getSimpleName()));
            }
            return type.cast(content);
        }
    }

    private static void writePem(Path file, String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        DurableFiles.replacePrivateFile(file, text.toString().getBytes(StandardCharsets.UTF_8));
    }
}
