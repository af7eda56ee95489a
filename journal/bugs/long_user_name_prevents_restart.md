# A very long user name keeps the coordinators from starting

**Found by:** testing of earlier fixes

**Symptom:** After `set-user` with a name of 50,001 characters, no coordinator could read its next snapshot.

**Cause:** The snapshot has names as map keys, and Jackson limits the keys that it reads, but not those that it writes.

**Fix:** `Json.configure` lifts that limit for the binary formats, so existing snapshots open.

**What failed on the way:** Lifting it for JSON too was rejected: Jackson caches names, so clients could have filled the
heap with them.

**Cost:** None.

**Test:** `BinaryFormatTest`.
