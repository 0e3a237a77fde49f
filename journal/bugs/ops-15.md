# ops-15: `keeper serve` rewrote a config's paths

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** A keeper's `data` was an absolute path. After `keeper serve` was given the machine's folder through a link, it was a relative path that led
elsewhere, and the keeper started on a new, empty folder.

**Cause.** Each edit wrote the whole config again from its parsed form, with every path made relative to the folder as the command had spelt it.

**Fix.** `TomlFiles.change` rewrites only the top-level keys whose values differ. `TomlText` finds their lines by asking the TOML parser where each statement
ends, so every other line stays as it was, with its comments.

**Test.** `RewiringTest.pathsAndCommentsStayAsTheyWereWritten`, and `TomlTextTest` for tables and values of several lines.

**Cost.** A list that an edit changes is written on one line, and loses the comments on its own lines. A config that 0.5.0 has already rewritten is not mended.
