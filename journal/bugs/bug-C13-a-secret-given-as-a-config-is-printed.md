# C13: a key or token that is given as a config or a roster is printed

**How it showed.** `run`, `doctor` and `status` put the whole secret in their error, and so in the log.

**Cause.** The TOML parser's error quotes the line at fault.

**Fix.** The error gives the line's number and the parser's message. For a file of one word it only says that this looks like a key or a token.

**Test.** `streams::a_secret_that_is_given_as_a_config_or_a_roster_is_not_printed`, in `crates/swell/tests/cli`.

**Cost.** An operator has to look the line up.

**A second reader** gave the key to `swell sim` and `swell testnet`, which quoted it. They now quote no line of a file that is one word, or has 32 hexadecimal digits in a row.
The same test covers them.
