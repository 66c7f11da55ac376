# C195: credentials that `etcdctl` accepts are refused

**Found by** the test against etcd and field reports.

**How it showed.** A login while etcd asked for none, a client certificate of version 1, and a server certificate that signs itself each stopped the key.

**Cause.** The first was taken for a refusal. For the others, etcd's client had TLS code of its own.

**Fix.** A node goes on with no token while authentication is off. The clients of etcd and of the API share one TLS setup.

**Test.** The first three cases of `tests/regressions/signing/test_etcd_client.py`.

**Cost.** The feature `etcd` of `swell-node` turns on `http`.
