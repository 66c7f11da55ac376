# C192: only the lowest address of a sentry's name is used

**Found by** the test against etcd and field reports.

**How it showed.** A host with only IPv6 sent to its sentries' IPv4 addresses, and had no peer.

**Cause.** The look-up kept the lowest address.

**Fix.** It skips addresses with no route, and takes the next when one has been silent at two look-ups.

**Test.** `test_a_host_with_only_ipv6_…` in `tests/regressions/operation/test_names.py`, and that of `sentry/client.rs`.

**Cost.** None.
