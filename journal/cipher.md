# The cipher and the keyring

## Problem

The same block index is sealed again on every small write, by thousands of clients that crash, retry and are restored from VM
images. A nonce built from a counter or a generation repeats after any of these, and a repeated nonce reveals the XOR of two
plaintexts and allows forgeries. So each seal has to draw its nonce at random.

A 96-bit random nonce is too short for that. The usual limit is 2^32 seals per key, and one file that takes the whole target load
of 40,000 writes/s reaches it in 30 hours. No client can count the seals of the others. The requirement became 192 random bits per
seal, and the question was what that costs.

## Options

CPU time to seal 4,096 bytes with 54 bytes of associated data, randomness included. Go 1.26.8, one core of an AMD EPYC VM that was
busy with other work. Five rounds, each running every candidate in turn; median and range.

| Option | Random bits per seal | µs | Allocated |
| --- | --- | --- | --- |
| XChaCha20-Poly1305 (`x/crypto`) | 192 | 3.37 (3.19-3.54) | 0 |
| AES-256-GCM, subkey per block from two AES calls, as in XAES-256-GCM | 192 | 3.09 (3.07-3.19) | 1,280 B |
| AES-256-GCM, HKDF subkey per block | 192 | 4.58 (4.49-4.67) | 1,977 B |
| AES-256-GCM, HKDF subkey per 256 blocks | 192 per 256 seals | 2.05 (1.95-2.08) | 7 B |
| AES-256-GCM, one key | 96 | 2.14 (2.08-2.18) | 0 |

Reading 24 bytes from `crypto/rand` is 0.17 µs of each figure, so buffering randomness would gain 5%. It would also put future
nonces into process memory, where a VM snapshot copies them.

With AES instructions turned off (`GODEBUG=cpu.aes=off`, three rounds), the XAES-style option took 47-59 µs and XChaCha20-Poly1305
2.7-3.2 µs.

An earlier, noisier set of five rounds ranged from 2.6 to 5.7 µs for XChaCha20-Poly1305 and from 1.9 to 3.8 µs for the XAES-style
option. Only ratios within a round mean anything on this machine.

## Decision

XChaCha20-Poly1305, although it is not the fastest.

- The starting assumption was that it is the fastest option with 192 random bits. That held against HKDF subkeys, but the
  XAES-style derivation beat it by 3-12% in every round. That option would be a construction maintained here, allocates a key schedule
  per block, and is 18 times slower without AES instructions. It would save 0.3 µs in a write that waits for two disk syncs.
- A subkey per 256 blocks is 1.6 times faster for bulk data. A small write seals one or two blocks, so it pays the whole derivation
  and becomes the slowest row. Bulk transfers seal on several cores at 1.2 GB/s each.
- One AES key with 96-bit nonces fails the requirement.

AES-GCM-SIV and AEGIS were not measured; neither is in the standard library or `x/crypto`.

The shipped `SealBlock` takes 3.4 µs and `OpenBlock` 3.0-3.2 µs, without allocating (`go test -bench . ./internal/client/seal`). The
associated data is built in a pooled buffer, because a stack buffer would escape through the `cipher.AEAD` interface. Deriving a
file's key takes 1.1 µs. The overhead is 44 bytes per block, or 1.1%.

## Keyring

These choices were reasoned about, and only the result was measured.

- **Commitment instead of signed grants alone.** A post-quantum grant measures 1,691 bytes, so 30,000 members need 51 MB per epoch,
  too much to fetch on every open. A record therefore commits to its key. Grants can then be stored outside the chain and fetched one
  at a time without a signature of their own. Today's two grants are still inside the record, which is 3,587 bytes.
- **Each key seals its predecessor.** The alternative is a grant per member and epoch, which makes opening and adding a member cost one
  public-key operation per epoch.
- **The signing key derives from the age key.** A second secret would need a file format of our own, and could be lost separately.
  The price is that the two cannot be rotated separately.
- **Ed25519 is not post-quantum.** Recorded ciphertext can be decrypted years later, so encryption needs the hybrid now. A signature
  has to be forged while a client still accepts that key.

Opening a volume with one epoch and a stored head takes 0.44 ms (`go test -bench Open ./internal/client/keyring`), so 2,000 clients in one
process start with under a second of CPU time.
