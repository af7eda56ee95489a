package dev.carpool.bench;

import com.fasterxml.jackson.core.JacksonException;
import dev.carpool.core.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** A file with one JSON value of the given type on each line, after a header line that names the format. */
public record JsonLinesFormat<T>(String name, int version, Class<T> type) {
    private record Header(String format, int formatVersion) {}

    /** Creates or truncates the file and writes the header. */
    public Writer openWriter(Path file) throws IOException {
        Writer writer = Files.newBufferedWriter(file);
        writer.write(getHeaderLine() + "\n");
        return writer;
    }

    public String toLine(T value) throws IOException {
        return Json.MAPPER.writeValueAsString(value) + "\n";
    }

    public void write(Path file, List<? extends T> values) throws IOException {
        try (Writer writer = openWriter(file)) {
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
            if (!Json.MAPPER
                    .readTree(getHeaderLine())
                    .equals(Json.MAPPER.readTree(Objects.requireNonNullElse(reader.readLine(), "")))) {
                throw Arguments.createError(file + " must start with the line " + getHeaderLine());
            }
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                consumer.accept(Json.MAPPER.readValue(line, type));
            }
        } catch (JacksonException e) {
            throw Arguments.createError("%s, line %d: %s".formatted(file, lineNumber, e.getOriginalMessage()));
        }
    }

    private String getHeaderLine() throws IOException {
        return Json.MAPPER.writeValueAsString(new Header(name, version));
    }
}
