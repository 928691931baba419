//! AES-256-GCM, by whichever library is the quicker on this processor. Both give the same bytes.
//!
//! With AVX-512, AWS-LC has twice the speed of `ring`. With VAES but only AVX2, as on AMD's Zen 3, it has half.
//! A rank is restored only on a processor with the same features, so a key may be in a checkpoint. See journal/cipher.md.

mod aws_lc;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

pub const TAG: usize = 16;
pub type Tag = [u8; TAG];

/// The bytes are not those that were sealed. Whatever was written in their place means nothing.
#[derive(Debug, PartialEq, Eq)]
pub struct Forged;

/// It must never seal twice with one `nonce`. `clear` is authenticated and not encrypted. No text may reach 2 GiB.
pub struct Key(Library);

enum Library {
    AwsLc(aws_lc::Context),
    Ring(Box<LessSafeKey>),
}

/// The result goes to `to`, whose end is read from `from` and whose start is read in place.
struct Text<'a> {
    from: &'a [u8],
    to: &'a mut [u8],
}

impl<'a> Text<'a> {
    fn in_place(self) -> &'a mut [u8] {
        let start = self.to.len() - self.from.len();
        self.to[start..].copy_from_slice(self.from);
        self.to
    }
}

fn widen(nonce: u64) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&nonce.to_le_bytes());
    bytes
}

impl Key {
    pub fn new(secret: &[u8; 32]) -> Key {
        let has_wide_aes = is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx512vl");
        has_wide_aes.then(|| Key::of_aws_lc(secret)).flatten().unwrap_or_else(|| Key::of_ring(secret))
    }

    fn of_aws_lc(secret: &[u8; 32]) -> Option<Key> {
        aws_lc::Context::new(secret).map(|context| Key(Library::AwsLc(context)))
    }

    fn of_ring(secret: &[u8; 32]) -> Key {
        let key = UnboundKey::new(&AES_256_GCM, secret).expect("the length is right");
        Key(Library::Ring(Box::new(LessSafeKey::new(key))))
    }

    pub fn seal_in_place(&mut self, nonce: u64, clear: &[u8], text: &mut [u8]) -> Tag {
        self.seal_text(nonce, clear, Text { from: &[], to: text })
    }

    /// If `from` is the shorter, the text begins with what is at the start of `to`. `from` is read once.
    pub fn seal(&mut self, nonce: u64, clear: &[u8], from: &[u8], to: &mut [u8]) -> Tag {
        self.seal_text(nonce, clear, Text { from, to })
    }

    pub fn open_in_place(
        &mut self,
        nonce: u64,
        clear: &[u8],
        text: &mut [u8],
        tag: &Tag,
    ) -> Result<(), Forged> {
        self.open_text(nonce, clear, Text { from: &[], to: text }, tag)
    }

    /// `from` and `to` have the same length.
    pub fn open(
        &mut self,
        nonce: u64,
        clear: &[u8],
        from: &[u8],
        to: &mut [u8],
        tag: &Tag,
    ) -> Result<(), Forged> {
        self.open_text(nonce, clear, Text { from, to }, tag)
    }

    fn seal_text(&mut self, nonce: u64, clear: &[u8], text: Text) -> Tag {
        match &mut self.0 {
            Library::AwsLc(context) => context.seal(&widen(nonce), clear, text),
            Library::Ring(key) => {
                let nonce = Nonce::assume_unique_for_key(widen(nonce));
                let tag = key.seal_in_place_separate_tag(nonce, Aad::from(clear), text.in_place());
                tag.expect("the text is far below the cipher's limit")
                    .as_ref()
                    .try_into()
                    .expect("it is a tag")
            }
        }
    }

    fn open_text(&mut self, nonce: u64, clear: &[u8], text: Text, tag: &Tag) -> Result<(), Forged> {
        match &mut self.0 {
            Library::AwsLc(context) => context.open(&widen(nonce), clear, text, tag),
            Library::Ring(key) => {
                let nonce = Nonce::assume_unique_for_key(widen(nonce));
                key.open_in_place_separate_tag(nonce, Aad::from(clear), (*tag).into(), text.in_place(), 0..)
                    .map(drop)
                    .map_err(|_| Forged)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys() -> [Key; 2] {
        [Key::of_aws_lc(&[7; 32]).unwrap(), Key::of_ring(&[7; 32])]
    }

    #[test]
    fn each_library_opens_what_the_other_sealed() {
        let [mut first, mut second] = keys();
        for len in (0..600).chain([4095, 32 << 10, 100_001]) {
            let plain: Vec<u8> = (0..len).map(|at| (at * 7 + len) as u8).collect();
            let (nonce, clear) = ((len as u64) << 30, &plain[..len % 21]);
            let (mut apart, mut in_place) = (vec![0; len], plain.clone());
            apart[..len % 23].copy_from_slice(&plain[..len % 23]);
            let tag = first.seal(nonce, clear, &plain[len % 23..], &mut apart);
            assert_eq!((second.seal_in_place(nonce, clear, &mut in_place), &in_place), (tag, &apart));
            assert_eq!(first.open_in_place(nonce, clear, &mut in_place, &tag), Ok(()));
            assert_eq!(in_place, plain);
            in_place.fill(0);
            assert_eq!(second.open(nonce, clear, &apart, &mut in_place, &tag), Ok(()));
            assert_eq!(in_place, plain);
            std::mem::swap(&mut first, &mut second);
        }
    }

    #[test]
    fn any_change_is_refused_and_the_key_goes_on() {
        for mut key in keys() {
            let mut sealed = [1; 8 + 4 + 40 + TAG];
            let tag = key.seal_in_place(u64::from_le_bytes([1; 8]), &[1; 4], &mut sealed[12..52]);
            sealed[52..].copy_from_slice(&tag);
            let mut open = |it: [u8; _]| {
                let (nonce, tag) = (u64::from_le_bytes(*it.first_chunk().unwrap()), it.last_chunk().unwrap());
                key.open(nonce, &it[8..12], &it[12..52], &mut [0; 40], tag)
            };
            for bit in 0..8 * sealed.len() {
                let mut changed = sealed;
                changed[bit / 8] ^= 1 << (bit % 8);
                assert_eq!((open(changed), open(sealed)), (Err(Forged), Ok(())), "bit {bit}");
            }
        }
    }
}
