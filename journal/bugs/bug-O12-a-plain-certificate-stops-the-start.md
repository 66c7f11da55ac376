# O12: a plain TLS certificate stops the start

**Found by** the test in the field.

**How it showed.** The node did not start with what `openssl x509 -req` writes, nor with a P-521 key.

**Cause.** rustls reads only version 3 of X.509 as a server's certificate, and its provider ring has no P-521.

**Fix.** The node and the CLI take the public key from a certificate of any version. The crate `p521` signs and verifies on that curve. Ed448 and RSA-PSS keys are still refused, with the kinds that work.

**Tests.** `a_certificate_of_version_1_is_served_but_only_with_its_own_key`, `a_key_on_p521_is_served_in_either_format`.

**Cost.** A dozen small crates, all in Rust.
