package dev.carpool.transport.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.fairness.Share;
import dev.carpool.transport.protocol.SiteRequest.Advance;
import dev.carpool.transport.protocol.SiteRequest.Cancel;
import dev.carpool.transport.protocol.SiteRequest.CopyReferenceTables;
import dev.carpool.transport.protocol.SiteRequest.Fetch;
import dev.carpool.transport.protocol.SiteRequest.GetStatistics;
import dev.carpool.transport.protocol.TransferKey.ReferenceStamp;
import java.util.List;

/**
 * Encodes or decodes the requests of one connection. It is stateful: packets must be decoded in the order in which they
 * were encoded. It is not thread-safe.
 */
public final class RequestCodec {
    private static final int ADVANCE = 0;
    private static final int FETCH = 1;
    private static final int COPY_REFERENCE_TABLES = 2;
    private static final int GET_STATISTICS = 3;
    private static final int FETCH_COLUMNS = 4;
    private static final int GET_COLUMN_COSTS = 5;
    private static final int CONTINUED_ADVANCE = 6;
    private static final int SET_SHARE = 7;
    private static final int READ_DICTIONARY = 8;
    private static final int CANCEL = 9;
    private static final int CAPACITY = 1024;

    private DefinitionCodec definitions = new DefinitionCodec();
    private final InternTable<IntRanges> dateRanges =
            new InternTable<>(CAPACITY, WireWriter::writeRanges, WireReader::readRanges);
    private final InternTable<Long> versions = new InternTable<>(CAPACITY, this::writeVersion, this::readVersion);
    private final InternTable<Long> incarnations =
            new InternTable<>(CAPACITY, WireWriter::writeSigned, WireReader::readSigned);
    private final InternTable<ReferenceStamp> stamps = new InternTable<>(CAPACITY, this::writeStamp, this::readStamp);
    private final InternTable<VersionRange> versionRanges =
            new InternTable<>(CAPACITY, this::writeVersionRange, this::readVersionRange);
    private final InternTable<SiteRequest.SetShare> shares =
            new InternTable<>(CAPACITY, RequestCodec::writeShare, RequestCodec::readShare);
    private final PacketCompressor compressor = new PacketCompressor();
    private long previousVersion;
    private long previousQueryId;

    private record VersionRange(long fromVersion, long toVersion) {}

    public byte[] encode(List<SiteRequest> requests) {
        WireWriter output = new WireWriter();
        requests.forEach(request -> writeRequest(output, request));
        return compressor.compress(output.toByteArray());
    }

    public List<SiteRequest> decode(byte[] packet) {
        return new WireReader(compressor.expand(packet)).readRemaining(this::readRequest);
    }

    private void replaceFullDefinitions() {
        if (definitions.isFull()) {
            definitions = new DefinitionCodec();
        }
    }

    private void writeRequest(WireWriter output, SiteRequest request) {
        replaceFullDefinitions();
        switch (request) {
            case Advance advance -> {
                output.writeUnsigned(advance.continuesStream() ? CONTINUED_ADVANCE : ADVANCE);
                versions.write(output, advance.fromVersion());
                versions.write(output, advance.toVersion());
                definitions.writeColumnMap(output, advance.changeColumns());
                writeQueryIds(output, advance.queryIds());
            }
            case Fetch(TransferKey key, List<Long> queryIds) -> {
                output.writeUnsigned(FETCH);
                definitions.writeDefinition(output, key.definition());
                dateRanges.write(output, key.dates());
                versionRanges.write(output, new VersionRange(key.fromVersion(), key.toVersion()));
                stamps.write(output, key.stamp());
                writeQueryIds(output, queryIds);
            }
            case CopyReferenceTables(long toVersion, long maxBytes) -> {
                output.writeUnsigned(COPY_REFERENCE_TABLES);
                versions.write(output, toVersion);
                output.writeUnsigned(maxBytes);
            }
            case SiteRequest.FetchColumns(ColumnRequest columns, List<Long> queryIds) -> {
                output.writeUnsigned(FETCH_COLUMNS);
                definitions.getStrings().write(output, columns.table());
                versions.write(output, columns.version());
                definitions.getStringLists().write(output, columns.givenColumns());
                definitions.getStringLists().write(output, columns.addedColumns());
                output.writeList(columns.ranges(), dateRanges::write);
                output.writeSigned(columns.modelId());
                writeQueryIds(output, queryIds);
            }
            case SiteRequest.ReadDictionary read -> {
                output.writeUnsigned(READ_DICTIONARY);
                output.writeSigned(read.dictionaryId());
                output.writeUnsigned(read.start());
                output.writeUnsigned(read.end());
                versions.write(output, read.version());
                writeQueryIds(output, read.queryIds());
            }
            case SiteRequest.GetColumnCosts(String table) -> {
                output.writeUnsigned(GET_COLUMN_COSTS);
                definitions.getStrings().write(output, table);
            }
            case GetStatistics _ -> output.writeUnsigned(GET_STATISTICS);
            case SiteRequest.SetShare setShare -> {
                output.writeUnsigned(SET_SHARE);
                shares.write(output, setShare);
            }
            case Cancel(long requestId) -> {
                output.writeUnsigned(CANCEL);
                output.writeUnsigned(requestId);
            }
        }
    }

    private SiteRequest readRequest(WireReader input) {
        replaceFullDefinitions();
        int kind = input.readIndex(CANCEL + 1);
        return switch (kind) {
            case ADVANCE, CONTINUED_ADVANCE ->
                new Advance(
                        versions.read(input),
                        versions.read(input),
                        definitions.readColumnMap(input),
                        readQueryIds(input),
                        kind == CONTINUED_ADVANCE);
            case FETCH -> {
                AggregateDefinition definition = definitions.readDefinition(input);
                IntRanges dates = dateRanges.read(input);
                VersionRange range = versionRanges.read(input);
                TransferKey key =
                        new TransferKey(definition, dates, range.fromVersion(), range.toVersion(), stamps.read(input));
                yield new Fetch(key, readQueryIds(input));
            }
            case COPY_REFERENCE_TABLES -> new CopyReferenceTables(versions.read(input), input.readUnsigned());
            case FETCH_COLUMNS ->
                new SiteRequest.FetchColumns(
                        new ColumnRequest(
                                definitions.getStrings().read(input),
                                versions.read(input),
                                definitions.getStringLists().read(input),
                                definitions.getStringLists().read(input),
                                input.readList(dateRanges::read),
                                input.readSigned()),
                        readQueryIds(input));
            case READ_DICTIONARY ->
                new SiteRequest.ReadDictionary(
                        input.readSigned(),
                        input.readIndex(Integer.MAX_VALUE),
                        input.readIndex(Integer.MAX_VALUE),
                        versions.read(input),
                        readQueryIds(input));
            case GET_COLUMN_COSTS ->
                new SiteRequest.GetColumnCosts(definitions.getStrings().read(input));
            case GET_STATISTICS -> new GetStatistics();
            case SET_SHARE -> shares.read(input);
            default -> new Cancel(input.readUnsigned());
        };
    }

    private void writeQueryIds(WireWriter output, List<Long> queryIds) {
        List<Long> sortedIds = queryIds.stream().distinct().sorted().toList();
        output.writeDifferences(sortedIds, previousQueryId);
        previousQueryId = sortedIds.isEmpty() ? previousQueryId : sortedIds.getFirst();
    }

    private List<Long> readQueryIds(WireReader input) {
        List<Long> sortedIds = input.readDifferences(previousQueryId);
        previousQueryId = sortedIds.isEmpty() ? previousQueryId : sortedIds.getFirst();
        return sortedIds;
    }

    private void writeVersion(WireWriter output, long version) {
        output.writeSigned(version - previousVersion);
        previousVersion = version;
    }

    private long readVersion(WireReader input) {
        previousVersion += input.readSigned();
        return previousVersion;
    }

    private void writeVersionRange(WireWriter output, VersionRange range) {
        versions.write(output, range.fromVersion());
        versions.write(output, range.toVersion());
    }

    private VersionRange readVersionRange(WireReader input) {
        return new VersionRange(versions.read(input), versions.read(input));
    }

    private void writeStamp(WireWriter output, ReferenceStamp stamp) {
        incarnations.write(output, stamp.incarnation());
        output.writeList(stamp.lastChangeVersions(), versions::write);
    }

    private ReferenceStamp readStamp(WireReader input) {
        return new ReferenceStamp(incarnations.read(input), input.readList(versions::read));
    }

    private static void writeShare(WireWriter output, SiteRequest.SetShare setShare) {
        output.writeSigned(setShare.share().id());
        output.writeUnsigned(setShare.share().weight());
        output.writeUnsigned(setShare.urgency());
    }

    private static SiteRequest.SetShare readShare(WireReader input) {
        return new SiteRequest.SetShare(
                new Share(Math.toIntExact(input.readSigned()), input.readIndex(Integer.MAX_VALUE)),
                input.readIndex(Integer.MAX_VALUE));
    }
}
