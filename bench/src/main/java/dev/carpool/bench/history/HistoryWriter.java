package dev.carpool.bench.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Appends events to a history file from any thread, and passes them to a listener one at a time. */
public final class HistoryWriter implements AutoCloseable {
    private final Writer writer;
    private final Consumer<HistoryEvent> listener;

    public HistoryWriter(Path file, Consumer<HistoryEvent> listener) throws IOException {
        writer = HistoryEvent.FILE_FORMAT.openAppender(file);
        this.listener = listener;
    }

    /** Each event reaches the file at once, so a killed replay leaves no commit without its Write event. */
    public void append(HistoryEvent event) {
        try {
            String line = HistoryEvent.FILE_FORMAT.toLine(event);
            synchronized (this) {
                writer.write(line);
                writer.flush();
                listener.accept(event);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        writer.close();
    }
}
