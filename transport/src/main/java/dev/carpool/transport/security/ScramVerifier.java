package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.text.Normalizer;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** A SCRAM-SHA-256 password verifier (RFC 7677). Its text form is PostgreSQL's. */
public final class ScramVerifier {
    public static final int ITERATIONS = 4096;
    private static final Pattern FORMAT = Pattern.compile("SCRAM-SHA-256\\$(\\d{1,9}):([^$]+)\\$([^:]+):(.+)");

    private final int iterations;
    private final byte[] salt;
    private final byte[] storedKey;
    private final byte[] serverKey;

    private ScramVerifier(int iterations, byte[] salt, byte[] storedKey, byte[] serverKey) {
        this.iterations = iterations;
        this.salt = salt;
        this.storedKey = storedKey;
        this.serverKey = serverKey;
    }

    /** Derives a verifier. The password must be ASCII or already normalized with SASLprep. */
    public static ScramVerifier create(String password, byte[] salt) {
        return create(password, salt, ITERATIONS);
    }

    private static ScramVerifier create(String password, byte[] salt, int iterations) {
        try {
            byte[] saltedPassword = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(
                            Normalizer.normalize(password, Normalizer.Form.NFKC).toCharArray(), salt, iterations, 256))
                    .getEncoded();
            return new ScramVerifier(
                    iterations,
                    salt.clone(),
                    sha256(hmac(saltedPassword, "Client Key".getBytes(StandardCharsets.UTF_8))),
                    hmac(saltedPassword, "Server Key".getBytes(StandardCharsets.UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("PBKDF2WithHmacSHA256 is unavailable", e);
        }
    }

    public static boolean isWellFormed(String text) {
        return FORMAT.matcher(text).matches();
    }

    public static ScramVerifier parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "scram_verifier does not match SCRAM-SHA-256$<iterations>:<salt>$<stored key>:<server key>");
        }
        Base64.Decoder decoder = Base64.getDecoder();
        return new ScramVerifier(
                Integer.parseInt(matcher.group(1)),
                decoder.decode(matcher.group(2)),
                decoder.decode(matcher.group(3)),
                decoder.decode(matcher.group(4)));
    }

    public static byte[] hmac(byte[] key, byte[] message) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, "HmacSHA256"));
            return mac.doFinal(message);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("HmacSHA256 is unavailable", e);
        }
    }

    public static byte[] sha256(byte[] message) {
        return Checksums.createSha256().digest(message);
    }

    public boolean matchesPassword(String password) {
        return MessageDigest.isEqual(create(password, salt, iterations).storedKey, storedKey);
    }

    public int iterations() {
        return iterations;
    }

    public byte[] salt() {
        return salt.clone();
    }

    public byte[] storedKey() {
        return storedKey.clone();
    }

    public byte[] serverKey() {
        return serverKey.clone();
    }

    public String toText() {
        Base64.Encoder encoder = Base64.getEncoder();
        return "SCRAM-SHA-256$" + iterations + ":" + encoder.encodeToString(salt) + "$"
                + encoder.encodeToString(storedKey) + ":" + encoder.encodeToString(serverKey);
    }
}
