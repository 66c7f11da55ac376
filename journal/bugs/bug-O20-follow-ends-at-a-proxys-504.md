# O20: Go's `Follow` ends at a proxy's 504

**How it showed.** The second test of the clients and connectors found it. Behind nginx, a long pause of the node ended it for good.

**Cause.** Neither client repeated a 504, since the node's own means `not_dispersed`.

**Fix.** Both repeat a 504 that has no word of the node's.

**Test.** `clients/go/faults_test.go` and `clients/python/tests/test_faults.py`.

**Cost.** None.
