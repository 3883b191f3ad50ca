// An OpenID provider on loopback that takes any login and password. It prints its address.
// A login that starts with "unverified" or "expired" gets a token like that. "A as B" is the account A, renamed to B.
import { createPrivateKey, generateKeyPairSync } from "node:crypto";
import { createServer } from "node:http";
import Provider from "oidc-provider";

const client = (id, method = "none") => ({
	client_id: id,
	application_type: "native",
	subject_type: "pairwise",
	token_endpoint_auth_method: method,
	client_secret: method === "none" ? undefined : "s3cret~/+",
	redirect_uris: ["http://127.0.0.1/signed-on"],
});

const findAccount = (_, id) => ({
	accountId: id,
	claims: () => ({
		sub: id,
		email: id.split(" as ").at(-1),
		email_verified: !id.startsWith("unverified"),
		preferred_username: id.split("@")[0],
	}),
});

// The key goes by way of PEM. Node 20 deadlocks if it collects a generator's job while it exports that job's own key.
const privateKey = createPrivateKey(
	generateKeyPairSync("rsa", {
		modulusLength: 2048,
		privateKeyEncoding: { type: "pkcs8", format: "pem" },
		publicKeyEncoding: { type: "spki", format: "pem" },
	}).privateKey,
);

const server = createServer().listen(0, "127.0.0.1", () => {
	const issuer = `http://127.0.0.1:${server.address().port}`;
	const provider = new Provider(issuer, {
		clients: [
			client("lockbox"),
			client("other"),
			client("basic", "client_secret_basic"),
			client("post", "client_secret_post"),
		],
		claims: {
			email: ["email", "email_verified"],
			profile: ["preferred_username"],
		},
		findAccount,
		jwks: { keys: [privateKey.export({ format: "jwk" })] },
		subjectTypes: ["pairwise"],
		pairwiseIdentifier: (_, id) => id.split(" as ")[0],
		pkce: { required: () => true },
		ttl: {
			IdToken: (ctx) =>
				ctx.oidc.account.accountId.startsWith("expired") ? 1 : 3600,
		},
	});
	server.on("request", provider.callback());
	console.log(issuer);
});

// It ends with the test's process, however that ends.
process.stdin.on("end", () => process.exit()).resume();
