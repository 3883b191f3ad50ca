# Providers, proxies, buckets and lists as companies have them

Four things worked only against the project's own stand-ins. Each stand-in had been bent to fit.

## Sign-on

The test provider ran with `conformIdTokenClaims: false`. On its defaults nobody could sign on, since the code flow leaves `email` to UserInfo. It is back on them.

- **The server asks UserInfo, and the laptop does not.** A laptop's word for its own address is worth nothing, so it passes on the access token.
  The nonce binds only the ID token to the laptop's keys. Without a comparison of the two `sub`s, anyone with another's access token would take that name.
- **The name and `email_verified` come from one source.** Merging the two sets of claims could pair the token's address with UserInfo's word for another.
- **UserInfo is asked only when the token lacks something,** so providers that worked are asked nothing new, and laptops of 0.3.1 go on working with them.
- **A client secret stays on the server.** Publishing it in the terms was three lines, and Google does not count a desktop client's as secret. But other providers' are, and open grants of their own.
  So the server redeems the code. It builds the redirect from a port, and so redeems no code that was given to another of the client's addresses.

Okta's reference says that scoped claims come from UserInfo when an access token is issued. Entra's says that its token has all that UserInfo has, so the lack of `email_verified` there still needs `--oidc-claim`.
For Google only its general guides were to hand. That its desktop clients need the secret, and that it vouches for addresses that it does not host, is from others' reports. Okta's fixed port is a precaution. None of the three has been run.

## A proxy's password

A device sent a refused one 90 times a minute. Remembering the 407 was not enough, in two ways:

- A device calls several hubs at once, so the first round alone could lock an account. A password that is not known to be right now goes one request at a time.
- The direct way starts 300 ms after the proxy's, and cancelled it on winning. A proxy that delays its refusals was then sent the password at every connection, and was never heard. That answer is now read to its end.

Never trying again was the first idea. But a proxy that has lost its directory refuses everyone, and the device would then hear of no eviction until it restarted. The waits are 2 minutes, an hour and 12 hours: three tries in a working day.
A password that stops being right can still be sent by several connections at once, one time. Each new process tries once.

## Buckets

The library has virtual-hosted addresses, and no path in an endpoint. A transport adds the path and has the library sign again. That cannot be done to a streamed signature, which plain HTTP used, so uploads now sign their MD5 instead, as they did under TLS.
Taking an endpoint that starts with the bucket's name for virtual-hosted would have broken a bucket called `s3`, so it is a setting. Both ways are tested on SeaweedFS, which checks the signatures. Under a path it refuses them for a key with a space, and whose fault that is was not traced.

## A line break in a cell

The check for swallowed rows took any later line with a user for a row, and so the end of the cell's own row too. Skipping that line alone would have lost people: when a stray quote comes before the users' column, it is the *first* line's user who ends up inside the cell.
A list is now refused if a line's user is inside a cell, or two lines have joined into a row that is too wide.
