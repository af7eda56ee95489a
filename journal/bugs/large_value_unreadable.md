# An answer with a very long value cannot be read

**Found by:** testing of clients

**Symptom:** A query succeeded, but every read of its result failed with XX000 if a value had over 20,000,000
characters.

**Cause:** Jackson wrote strings of any length, and read them under its default limit.

**Fix:** `Json.configure` lifts the limit on strings for every format.

**What failed on the way:** Nothing.

**Cost:** None. Other limits already bound the size of results and requests.

**Test:** `StoredFormatsTest.readsAStringOfAnyLength`.
