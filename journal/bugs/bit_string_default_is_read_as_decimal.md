# A bit string default was read as a decimal number

**Found by:** testing of client sessions.

**Symptom:** `DEFAULT B'101'::integer` stored 101 instead of 5.

**Cause:** The fix of constant_default_becomes_null ignored a cast to any type that Carpool lacks.

**Fix:** It ignores only `bpchar` and `name`. Any other such type makes the default unsupported.

**What failed on the way:** nothing.

**Cost:** An upsert must give that column a value.

**Test:** `SchemaParserTest.refusesOnlyTheUseOfAConstantDefaultThatItCannotApply`, which uses a new method and so was not run on the earlier code.
