package dev.carpool.bench;

import com.fasterxml.jackson.core.JacksonException;
import dev.carpool.core.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** A file with one JSON value of the given type on each line, after a header line that names the format. */
public record JsonLinesFormat<T>(String name, int version, Class<T> type) {
    private record Header(String format, int formatVersion) {}

    /** Opens the file for appending. A new file gets the header, and an existing one must have it. */
    public Writer openAppender(Path file) throws IOException {
        if (!Files.exists(file)) {
            write(file, List.of());
        }
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            checkHeader(file, reader);
        }
        return Files.newBufferedWriter(file, StandardOpenOption.APPEND);
    }

    public String toLine(T value) throws IOException {
        return Json.MAPPER.writeValueAsString(value) + "\n";
    }

    public void write(Path file, List<? extends T> values) throws IOException {
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write(getHeaderLine() + "\n");
            for (T value : values) {
                writer.write(toLine(value));
            }
        }
    }

    public List<T> read(Path file) throws IOException {
        List<T> values = new ArrayList<>();
        read(file, values::add);
        return values;
    }

    public void read(Path file, Consumer<? super T> consumer) throws IOException {
        int lineNumber = 1;
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            checkHeader(file, reader);
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                consumer.accept(Json.MAPPER.readValue(line, type));
            }
        } catch (JacksonException e) {
            throw Arguments.createError("%s, line %d: %s".formatted(file, lineNumber, e.getOriginalMessage()));
        }
    }

    private void checkHeader(Path file, BufferedReader reader) throws IOException {
        if (!getHeaderLine()
                .equals(Objects.requireNonNullElse(reader.readLine(), "").replace(" ", ""))) {
            throw Arguments.createError(file + " must start with the line " + getHeaderLine());
        }
    }

    private String getHeaderLine() throws IOException {
        return Json.MAPPER.writeValueAsString(new Header(name, version));
    }
}
