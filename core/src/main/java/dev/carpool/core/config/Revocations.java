package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.carpool.core.Checksums;
import dev.carpool.core.Json;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of revoked tokens, passwords, users and grants. Nodes merge their sets by union, so none forgets a revocation.
 * Grants come and go with every rebuilt view, so they take turns in numbered slots, and the set has one entry for each slot.
 * A right that can be reduced or granted again has a register, of which the set keeps the latest value.
 */
public final class Revocations {
    public static final Revocations NONE = new Revocations(List.of());

    private static final int ALL_SITES = -1;
    private static final int DIGEST_BYTES = 16;
    /** No Base64 digest has a space. */
    private static final String SLOT_PREFIX = "slot ";

    private static final String REGISTER_PREFIX = "register ";

    private final List<Entry> entries;
    private final Map<String, Long> versionsByDigest;
    private final Map<String, Entry> registersByDigest = new HashMap<>();
    private final UUID fingerprint;

    /**
     * One revocation.
     *
     * @param siteId the site of a source, which no other site needs to know; -1 for the other roles
     * @param version the version of the users that made the revocation, which is its time in microseconds. For a slot, it is the highest revoked serial.
     * @param value that of a register; otherwise null
     */
    public record Entry(
            String digest,
            int siteId,
            long version,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String value) {
        private static final Comparator<Entry> WRITE_ORDER =
                Comparator.comparingLong(Entry::version).thenComparing(entry -> Objects.toString(entry.value));

        static Entry of(String digest, User user, long version) {
            return new Entry(digest, user.role() == User.UserRole.SOURCE ? user.siteId() : ALL_SITES, version, null);
        }

        static Entry forAllSites(String digest, long version) {
            return new Entry(digest, ALL_SITES, version, null);
        }

        private boolean isSlot() {
            return digest.startsWith(SLOT_PREFIX);
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Revocations(List<Entry> entries) {
        versionsByDigest = new HashMap<>();
        entries.forEach(entry ->
                versionsByDigest.merge(entry.digest(), entry.version(), entry.isSlot() ? Math::max : Math::min));
        entries.stream()
                .filter(entry -> entry.value() != null)
                .forEach(entry ->
                        registersByDigest.merge(entry.digest(), entry, BinaryOperator.maxBy(Entry.WRITE_ORDER)));
        this.entries = entries.stream()
                .filter(entry -> entry.equals(registersByDigest.getOrDefault(entry.digest(), entry)))
                .filter(entry ->
                        !entry.isSlot() || entry.version() == versionsByDigest.getOrDefault(entry.digest(), 0L))
                .distinct()
                .sorted(Comparator.comparingLong(Entry::version)
                        .thenComparing(Entry::digest)
                        .thenComparingInt(Entry::siteId))
                .toList();

        fingerprint = Json.computeDigest(this.entries);
    }

    /** Returns the revocations of all tokens and passwords of a user. */
    public static Revocations ofSecrets(User user, long version) {
        return new Revocations(digestSecrets(user)
                .map(digest -> Entry.of(digest, user, version))
                .toList());
    }

    /** Returns the revocations of rights that the keys identify, such as the passwords of roles. */
    public static Revocations ofKeys(Collection<String> keys, long version) {
        return new Revocations(keys.stream()
                .map(key -> Entry.forAllSites(computeDigest(key), version))
                .toList());
    }

    /** Returns the revocations of the grants in each slot, up to the given serial. */
    public static Revocations ofSlots(Map<Integer, Long> serialsBySlot) {
        return new Revocations(serialsBySlot.entrySet().stream()
                .map(slot -> Entry.forAllSites(SLOT_PREFIX + slot.getKey(), slot.getValue()))
                .toList());
    }

    /** Returns the entries that replace this set's values of the given registers. Their versions are at least minVersion. */
    public Revocations createRegisterWrites(Map<String, String> valuesByKey, long minVersion) {
        return new Revocations(valuesByKey.entrySet().stream()
                .map(write -> {
                    String digest = digestRegister(write.getKey());
                    Entry previous = registersByDigest.get(digest);
                    long version = Math.max(minVersion, previous == null ? 0 : previous.version() + 1);
                    return new Entry(digest, ALL_SITES, version, write.getValue());
                })
                .toList());
    }

    public Optional<String> findRegisterValue(String key) {
        return registersByDigest.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(registersByDigest.get(digestRegister(key)))
                        .map(Entry::value);
    }

    @JsonValue
    public List<Entry> getEntries() {
        return entries;
    }

    /** Returns a digest of the set, with which two nodes compare their sets without sending them. */
    public UUID getFingerprint() {
        return fingerprint;
    }

    public Revocations union(Revocations other) {
        return containsAll(other)
                ? this
                : new Revocations(
                        Stream.concat(entries.stream(), other.entries.stream()).toList());
    }

    public Revocations subtract(Revocations other) {
        return new Revocations(streamEntriesOutside(other).toList());
    }

    public boolean containsAll(Revocations other) {
        return equals(other) || other.streamEntriesOutside(this).findAny().isEmpty();
    }

    /** Returns the highest revoked serial of a slot, or 0. */
    public long getRevokedSerial(int slot) {
        return versionsByDigest.getOrDefault(SLOT_PREFIX + slot, 0L);
    }

    /** Returns the version at which a token was revoked, if it was. */
    public Optional<Long> findTokenVersion(String tokenSha256) {
        return Optional.ofNullable(versionsByDigest.get(computeDigest(tokenSha256)));
    }

    public boolean containsSecretOf(User user) {
        return digestSecrets(user).anyMatch(this::containsDigest);
    }

    /** Returns the user without each pair of verifiers that has a revoked secret, or nothing if no pair remains. */
    public Optional<User> removeSecrets(User user) {
        List<User.Verifiers> valid = user.listVerifiers().stream()
                .filter(verifiers -> digestSecrets(verifiers).noneMatch(this::containsDigest))
                .toList();
        return valid.stream()
                .findFirst()
                .map(first -> user.withVerifiers(first, valid.size() > 1 ? valid.getLast() : null));
    }

    /** Returns whether a key of {@link #ofKeys} is revoked. */
    public boolean containsKey(String key) {
        return containsDigest(computeDigest(key));
    }

    boolean containsDigest(String digest) {
        return versionsByDigest.containsKey(digest);
    }

    Revocations getSiteView(int siteId) {
        return new Revocations(entries.stream()
                .filter(entry -> entry.siteId() == ALL_SITES || entry.siteId() == siteId)
                .toList());
    }

    private Stream<Entry> streamEntriesOutside(Revocations other) {
        Set<Entry> otherEntries = new HashSet<>(other.entries);
        return entries.stream()
                .filter(entry -> entry.isSlot()
                        ? entry.version() > other.versionsByDigest.getOrDefault(entry.digest(), 0L)
                        : !otherEntries.contains(entry) && !other.hasLaterWrite(entry));
    }

    private boolean hasLaterWrite(Entry entry) {
        return Entry.WRITE_ORDER.compare(registersByDigest.getOrDefault(entry.digest(), entry), entry) > 0;
    }

    private static String digestRegister(String key) {
        return REGISTER_PREFIX + computeDigest(key);
    }

    static Stream<String> digestSecrets(User user) {
        return user.listVerifiers().stream().flatMap(Revocations::digestSecrets);
    }

    /** Skips the empty password verifier that every user has at a site. */
    private static Stream<String> digestSecrets(User.Verifiers verifiers) {
        return Stream.of(verifiers.tokenSha256(), verifiers.scramVerifier())
                .filter(verifier -> !verifier.isEmpty())
                .map(Revocations::computeDigest);
    }

    public static String computeDigest(String text) {
        byte[] digest = Checksums.createSha256().digest(text.getBytes(StandardCharsets.UTF_8));
        return Base64.getEncoder().withoutPadding().encodeToString(Arrays.copyOf(digest, DIGEST_BYTES));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Revocations revocations && fingerprint.equals(revocations.fingerprint);
    }

    @Override
    public int hashCode() {
        return fingerprint.hashCode();
    }

    @Override
    public String toString() {
        return entries.toString();
    }
}
