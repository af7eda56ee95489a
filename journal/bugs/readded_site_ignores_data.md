# `add-site --data` imports nothing for a returning site

**Found by:** testing of operations.

**Symptom:** A site was added empty, removed, and added with `--data`. The command exited with 0, and answers lacked the files' rows.

**Cause:** A site imports only into a new data directory. The command printed a note about the old one.

**Fix:** The command is refused, before any change, if the site still has its data directory and `--data` is not the directory that it had before.

**What failed on the way:** Nothing. Importing instead would delete the commits in the old data directory.

**Cost:** With an unchanged path, the site resumes and prints the note, also if the files have changed.

**Test:** `LocalMembershipIT.refusesFilesThatAReturningSiteWouldNotImport`, which fails without the fix. The reproduction script passes.
