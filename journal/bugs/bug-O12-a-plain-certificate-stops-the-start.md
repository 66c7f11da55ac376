# O12: a plain TLS certificate stops the start (partly open)

**Found by** the test in the field.

**How it showed.** The node did not start with what `openssl x509 -req` writes, nor with a P-521 key.

**Cause.** rustls reads only version 3 of X.509 as a server's certificate, and its provider ring has no P-521.

**Fix.** The node and the CLI take the public key from a certificate of any version. P-521, Ed448 and RSA-PSS keys would need a second library of cryptography. They are still refused, with the kinds that work.

**Tests.** `a_certificate_of_version_1_is_served_but_only_with_its_own_key`. The script still shows P-521.

**Cost.** None.
