# An enum or a domain replaced the built-in type of the same name

**Found by:** a comparison of the schema parser with PostgreSQL.

**Symptom:** In a dump with an enum `public."interval"`, every column of the built-in `interval` became that enum. Of two declared types with one name, an unqualified reference got the first.

**Cause:** An unqualified name matched a declared type in any namespace, before the built-in types.

**Fix:** A built-in type precedes those declared in a namespace, and `public` precedes the other namespaces.

**What failed on the way:** Nothing.

**Cost:** A cluster that stored the wrong type sees a changed column at its next schema change.

**Test:** `SchemaParserTest.resolvesUnqualifiedTypesInTheDefaultSearchPathFirst`, which fails on the earlier code.
