# A large transaction exhausts a small heap

**Found by:** testing of storage

**Symptom:** With 256 MiB, 100,000 upserts either ended the process, or were acknowledged and ended every later start.

**Cause:** The request, its parsed rows and the log record were all in memory at once. The admission counted only the
body's bytes, and the replay built a whole segment's commits.

**Fix:** The parser reads one change at a time, and refuses a transaction whose values, with their defaults, exceed a
quarter of the heap. Concurrent transactions share that quarter. The log is written as a stream, and replayed from a
mapped file in batches, so an already logged transaction of any size is applied.

**What failed on the way:** Nothing.

**Cost:** A new limit, of about 1.2 million values at 256 MiB. A body is parsed twice, and a log record is serialized
twice.

**Test:** `TransactionParserTest.countsOmittedColumnsTowardsTheLimit`.
