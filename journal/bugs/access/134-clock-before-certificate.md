# A client whose wall clock was far behind could not connect

**Found by** the design review, section 10.

**Symptom.** A client 400 days behind got "certificate is not yet valid".

**Cause.** Certificates start a year before their issue, and OpenSSL checks that.

**Fix.** Connections ignore the start date. Issuing from 1970 was tried first, but leaves every existing authority and certificate as it is. The expiry is still checked, so a clock that is
past it refuses the peer. The transport also clears OpenSSL's error queue before it reads, as `SSL_get_error` requires; no failure from that was seen.

**Test.** `TlsNetworkTest.ClockBeforeTheStartOfTheValidityDoesNotPreventAConnection` failed before the fix.
