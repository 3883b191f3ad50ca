// Seals the owner phrase to a signer of the device's, so that `lockbox ui` never has it.
// This is signer.Seal: HPKE's base mode (RFC 9180) with X25519, HKDF-SHA256 and AES-256-GCM.

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

/** @param {(string | ArrayBuffer | Iterable<number>)[]} parts */
const join = (...parts) =>
  Uint8Array.from(
    parts.flatMap((part) => {
      if (typeof part === "string") return [...new TextEncoder().encode(part)];
      return [...(part instanceof ArrayBuffer ? new Uint8Array(part) : part)];
    }),
  );

const none = join();
const kemSuite = join("KEM", [0, 0x20]);
const suite = join("HPKE", [0, 0x20, 0, 1, 0, 2]);
const x25519 = { name: "X25519" };

/** @type {(key: Bytes, data: Bytes) => Promise<Bytes>} */
async function hmac(key, data) {
  const padded = join(key, [0]); // HMAC pads with zeros, and browsers refuse an empty key.
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  const imported = await crypto.subtle.importKey("raw", padded, algorithm, false, ["sign"]);
  return join(await crypto.subtle.sign(algorithm, imported, data));
}

/** @type {(id: Bytes, salt: Bytes, label: string, input: Bytes) => Promise<Bytes>} */
const extract = (id, salt, label, input) => hmac(salt, join("HPKE-v1", id, label, input));

/** @type {(id: Bytes, key: Bytes, label: string, info: Bytes, size: number) => Promise<Bytes>} */
const expand = async (id, key, label, info, size) =>
  (await hmac(key, join([0, size], "HPKE-v1", id, label, info, [1]))).slice(0, size);

/** @type {(phrase: string, reader: Bytes) => Promise<string>} */
async function seal(phrase, reader) {
  const { subtle } = crypto;
  const own = /** @type {CryptoKeyPair} */ (
    await subtle.generateKey(x25519, false, ["deriveBits"])
  );
  const sender = join(await subtle.exportKey("raw", own.publicKey));
  const theirs = await subtle.importKey("raw", reader, x25519, false, []);
  const agreed = join(await subtle.deriveBits({ ...x25519, public: theirs }, own.privateKey, 256));
  const extracted = await extract(kemSuite, none, "eae_prk", agreed);
  const shared = await expand(kemSuite, extracted, "shared_secret", join(sender, reader), 32);

  const answerTo = sender; // No answer comes.
  const context = join(
    [0],
    await extract(suite, none, "psk_id_hash", none),
    await extract(suite, none, "info_hash", answerTo),
  );
  const secret = await extract(suite, shared, "secret", none);
  const raw = await expand(suite, secret, "key", context, 32);
  const iv = await expand(suite, secret, "base_nonce", context, 12);
  const key = await subtle.importKey("raw", raw, "AES-GCM", false, ["encrypt"]);
  const box = await subtle.encrypt({ name: "AES-GCM", iv }, key, join(phrase));
  const whole = [...join(reader, answerTo, sender, box)];
  return `sealed:${whole.map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/**
 * Sends a form with its phrase sealed. If the browser or the device is too old for that,
 * the phrase goes as it is, since an eviction must still work.
 * @type {(form: HTMLFormElement, field: HTMLInputElement) => Promise<void>}
 */
export async function submitSealed(form, field) {
  const phrase = field.value;
  if (!phrase.startsWith("sealed:"))
    field.value = await fetch("signer", { method: "POST" })
      .then(async (answer) => (answer.ok ? seal(phrase, join(await answer.arrayBuffer())) : phrase))
      .catch(() => phrase);
  form.submit();
}
