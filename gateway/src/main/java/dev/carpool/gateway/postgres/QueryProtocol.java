package dev.carpool.gateway.postgres;

import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.session.NamedObjects;
import dev.carpool.gateway.session.Notice;
import dev.carpool.gateway.session.Portal;
import dev.carpool.gateway.session.PreparedQuery;
import dev.carpool.gateway.session.Result;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.session.SessionStatement;
import dev.carpool.gateway.session.StatementParser;
import dev.carpool.gateway.session.StatementSource;
import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.BinaryFormat;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simple and extended query protocols, for one authenticated connection. */
final class QueryProtocol {
    private static final Logger LOG = LoggerFactory.getLogger(QueryProtocol.class);

    private static final int MAX_IDLE_SQL_LENGTH = 16 << 10;

    /** The parsed values of a text can take 30 times its length, in every session at once. */
    private static final int MIN_LONG_SQL_LENGTH = 4 << 10;

    /** The tokens of a text of 1 MiB can take 40 MiB. A permit ends before the statement runs, so no client or site can hold it. */
    private static final Semaphore LONG_TEXT_PARSERS =
            new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() >> 29, 1, 1024), true);

    private final MessageStream stream;
    private final Session session;
    private final MessageSpool spool;
    private final Runnable loginCheck;
    private Map<String, String> reportedSettings = Map.of();
    private boolean isSkippingUntilSync;
    private String latestSql = "";

    private interface Action {
        void run() throws IOException;
    }

    /** loginCheck runs before each message and each error, and throws if the connection must end. */
    QueryProtocol(MessageStream stream, Session session, MessageSpool spool, Runnable loginCheck) {
        this.spool = spool;
        this.loginCheck = loginCheck;
        this.stream = stream;
        this.session = session;
    }

    /**
     * Serves messages until the client terminates. A thrown CarpoolException is fatal for the connection.
     */
    void serveMessages() throws IOException {
        sendReadyForQuery();
        stream.setMemory(session::addMemory, spool);
        boolean isIdle = true;
        while (true) {
            FrontendMessage message = stream.readMessage();
            if (message.getType() == 'X') {
                return;
            }
            loginCheck.run();
            char type = message.getType();
            if ("dcf".indexOf(type) >= 0) {
                continue; // The client has not yet seen that its COPY failed.
            }
            if ("QPBDECHS".indexOf(type) < 0) {
                throw new CarpoolException(ErrorCode.PROTOCOL_VIOLATION, "invalid frontend message type " + (int) type);
            }
            if (isIdle) {
                session.clearCancelRequest();
            }
            isIdle = type == 'S' || (type == 'Q' && !isSkippingUntilSync);
            if (!isSkippingUntilSync) {
                runOrReportError(() -> handleMessage(message));
            }
            if (isIdle) {
                runOrReportError(session::commitImplicitTransaction);
                isSkippingUntilSync = false;
                // An idle session holds no large text outside its memory account.
                latestSql = latestSql.length() > MAX_IDLE_SQL_LENGTH ? "" : latestSql;
                sendReadyForQuery();
            }
        }
    }

    private void handleMessage(FrontendMessage message) throws IOException {
        if (message.isDiscarded() && (message.getType() == 'P' || message.getType() == 'Q')) {
            // The message may have replaced the unnamed statement, which a later Bind must then not find.
            session.getStatements().remove("");
        }
        switch (message.getType()) {
            case 'Q' -> {
                if (spool.hasBody()) {
                    handleSpooledQuery(message);
                } else {
                    handleQuery(message.readString());
                }
            }
            case 'P' -> handleParse(message);
            case 'B' -> handleBind(message);
            case 'D' -> handleDescribe(message);
            case 'E' -> handleExecute(message);
            case 'C' -> handleClose(message);
            case 'H' -> stream.flush();
            default -> {} // The caller answers Sync.
        }
    }

    private void runOrReportError(Action action) throws IOException {
        try {
            action.run();
        } catch (RuntimeException e) {
            CarpoolException error = CarpoolException.from(e);
            if (error.getCode() == ErrorCode.INTERNAL_ERROR) {
                LOG.warn("A statement failed", error);
            }
            session.abortTransaction(error);
            if (error.getCode() == ErrorCode.TRANSACTION_RESOLUTION_UNKNOWN) {
                // An ordinary error would tell the client that the transaction was rolled back.
                throw error;
            }
            loginCheck.run();
            isSkippingUntilSync = true;
            BackendMessage reply = BackendMessage.createError(error, false, latestSql);
            // The write can block, and a spooled text is outside the session's memory account.
            latestSql = latestSql.length() > QueryRequest.MAX_SQL_LENGTH ? "" : latestSql;
            stream.write(reply);
            stream.flush();
        }
    }

    private void handleQuery(String sql) throws IOException {
        latestSql = sql;
        session.getStatements().remove("");
        session.getPortals().remove("");
        if (sql.length() > QueryRequest.MAX_SQL_LENGTH) {
            LargeInserts.checkInsert(sql);
            executeLargeInsert(() -> sql, 0);
        } else if (sql.length() < MIN_LONG_SQL_LENGTH) {
            executeStatements(StatementParser.parseSources(sql));
        } else {
            List<StatementSource> sources = callParser(sql, () -> StatementParser.parseSources(sql));
            long byteCount = sources.stream()
                    .mapToLong(StatementSource::estimateParsedBytes)
                    .sum();
            session.addMemory(byteCount);
            try {
                executeStatements(sources);
            } finally {
                session.addMemory(-byteCount);
            }
        }
    }

    private static <T> T callParser(String sql, Supplier<T> parser) {
        if (sql.length() < MIN_LONG_SQL_LENGTH) {
            return parser.get();
        }
        LONG_TEXT_PARSERS.acquireUninterruptibly();
        try {
            return parser.get();
        } finally {
            LONG_TEXT_PARSERS.release();
        }
    }

    private void executeStatements(List<StatementSource> sources) throws IOException {
        session.setImplicitBlock(sources.size() > 1);
        try {
            sendResults(sources);
        } finally {
            session.setImplicitBlock(false);
        }
    }

    private void sendResults(List<StatementSource> sources) throws IOException {
        for (Iterator<StatementSource> statements = sources.iterator(); statements.hasNext(); ) {
            StatementSource source = statements.next();
            SessionStatement statement = source.statement();
            session.startStatement(source);
            Result result = session.executeStatement(statement, List.of());
            if (!statements.hasNext() && result.fields() == null) {
                // As in PostgreSQL, the last command tag is sent only after the commit.
                session.commitImplicitTransaction();
            }
            if (result.fields() != null && !(statement instanceof SessionStatement.CopyTo)) {
                stream.write(BackendMessage.createRowDescription(result.fields(), new BitSet()));
            }
            sendResult(statement, result, result.fields(), new BitSet(), 0);
        }
    }

    /** Any other statement fails like one that was not spooled, for lack of memory. */
    private void handleSpooledQuery(FrontendMessage discarded) throws IOException {
        latestSql = "";
        session.getPortals().remove("");
        executeLargeInsert(
                () -> {
                    latestSql = new FrontendMessage('Q', spool.takeBody()).readString();
                    return latestSql.length() > QueryRequest.MAX_SQL_LENGTH
                            ? LargeInserts.checkInsert(latestSql)
                            : discarded.readString();
                },
                MessageStream.COPY_COUNT * spool.getByteCount());
    }

    private void executeLargeInsert(Supplier<String> readSql, long uncountedBytes) throws IOException {
        Result result = LargeInserts.executeInsert(session, readSql, uncountedBytes);
        latestSql = "";
        session.commitImplicitTransaction();
        stream.write(new BackendMessage('C').addString(result.tag().apply(0L)));
    }

    private void handleParse(FrontendMessage message) throws IOException {
        String name = message.readString();
        String sql = message.readString();
        latestSql = sql;
        List<@Nullable WireType> declaredTypes = new ArrayList<>();
        for (int remaining = message.readUnsignedShort(); remaining > 0; remaining--) {
            declaredTypes.add(WireType.fromOid(message.readInt()));
        }
        if (name.isEmpty()) {
            session.getStatements().remove(name);
        }
        StatementSource source = callParser(sql, () -> StatementParser.parsePrepared(sql));
        // The description can wait for the leader, and the parsed statement is on the heap meanwhile.
        long byteCount = sql.length() < MIN_LONG_SQL_LENGTH ? 0 : source.estimateParsedBytes();
        session.addMemory(byteCount);
        PreparedQuery prepared;
        try {
            prepared = session.describeStatement(source, declaredTypes);
        } finally {
            session.addMemory(-byteCount);
        }
        session.getStatements().add(name, prepared);
        stream.write(new BackendMessage('1'));
    }

    private void handleBind(FrontendMessage message) throws IOException {
        String portalName = message.readString();
        PreparedQuery prepared = session.getStatements().get(message.readString());
        int parameterCount = prepared.parameterTypes().size();
        BitSet binaryParameters = readFormats(message, parameterCount);
        int argumentCount = message.readUnsignedShort();
        if (argumentCount != parameterCount) {
            throw new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "bind message supplies %d parameters, but the statement requires %d"
                            .formatted(argumentCount, parameterCount));
        }
        List<Argument> arguments = new ArrayList<>();
        for (int index = 0; index < parameterCount; index++) {
            int length = message.readInt();
            String text = null;
            if (length != -1) {
                ByteBuffer bytes = message.readBytes(length);
                if (binaryParameters.get(index)
                        && BinaryFormat.hasOtherLowerBound(
                                prepared.parameterTypes().get(index), bytes)
                        && prepared.mayReadBounds(index + 1)) {
                    throw new CarpoolException(
                            ErrorCode.FEATURE_NOT_SUPPORTED,
                            "parameter $%d is an array whose lower bound is not 1, which only ANY, ALL and unnest accept"
                                    .formatted(index + 1));
                }
                text = binaryParameters.get(index)
                        ? BinaryFormat.decode(prepared.parameterTypes().get(index), bytes)
                        : BinaryFormat.decodeText(bytes);
            }
            arguments.add(new Argument(text, prepared.declaredTypes().get(index)));
        }
        List<Field> fields = session.getCurrentFields(prepared);
        BitSet binaryColumns = readFormats(message, fields == null ? 0 : fields.size());
        session.getPortals().add(portalName, new Portal(prepared, arguments, fields, binaryColumns));
        stream.write(new BackendMessage('2'));
    }

    private void handleDescribe(FrontendMessage message) throws IOException {
        if (readIsStatement(message)) {
            PreparedQuery prepared = session.getStatements().get(message.readString());
            BackendMessage parameters =
                    new BackendMessage('t').addShort(prepared.parameterTypes().size());
            prepared.parameterTypes().forEach(type -> parameters.addInt(type.oid()));
            stream.write(parameters);
            stream.write(BackendMessage.createRowDescription(prepared.fields(), new BitSet()));
        } else {
            Portal portal = session.getPortals().get(message.readString());
            stream.write(BackendMessage.createRowDescription(portal.describeFields(), portal.getBinaryColumns()));
        }
    }

    private void handleExecute(FrontendMessage message) throws IOException {
        Portal portal = session.getPortals().get(message.readString());
        int maxRowCount = message.readInt();
        session.startStatement(portal.getSource());
        sendResult(
                portal.getStatement(),
                portal.getResult(session),
                portal.getFields(),
                portal.getBinaryColumns(),
                maxRowCount);
    }

    private void handleClose(FrontendMessage message) throws IOException {
        NamedObjects<?> objects = readIsStatement(message) ? session.getStatements() : session.getPortals();
        objects.remove(message.readString());
        stream.write(new BackendMessage('3'));
    }

    /** Sends up to maxRowCount rows, or all if it is not positive, in the types that the client was told. */
    private void sendResult(
            SessionStatement statement,
            Result result,
            @Nullable List<Field> fields,
            BitSet binaryColumns,
            int maxRowCount)
            throws IOException {
        long limit = maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE;
        long rowCount = statement instanceof SessionStatement.CopyTo copy
                ? new CopyProtocol(stream)
                        .sendRows(copy.format(), Objects.requireNonNull(result.fields()), result.rows())
                : 0;
        for (; fields != null && rowCount < limit && result.rows().hasNext(); rowCount++) {
            stream.write(BackendMessage.createDataRow(result.rows().next(), fields, binaryColumns));
        }
        for (Notice notice : result.notices()) {
            stream.write(BackendMessage.createNotice(notice));
        }
        if (statement instanceof SessionStatement.Empty) {
            stream.write(new BackendMessage('I'));
        } else if (rowCount == limit && result.rows().hasNext()) {
            stream.write(new BackendMessage('s'));
        } else {
            stream.write(new BackendMessage('C').addString(result.tag().apply(rowCount)));
        }
        session.finishStatement();
    }

    private void sendReadyForQuery() throws IOException {
        session.markIdle();
        Map<String, String> settings = session.getReportedSettings();
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            if (!setting.getValue().equals(reportedSettings.get(setting.getKey()))) {
                stream.write(new BackendMessage('S').addString(setting.getKey()).addString(setting.getValue()));
            }
        }
        reportedSettings = settings;
        char status = switch (session.getStatus()) {
            case IDLE -> 'I';
            case IN_TRANSACTION -> 'T';
            case FAILED -> 'E';
        };
        stream.write(new BackendMessage('Z').addByte(status));
        stream.flush();
    }

    /** Reads whether a Describe or Close message names a statement or a portal. */
    private static boolean readIsStatement(FrontendMessage message) {
        char kind = message.readByte();
        if (kind != 'S' && kind != 'P') {
            throw new CarpoolException(ErrorCode.PROTOCOL_VIOLATION, "invalid message subtype " + (int) kind);
        }
        return kind == 'S';
    }

    /** Reads the format codes of valueCount values, and returns the indexes of the binary ones. */
    private static BitSet readFormats(FrontendMessage message, int valueCount) {
        int codeCount = message.readUnsignedShort();
        if (codeCount > 1 && codeCount != valueCount) {
            throw new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "bind message has %d formats for %d values".formatted(codeCount, valueCount));
        }
        BitSet binaryIndexes = new BitSet();
        for (int index = 0; index < codeCount; index++) {
            int code = message.readUnsignedShort();
            if (code > 1) {
                throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
            }
            binaryIndexes.set(index, codeCount == 1 ? valueCount : index + 1, code == 1);
        }
        return binaryIndexes;
    }
}
