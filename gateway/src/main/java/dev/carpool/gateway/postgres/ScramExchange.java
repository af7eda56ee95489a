package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.User;
import dev.carpool.gateway.types.BinaryFormat;
import dev.carpool.transport.security.Credentials;
import dev.carpool.transport.security.ScramVerifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of SCRAM-SHA-256 (RFC 7677), without channel binding. */
final class ScramExchange {
    private static final String MECHANISM = "SCRAM-SHA-256";
    private static final int SASL = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[^,]+)(,.*)?)");
    private static final Pattern CLIENT_FINAL =
            Pattern.compile("(?<bare>c=(?<header>[^,]*),r=(?<nonce>[^,]+)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");
    private static final byte[] MOCK_SALT_KEY = toBytes(Credentials.generateSecret());
    private static final int MOCK_ITERATIONS = 4096;

    private ScramExchange() {}

    /** Returns the verifier of the password that the client has proved. An unknown user fails as a wrong password does. */
    static String authenticate(MessageStream stream, Optional<User> user, String userName) throws IOException {
        Optional<ScramVerifier> verifier = user.map(known -> ScramVerifier.parse(known.scramVerifier()));

        FrontendMessage initial = exchange(stream, SASL, MECHANISM + "\0\0");
        if (!initial.readString().equals(MECHANISM)) {
            throw new CarpoolException(ErrorCode.PROTOCOL_VIOLATION, "the only SASL mechanism is " + MECHANISM);
        }
        Matcher first = match(CLIENT_FIRST, BinaryFormat.decodeText(initial.readBytes(initial.readInt())));
        String nonce = first.group("nonce") + Credentials.generateSecret();
        byte[] salt = verifier.map(ScramVerifier::salt)
                .orElseGet(() -> Arrays.copyOf(ScramVerifier.hmac(MOCK_SALT_KEY, toBytes(userName)), 16));
        String serverFirst = "r=" + nonce + ",s=" + encodeBase64(salt) + ",i="
                + verifier.map(ScramVerifier::iterations).orElse(MOCK_ITERATIONS);

        Matcher last = match(
                CLIENT_FINAL,
                BinaryFormat.decodeText(
                        exchange(stream, SASL_CONTINUE, serverFirst).readRemaining()));
        byte[] authMessage = toBytes(first.group("bare") + "," + serverFirst + "," + last.group("bare"));
        boolean isSameExchange = last.group("nonce").equals(nonce)
                && last.group("header").equals(encodeBase64(toBytes(first.group("header"))));
        byte[] proof = Base64.getDecoder().decode(last.group("proof"));
        String proved = user.stream()
                .flatMap(known -> known.listVerifiers().stream())
                .map(User.Verifiers::scramVerifier)
                .filter(candidate -> isSameExchange && isValidProof(ScramVerifier.parse(candidate), authMessage, proof))
                .findFirst()
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.INVALID_PASSWORD,
                        "password authentication failed for user \"%s\"".formatted(userName)));
        String serverFinal = "v="
                + encodeBase64(ScramVerifier.hmac(ScramVerifier.parse(proved).serverKey(), authMessage));
        stream.write(new BackendMessage('R').addInt(SASL_FINAL).addBytes(toBytes(serverFinal)));
        return proved;
    }

    private static boolean isValidProof(ScramVerifier verifier, byte[] authMessage, byte[] proof) {
        byte[] clientKey = ScramVerifier.hmac(verifier.storedKey(), authMessage);
        for (int index = 0; index < clientKey.length; index++) {
            clientKey[index] ^= proof[index];
        }
        return MessageDigest.isEqual(ScramVerifier.sha256(clientKey), verifier.storedKey());
    }

    /** Sends an authentication request, and returns the client's response. */
    static FrontendMessage exchange(MessageStream stream, int requestCode, String data) throws IOException {
        stream.write(new BackendMessage('R').addInt(requestCode).addBytes(toBytes(data)));
        stream.flush();
        FrontendMessage response = stream.readMessage();
        if (response.getType() != 'p') {
            throw new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "expected a password response, got message type " + response.getType());
        }
        return response;
    }

    private static Matcher match(Pattern pattern, String message) {
        Matcher matcher = pattern.matcher(message);
        if (!matcher.matches()) {
            throw new CarpoolException(ErrorCode.PROTOCOL_VIOLATION, "malformed SCRAM message");
        }
        return matcher;
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
