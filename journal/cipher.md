# The cipher's library

**Decision:** AES-256-GCM comes from AWS-LC on processors with VAES and AVX-512, and from `ring` on all others (`crates/cipher`). The bytes are the same, so machines of both kinds can talk.

## The problem

Every byte between machines is encrypted once and decrypted once. With `ring` that took as long as the kernel's two copies together.
A study had found `aws-lc-rs` twice as fast, and the plan was to swap one crate for the other.

## The race

These are nanoseconds to seal in place on a virtual Zen 5, as the best of five, in two runs. The last row is the same processor
with AVX-512 hidden from AWS-LC (`OPENSSL_ia32cap=':~0xC0030000'`), which is what Zen 3 and Intel's desktop processors offer.

| | 56 B | 1 KiB | 3,000 B | 32 KiB |
|---|---|---|---|---|
| `ring` 0.17.14 | 116, 114 | 187, 181 | 448, 455 | 3,734, 3,949 |
| `aws-lc-rs` 1.20 | 104, 102 | 171, 205 | 311, 313 | 1,745, 1,811 |
| the same without AVX-512 | 150, 157 | 354, 445 | 883, 956 | 8,068, 7,888 |

So the plan was wrong. `ring` has code for VAES with AVX2 and none for AVX-512, and AWS-LC has the reverse. **The swap would have halved the speed on Zen 3.**
The quiet computer of the benchmarks has only AVX2, so none of their figures shows this gain.

| Other options | Verdict |
|---|---|
| BoringSSL, which has both | not tried. Its crate needs CMake and Clang to build |
| AEGIS | not tried. It would change what [the manual](../docs/security.md) promises |

## Inside a rank

| Hazard | Finding |
|---|---|
| The program's heap | `aws-lc-rs` puts each key there. Lanes come and go at moments that replay does not repeat, so the program's blocks would move. AWS-LC is therefore given Rust's allocator |
| A bad tag | The AEAD interface notes it in a queue for each thread, with a bare `malloc` that no hook sees. The streaming interface notes nothing, so `aws-lc-sys` is used directly. `tests/heap.rs` holds both |
| Another processor | A key holds pointers to code for one set of features. A checkpoint is restored only where VAES, VPCLMULQDQ and each part of AVX-512 are the same (`snapshot/src/platform.rs`) |
| Random numbers, and the detection of forks | Nothing calls them. Keys and HMAC stay with `ring`. The entropy source that reads the processor's counter is not built |
| A program's own OpenSSL | Every symbol has a prefix, and none is exported. A program that defines `OPENSSL_memory_alloc` makes AWS-LC refuse our allocator, and then gets `ring` |
| Building | It needs only a C compiler, and about a minute of one core. `libmpi` grew from 16.2 to 17.0 MB, and needs no newer C library |
