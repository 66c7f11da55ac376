# N-store5: a validator set could read back as another

**How it showed.** By reading, and then on a real node. A set had rates of many digits, such as 1000/7 Mbps. After a restart, giving it again failed with `EpochOrder`, though that is promised to be harmless.

**Cause.** By default the JSON parser may be wrong in a float's last bit. The `swell` binary and the tests of the whole workspace had the exact parser, since the lab asks for it. A chain that embeds only `swell-node` had not.

**Fix.** `swell-node` asks for it too.

**Test.** `a_set_with_rates_of_many_digits_…`. Without the fix it fails under `cargo test -p swell-node`, and not with the whole workspace. `the_node_itself_asks_for_the_exact_parser_of_floats` reads the manifest, and so fails with either.

**Cost.** The feature is turned on for the embedding program's own use of `serde_json`, which then parses floats more slowly.
