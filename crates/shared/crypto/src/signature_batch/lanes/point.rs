//! Eight points of edwards25519 at once, in the extended coordinates of Hisil, Wong, Carter and
//! Dawson. The formulas are complete, so small-order points need no special case.

use std::arch::x86_64::*;

use super::field::{LANE_COUNT, Limbs, Reduced, Unreduced, decode_limbs, encode_limbs};

const ONE: Limbs = [1, 0, 0, 0, 0];
/// The curve constant d = -121665 / 121666.
const CURVE_D: Limbs = [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
const TWICE_CURVE_D: Limbs = [1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903];
const SQUARE_ROOT_OF_MINUS_ONE: Limbs =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];

/// An affine point prepared for addition: the limbs of y + x, y - x and 2 d x y, and one unused word.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct TableEntry([u64; 16]);

impl TableEntry {
    /// The neutral element.
    pub const IDENTITY: Self = Self([1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]);

    /// Starts loading the entry into the cache.
    #[inline]
    pub fn prefetch(&self) {
        // The processor drops most of a long run of prefetch instructions, but no load.
        std::hint::black_box(self.0[0] ^ self.0[8]);
    }
}

/// A point as the fractions x = e / g and y = h / f, which is what an addition or a doubling
/// produces. The next operation multiplies out only the coordinates that it needs.
#[derive(Clone, Copy)]
pub struct Point {
    e: Reduced,
    f: Reduced,
    g: Reduced,
    h: Reduced,
}

/// The second operand of an addition, without its Z coordinate.
struct Addend {
    y_plus_x: Reduced,
    y_minus_x: Reduced,
    scaled_t: Reduced,
}

/// Transposes an 8 x 8 matrix of 64-bit words.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn transpose(rows: [__m512i; 8]) -> [__m512i; 8] {
    let (mut pairs, mut quads, mut columns) = (rows, rows, rows);
    for index in [0, 2, 4, 6] {
        pairs[index] = _mm512_unpacklo_epi64(rows[index], rows[index + 1]);
        pairs[index + 1] = _mm512_unpackhi_epi64(rows[index], rows[index + 1]);
    }
    for index in [0, 1, 4, 5] {
        quads[index] = _mm512_shuffle_i64x2::<0x88>(pairs[index], pairs[index + 2]);
        quads[index + 2] = _mm512_shuffle_i64x2::<0xdd>(pairs[index], pairs[index + 2]);
    }
    for index in 0..4 {
        columns[index] = _mm512_shuffle_i64x2::<0x88>(quads[index], quads[index + 4]);
        columns[index + 4] = _mm512_shuffle_i64x2::<0xdd>(quads[index], quads[index + 4]);
    }
    columns
}

/// Returns the mask of the lanes for which `predicate` holds.
fn build_mask(predicate: impl Fn(usize) -> bool) -> __mmask8 {
    (0..LANE_COUNT).fold(0, |mask, lane| mask | u8::from(predicate(lane)) << lane)
}

impl Point {
    /// Returns the neutral element in every lane.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn identity() -> Self {
        let one = Reduced::broadcast(ONE);
        Self { e: Reduced::broadcast([0; 5]), f: one, g: one, h: one }
    }

    /// Decodes points by the rules of ZIP-215. Also returns the mask of the lanes whose encoding is
    /// not on the curve; they hold the neutral element.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn decompress(encodings: [&[u8; 32]; LANE_COUNT]) -> (Self, __mmask8) {
        let one = Reduced::broadcast(ONE);
        let y = Reduced::from_lanes(encodings.map(decode_limbs));
        let y_squared = y.square().reduce();
        // x^2 = u / v, and the candidate root is u (u v)^((p - 5) / 8).
        let u = y_squared.widen().subtract(one.widen()).reduce();
        let v = y_squared.multiply(&Reduced::broadcast(CURVE_D)).add(one.widen()).reduce();
        let candidate = u.multiply(&u.multiply(&v).reduce().raise_to_root_exponent()).reduce();
        let find_non_roots = |x: Reduced| {
            let residuals = x.square().reduce().multiply(&v).subtract(u.widen()).reduce().to_lanes();
            build_mask(|lane| encode_limbs(residuals[lane]) != [0; 32])
        };
        let other_candidate = candidate.multiply(&Reduced::broadcast(SQUARE_ROOT_OF_MINUS_ONE)).reduce();
        let x = candidate.select(find_non_roots(candidate), other_candidate);
        let invalid_mask = find_non_roots(x);
        let (x, y) = (x.select(invalid_mask, Reduced::broadcast([0; 5])), y.select(invalid_mask, one));
        let x_lanes = x.to_lanes();
        let wrong_signs = build_mask(|lane| encode_limbs(x_lanes[lane])[0] & 1 != encodings[lane][31] >> 7);
        (Self { e: x.select(wrong_signs, x.negate()), f: one, g: one, h: y }, invalid_mask)
    }

    /// Returns `2 self`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn double(&self) -> Self {
        let (x, y, z) = (self.e.multiply(&self.f), self.g.multiply(&self.h), self.f.multiply(&self.g));
        let (x_squared, y_squared, z_squared) = (x.reduce().square(), y.reduce().square(), z.reduce().square());
        let (h, g) = (x_squared.add(y_squared), x_squared.subtract(y_squared));
        Self {
            e: h.subtract(x.add(y).reduce().square()).reduce(),
            f: z_squared.add(z_squared).add(g).reduce(),
            g: g.reduce(),
            h: h.reduce(),
        }
    }

    /// Adds `addend`, or subtracts it in the lanes of `negative_mask`. `z_product` is the product of
    /// the two Z coordinates.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn combine(&self, addend: &Addend, z_product: Unreduced, negative_mask: __mmask8) -> Self {
        let (x, y, t) = (self.e.multiply(&self.f), self.g.multiply(&self.h), self.e.multiply(&self.h));
        let a = y.subtract(x).reduce().multiply(&addend.y_minus_x.select(negative_mask, addend.y_plus_x));
        let b = y.add(x).reduce().multiply(&addend.y_plus_x.select(negative_mask, addend.y_minus_x));
        let c = t.reduce().multiply(&addend.scaled_t);
        let d = z_product.add(z_product);
        let (difference, sum) = (d.subtract(c).reduce(), d.add(c).reduce());
        Self {
            e: b.subtract(a).reduce(),
            f: difference.select(negative_mask, sum),
            g: sum.select(negative_mask, difference),
            h: b.add(a).reduce(),
        }
    }

    /// Returns `self + other`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let addend = build_addend(other.e.multiply(&other.f), other.g.multiply(&other.h), other.e.multiply(&other.h));
        let z_product = self.f.multiply(&self.g).reduce().multiply(&other.f.multiply(&other.g).reduce());
        self.combine(&addend, z_product, 0)
    }

    /// Adds one table entry to each lane, or subtracts it in the lanes of `negative_mask`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add_entries(&self, entries: [&TableEntry; LANE_COUNT], negative_mask: __mmask8) -> Self {
        let mut first_halves = [_mm512_setzero_si512(); LANE_COUNT];
        let mut second_halves = first_halves;
        for lane in 0..LANE_COUNT {
            [first_halves[lane], second_halves[lane]] = bytemuck::cast(entries[lane].0);
        }
        let [y_plus_x, y_minus_x, scaled_t]: [[__m512i; 5]; 3] = {
            let words: [__m512i; 16] = bytemuck::cast([transpose(first_halves), transpose(second_halves)]);
            bytemuck::cast(*words.first_chunk::<15>().expect("an entry has 16 words"))
        };
        let addend = Addend { y_plus_x: Reduced(y_plus_x), y_minus_x: Reduced(y_minus_x), scaled_t: Reduced(scaled_t) };
        self.combine(&addend, self.f.multiply(&self.g), negative_mask)
    }

    /// Returns the affine coordinates (x, y) of each of `points`, with one inversion for all.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn normalize_all(points: &[Self]) -> Vec<(Reduced, Reduced)> {
        let mut z_inverses: Vec<Reduced> = points.iter().map(|point| point.f.multiply(&point.g).reduce()).collect();
        Reduced::invert_all(&mut z_inverses);
        let normalize = |(point, z_inverse): (&Self, &Reduced)| {
            let (x, y) = (point.e.multiply(&point.f).reduce(), point.g.multiply(&point.h).reduce());
            (x.multiply(z_inverse).reduce(), y.multiply(z_inverse).reduce())
        };
        points.iter().zip(&z_inverses).map(normalize).collect()
    }

    /// Returns the canonical encodings of the lanes of each of `points`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compress_all(points: &[Self]) -> Vec<[u8; 32]> {
        let mut encodings = Vec::with_capacity(points.len() * LANE_COUNT);
        for (x, y) in Self::normalize_all(points) {
            for (x, y) in x.to_lanes().into_iter().zip(y.to_lanes()) {
                let mut encoding = encode_limbs(y);
                encoding[31] |= encode_limbs(x)[0] << 7;
                encodings.push(encoding);
            }
        }
        encodings
    }

    /// Returns, for each lane, the table of that lane's `points`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn build_tables(points: &[Self]) -> [Vec<TableEntry>; LANE_COUNT] {
        let mut tables = std::array::from_fn(|_| Vec::with_capacity(points.len()));
        for (x, y) in Self::normalize_all(points) {
            let addend = build_addend(x.widen(), y.widen(), x.multiply(&y));
            let coordinates = [addend.y_plus_x, addend.y_minus_x, addend.scaled_t].map(Reduced::to_lanes);
            for (lane, table) in tables.iter_mut().enumerate() {
                let mut words = [0; 16];
                words[..15].copy_from_slice(coordinates.map(|coordinate| coordinate[lane]).as_flattened());
                table.push(TableEntry(words));
            }
        }
        tables
    }
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn build_addend(x: Unreduced, y: Unreduced, t: Unreduced) -> Addend {
    Addend {
        y_plus_x: y.add(x).reduce(),
        y_minus_x: y.subtract(x).reduce(),
        scaled_t: t.reduce().multiply(&Reduced::broadcast(TWICE_CURVE_D)).reduce(),
    }
}
