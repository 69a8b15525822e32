//! Arithmetic modulo p = 2^255 - 19 on eight independent values, with AVX-512 IFMA.
//!
//! A value is five limbs of radix 2^51; each vector holds one limb of all eight lanes. IFMA reads
//! 52 bits of each operand, so only a [`Reduced`] value can be multiplied. Sums stay [`Unreduced`],
//! which saves a carry pass after each product. Nothing here is constant-time: inputs are public.

use std::arch::x86_64::*;

/// The number of values in a vector.
pub const LANE_COUNT: usize = 8;

/// One value as five limbs.
pub type Limbs = [u64; 5];

const LIMB_MASK: u64 = (1 << 51) - 1;

/// Limbs below 2^52.
#[derive(Clone, Copy)]
pub struct Reduced(pub [__m512i; 5]);

/// Limbs below 2^64. In units of 2^60, a product's limbs are below 1.05, and a subtraction adds at
/// most 2 to its minuend. The largest expression in `point.rs`, 2 products + (product - product),
/// stays below 6, and the limit is 16.
#[derive(Clone, Copy)]
pub struct Unreduced([__m512i; 5]);

impl Unreduced {
    /// Returns `self + other`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(mut self, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = _mm512_add_epi64(self.0[index], other.0[index]);
        }
        self
    }

    /// Returns `self + 1024 p - other`. `other` must be a single product or a reduced value, so
    /// that no limb becomes negative.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract(mut self, other: Self) -> Self {
        for index in 0..5 {
            let modulus_limb = if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK };
            let offset = _mm512_set1_epi64((modulus_limb << 10) as i64);
            self.0[index] = _mm512_sub_epi64(_mm512_add_epi64(self.0[index], offset), other.0[index]);
        }
        self
    }

    /// Propagates one carry between limbs, which leaves each below 2^51 + 2^18.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn reduce(self) -> Reduced {
        let mask = _mm512_set1_epi64(LIMB_MASK as i64);
        let mut limbs = self.0;
        limbs[0] = _mm512_madd52lo_epu64(
            _mm512_and_si512(self.0[0], mask),
            _mm512_srli_epi64::<51>(self.0[4]),
            _mm512_set1_epi64(19),
        );
        for (limb, lower_limb) in limbs[1..].iter_mut().zip(self.0) {
            *limb = _mm512_add_epi64(_mm512_and_si512(*limb, mask), _mm512_srli_epi64::<51>(lower_limb));
        }
        Reduced(limbs)
    }
}

/// Combines the column sums of a product. `low[k]` has weight 2^(51 k); `high[k]` holds the bits
/// above 52 of column `k - 1`, so it counts twice; and 2^255 = 19.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn fold_columns(low: [__m512i; 10], high: [__m512i; 10]) -> Unreduced {
    let mut limbs = [_mm512_setzero_si512(); 5];
    for index in 0..5 {
        let lower = _mm512_add_epi64(low[index], _mm512_slli_epi64::<1>(high[index]));
        let upper = _mm512_add_epi64(low[index + 5], _mm512_slli_epi64::<1>(high[index + 5]));
        limbs[index] = _mm512_add_epi64(lower, _mm512_mullo_epi64(upper, _mm512_set1_epi64(19)));
    }
    Unreduced(limbs)
}

impl Reduced {
    /// Returns `limbs` in every lane.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn broadcast(limbs: Limbs) -> Self {
        Self::from_lanes([limbs; LANE_COUNT])
    }

    /// Returns one value for each lane.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_lanes(lanes: [Limbs; LANE_COUNT]) -> Self {
        let limbs: [[u64; LANE_COUNT]; 5] = std::array::from_fn(|index| lanes.map(|lane| lane[index]));
        Self(bytemuck::cast(limbs))
    }

    /// Returns the limbs of each lane.
    pub fn to_lanes(self) -> [Limbs; LANE_COUNT] {
        let limbs: [[u64; LANE_COUNT]; 5] = bytemuck::cast(self.0);
        std::array::from_fn(|lane| limbs.map(|limb| limb[lane]))
    }

    /// Returns the same value, to be added or subtracted.
    #[inline]
    pub fn widen(self) -> Unreduced {
        Unreduced(self.0)
    }

    /// Returns `other` in the lanes of `mask` and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn select(mut self, mask: __mmask8, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = _mm512_mask_mov_epi64(self.0[index], mask, other.0[index]);
        }
        self
    }

    /// Returns `-self`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negate(self) -> Self {
        Self::broadcast([0; 5]).widen().subtract(self.widen()).reduce()
    }

    /// Returns `self * other`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Unreduced {
        let mut low = [_mm512_setzero_si512(); 10];
        let mut high = low;
        for i in 0..5 {
            for j in 0..5 {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], other.0[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], other.0[j]);
            }
        }
        fold_columns(low, high)
    }

    /// Returns `self * self`, with 30 multiplications instead of 50.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square(&self) -> Unreduced {
        let mut low = [_mm512_setzero_si512(); 10];
        let mut high = low;
        for i in 0..5 {
            for j in 0..5 {
                if i < j {
                    low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], self.0[j]);
                    high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], self.0[j]);
                }
            }
        }
        for index in 0..10 {
            low[index] = _mm512_slli_epi64::<1>(low[index]);
            high[index] = _mm512_slli_epi64::<1>(high[index]);
        }
        for i in 0..5 {
            low[2 * i] = _mm512_madd52lo_epu64(low[2 * i], self.0[i], self.0[i]);
            high[2 * i + 1] = _mm512_madd52hi_epu64(high[2 * i + 1], self.0[i], self.0[i]);
        }
        fold_columns(low, high)
    }

    /// Returns `self^(2^squaring_count) * factor`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn square_and_multiply(mut self, squaring_count: u32, factor: &Self) -> Self {
        for _ in 0..squaring_count {
            self = self.square().reduce();
        }
        self.multiply(factor).reduce()
    }

    /// Returns `self^((p - 5) / 8)`, where the exponent is 2^252 - 3.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn raise_to_root_exponent(&self) -> Self {
        // `ones_n` is self^(2^n - 1).
        let ones_2 = self.square_and_multiply(1, self);
        let ones_4 = ones_2.square_and_multiply(2, &ones_2);
        let ones_5 = ones_4.square_and_multiply(1, self);
        let ones_10 = ones_5.square_and_multiply(5, &ones_5);
        let ones_20 = ones_10.square_and_multiply(10, &ones_10);
        let ones_40 = ones_20.square_and_multiply(20, &ones_20);
        let ones_50 = ones_40.square_and_multiply(10, &ones_10);
        let ones_100 = ones_50.square_and_multiply(50, &ones_50);
        let ones_200 = ones_100.square_and_multiply(100, &ones_100);
        let ones_250 = ones_200.square_and_multiply(50, &ones_50);
        ones_250.square_and_multiply(2, self)
    }

    /// Replaces each of `values`, none of which is zero, by its inverse, with one exponentiation.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn invert_all(values: &mut [Self]) {
        let mut product = Self::broadcast([1, 0, 0, 0, 0]);
        let mut prefix_products = Vec::with_capacity(values.len());
        for value in values.iter() {
            prefix_products.push(product);
            product = product.multiply(value).reduce();
        }
        // p - 2 = 8 (2^252 - 3) + 3.
        let cube = product.square_and_multiply(1, &product);
        let mut inverse = product.raise_to_root_exponent().square_and_multiply(3, &cube);
        for (value, prefix_product) in values.iter_mut().zip(&prefix_products).rev() {
            (*value, inverse) = (inverse.multiply(prefix_product).reduce(), inverse.multiply(value).reduce());
        }
    }
}

/// Decodes the low 255 bits of `bytes`. Values from p upwards are accepted, as ZIP-215 requires.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    let words = bytemuck::cast::<_, [u64; 4]>(*bytes);
    [
        words[0],
        words[0] >> 51 | words[1] << 13,
        words[1] >> 38 | words[2] << 26,
        words[2] >> 25 | words[3] << 39,
        words[3] >> 12,
    ]
    .map(|limb| limb & LIMB_MASK)
}

/// Returns the canonical encoding of a value that is below 2 p, as every [`Reduced`] result is.
pub fn encode_limbs(mut limbs: Limbs) -> [u8; 32] {
    // The carry out of value + 19 is 1 exactly if value >= p.
    let quotient = limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
    let mut carry = 19 * quotient;
    for limb in &mut limbs {
        *limb += carry;
        carry = *limb >> 51;
        *limb &= LIMB_MASK;
    }
    bytemuck::cast([
        limbs[0] | limbs[1] << 51,
        limbs[1] >> 13 | limbs[2] << 38,
        limbs[2] >> 26 | limbs[3] << 25,
        limbs[3] >> 39 | limbs[4] << 12,
    ])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The largest limbs are where an overflow would show, and random signatures never reach them.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn check_extreme_limbs() {
        let extreme = Reduced::broadcast([(1 << 52) - 1; 5]);
        let small = extreme.widen().reduce();
        let evaluate = |value: Reduced| {
            let (square, product) = (value.square(), value.multiply(&value));
            let sum = square.add(product).add(square.subtract(product));
            [sum.reduce(), value.negate().widen().subtract(product).reduce()]
                .map(|result| encode_limbs(result.to_lanes()[0]))
        };
        assert_eq!(evaluate(extreme), evaluate(small));
        let mut inverses = [extreme];
        Reduced::invert_all(&mut inverses);
        assert_eq!(encode_limbs(inverses[0].multiply(&extreme).reduce().to_lanes()[7]), encode_limbs([1, 0, 0, 0, 0]));
    }

    #[test]
    fn largest_limbs_do_not_overflow() {
        if super::super::is_supported() {
            // SAFETY: `is_supported` has detected the enabled features.
            unsafe { check_extreme_limbs() }
        }
    }

    #[test]
    fn encoding_is_canonical_around_the_modulus() {
        let build_limbs = |lowest| [lowest, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];
        assert_eq!(decode_limbs(&encode_limbs(build_limbs(LIMB_MASK - 19))), build_limbs(LIMB_MASK - 19));
        assert_eq!(encode_limbs(build_limbs(LIMB_MASK - 18)), [0; 32]);
        assert_eq!(decode_limbs(&encode_limbs(build_limbs(LIMB_MASK + 2))), [20, 0, 0, 0, 0]);
    }
}
