# A provider's error showed the client secret, and a code was sent twice

**Found by** a model testing 0.4.0, with mock providers.

**Symptom.** A provider that quotes a refused request gave the server's secret to a laptop that had not signed on, and to the log. One that takes the secret only in the body, and spends a code on a failure, let nobody sign on.

**Cause.** The server passed on 300 bytes of the provider's answer. The library finds where the secret goes by trial, after any failure.

**Fix.** Of an answer to a request with a secret, only the status and a standard error code are kept. Blanking the secret would miss its encodings. The secret goes where the provider's description says. If that allows both places, the second is tried only after `invalid_client`, since a client may be registered for one. An outage is told as one, and not as a refusal.

**Cost.** The log no longer has the provider's own words.

**Test.** `TestACodeIsSentOnceAsDescribedAndNoErrorQuotesTheSecret`.
