# An unreadable timestamp fails every query of its table

**Found by:** a try of the fix of [zone_is_guessed_from_log_timezone](zone_is_guessed_from_log_timezone.md).

**Symptom:** If a site cannot read the timestamp from which a table's hidden date derives, queries of the table's other columns fail with 42703 too. The site keeps following, and other tables answer.

**Cause:** Every read selects its rows by the hidden date. The site cannot tell the dates of a query's condition from those by which a hub divides its requests.

**Fix:** Open, and not attempted. A request would have to say whether its query depends on the dates.

**Test:** `SourceZonesTest.readsTheOtherColumnsOfATableWhoseHiddenDateNeedsAnUnknownZone` is expected to fail.
