# Without a UTF-8 locale, commands changed text

**Found** by a tester (a model). Under cron, `delete --filter` with `must_not` München also deleted München, `update-payload` stored U+FFFD, and `scroll` printed `M?nchen`. All exited with 0.

**Cause.** The JVM decodes arguments and file names, and encodes `System.out`, in the locale's encoding, and replaces what that lacks. The encoding is ASCII if no locale is set, and also if any category names one that is not installed.

**Fix.** The launcher then sets `LC_ALL=C.UTF-8`; `LC_CTYPE` alone would not override a missing category. Standard output is always UTF-8, since a Latin-1 locale cannot print every payload. An argument with U+FFFD is refused, which also covers `java -jar` and `@FILE`. Java's default locale is the root locale: in Arabic, `delete --json` printed Arabic digits.

**Cost.** One more process per start. A real U+FFFD must be written as `\ufffd` in JSON. Numbers in messages no longer have local separators.

**Test.** `test_commands_keep_text_in_any_locale`.
