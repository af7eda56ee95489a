# An upgrade step could not be followed if a missing comma had lost the primary key

**Found by:** testing of the operator's tools.

**Symptom:** Commit 9749675 read `CHECK (id > 0) PRIMARY KEY (site_id, id)` as a table without a key, so its upserts appended. After the upgrade, the file got a syntax error. With the comma that the changelog asked for, it got "the primary key of table sales cannot change".

**Cause:** A schema change refuses another primary key and a new `NOT NULL` by design, since stored rows may violate them. The changelog omitted that case.

**Fix:** The changelog says to remove the lost constraint from the file, or to drop the table and add it again. The product is unchanged.

**What failed on the way:** Nothing.

**Cost:** Such a table gets its key only by being loaded again.

**Test:** None, since only the changelog changed. The reproduction showed that the file without the key is accepted.
