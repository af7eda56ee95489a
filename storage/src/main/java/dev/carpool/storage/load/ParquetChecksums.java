package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.InvalidParquetMetadataException;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Verifies the optional checksums of a Parquet file's pages, which DuckDB ignores. */
final class ParquetChecksums {
    private ParquetChecksums() {}

    /** Throws if a page differs from its checksum, or a page header is unreadable. */
    static void verifyPages(FileChannel input, FileMetaData footer) throws IOException {
        long firstRow = 1;
        for (RowGroup group : footer.getRow_groups()) {
            for (ColumnChunk chunk : group.getColumns()) {
                if (chunk.isSetMeta_data() && !chunk.isSetCrypto_metadata() && !isIntact(input, chunk.getMeta_data())) {
                    throw new CarpoolException(
                            ErrorCode.BAD_COPY_FILE_FORMAT,
                            "rows %d to %d: column \"%s\": a page is corrupt; copy or export the file again"
                                    .formatted(
                                            firstRow,
                                            firstRow + group.getNum_rows() - 1,
                                            String.join(
                                                    ".", chunk.getMeta_data().getPath_in_schema())));
                }
            }
            firstRow += group.getNum_rows();
        }
    }

    private static boolean isIntact(FileChannel input, ColumnMetaData chunk) throws IOException {
        // Some writers set the offset to 0 for a chunk without a dictionary.
        long offset = chunk.getDictionary_page_offset() >= ParquetFile.MAGIC_BYTES
                ? chunk.getDictionary_page_offset()
                : chunk.getData_page_offset();
        InputStream pages = new BufferedInputStream(Channels.newInputStream(input.position(offset)));
        long valueCount = 0;
        while (valueCount < chunk.getNum_values()) {
            PageHeader header;
            try {
                header = Util.readPageHeader(pages);
            } catch (IOException | InvalidParquetMetadataException _) {
                return false;
            }
            if (header.getCompressed_page_size() < 0) {
                return false;
            }
            if (!header.isSetCrc()) {
                pages.skipNBytes(header.getCompressed_page_size());
            } else if (computeChecksum(pages, header.getCompressed_page_size()) != header.getCrc()) {
                return false;
            }
            valueCount += countValues(header);
        }
        return true;
    }

    private static int computeChecksum(InputStream input, int byteCount) throws IOException {
        CRC32 checksum = new CRC32();
        IOUtils.skip(new CheckedInputStream(input, checksum), byteCount);
        return (int) checksum.getValue();
    }

    private static int countValues(PageHeader header) {
        if (header.isSetData_page_header()) {
            return header.getData_page_header().getNum_values();
        }
        return header.isSetData_page_header_v2()
                ? header.getData_page_header_v2().getNum_values()
                : 0;
    }
}
