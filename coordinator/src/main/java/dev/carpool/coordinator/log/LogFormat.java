package dev.carpool.coordinator.log;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.carpool.coordinator.roles.Role;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/** The stored form of log entries and snapshots: a version byte, then a sequence of CBOR values. */
final class LogFormat {
    private static final int VERSION = 5;

    /** Earlier versions lack some commands and fields, such as the shards. The same reader decodes them. */
    private static final int MIN_VERSION = 1;

    private static final ObjectMapper MAPPER = Json.configure(new CBORMapper())
            .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
            .disable(JsonParser.Feature.AUTO_CLOSE_SOURCE);

    private static final int FIRST_QUOTED_PATH_VERSION = 5;
    private static final ObjectMapper UNQUOTED_PATH_MAPPER =
            MAPPER.copy().addMixIn(Role.class, RoleSettingsMigration.RoleMixin.class);

    private static final ObjectWriter COMMAND_WRITER = MAPPER.writerFor(Command.class);
    private static final ObjectReader COMMAND_READER = MAPPER.readerFor(Command.class);

    private LogFormat() {}

    static byte[] encodeCommand(Command command) {
        try {
            return COMMAND_WRITER.writeValueAsBytes(command);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static byte[] encodeEntry(List<byte[]> encodedCommands) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(VERSION);
        encodedCommands.forEach(output::writeBytes);
        return output.toByteArray();
    }

    /** Returns the entry with a {@link Command.SetTime} before its commands. */
    static byte[] addTime(byte[] entry, long epochMicros) {
        return encodeEntry(
                List.of(encodeCommand(new Command.SetTime(epochMicros)), Arrays.copyOfRange(entry, 1, entry.length)));
    }

    static List<Command> decodeEntry(InputStream input) throws IOException {
        ObjectReader reader = readVersion(input) < FIRST_QUOTED_PATH_VERSION
                ? UNQUOTED_PATH_MAPPER.readerFor(Command.class)
                : COMMAND_READER;
        return reader.<Command>readValues(input).readAll();
    }

    static void writeSnapshot(QueryTable.Snapshot snapshot, OutputStream output) throws IOException {
        output.write(VERSION);
        MAPPER.writeValue(output, snapshot);
    }

    static QueryTable.Snapshot readSnapshot(InputStream input) throws IOException {
        ObjectMapper mapper = readVersion(input) < FIRST_QUOTED_PATH_VERSION ? UNQUOTED_PATH_MAPPER : MAPPER;
        return mapper.readValue(input, QueryTable.Snapshot.class);
    }

    private static int readVersion(InputStream input) throws IOException {
        int version = input.read();
        if (version < MIN_VERSION || version > VERSION) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Unsupported query log format: expectedVersion=%d, actualVersion=%d".formatted(VERSION, version));
        }
        return version;
    }
}
