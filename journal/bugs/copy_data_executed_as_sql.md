# The content of an oversized CopyData was executed as SQL

**Found by:** testing of clients.

**Symptom:** An uploaded file of over 8 MiB that began with a Query message dropped a view.

**Cause:** The length check left the body in the stream, and COPY treated its error as that of one statement.

**Fix:** After an invalid length, `MessageStream` reads no further message, so the connection ends.

**What failed on the way:** nothing.

**Cost:** The client must reconnect.

**Test:** `SessionStateTest.oversizedCopyDataIsNeverReadAsMessages`.
