//! The coding library's engine, less the work that is the same for every stripe.
//!
//! Each decoding begins by evaluating a polynomial that depends only on which shares are missing. With so few shares that takes
//! three times as long as the rest.

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_ORDER, GfElement, ShardsRefMut};
use std::cell::RefCell;

thread_local! {
    /// The last erasures, and what they gave.
    static LAST: RefCell<(Vec<GfElement>, Vec<GfElement>)> = RefCell::default();
}

#[derive(Default)]
pub struct CachingEngine(DefaultEngine);

impl Engine for CachingEngine {
    fn fft(&self, data: &mut ShardsRefMut, at: usize, size: usize, truncated: usize, skew: usize) {
        self.0.fft(data, at, size, truncated, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, at: usize, size: usize, truncated: usize, skew: usize) {
        self.0.ifft(data, at, size, truncated, skew);
    }

    fn mul(&self, x: &mut [[u8; 64]], log_m: GfElement) {
        self.0.mul(x, log_m);
    }

    /// Nothing is erased beyond `truncated`.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated: usize) {
        LAST.with_borrow_mut(|(given, outcome)| {
            if given[..] == erasures[..truncated] {
                return erasures.copy_from_slice(outcome);
            }
            *given = erasures[..truncated].to_vec();
            DefaultEngine::eval_poly(erasures, truncated);
            *outcome = erasures.to_vec();
        });
    }
}
