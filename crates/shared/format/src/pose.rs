//! Positions in a site's frame, or in a projection such as UTM.

use serde::{Deserialize, Serialize};

use crate::FormatError;

const UNITS_PER_METRE: f64 = 1e3;
const UNITS_PER_RADIAN: f64 = 1e4;
/// The highest 6 bits of a `heading` that also has the high bits of the coordinates.
const EXTENDED_TAG: u32 = 0b10_0000;
/// A coordinate has 32 bits in its own field, and 5 more in an extended `heading`.
const MAX_COORDINATE_METRES: f64 = 66_000_000.0;
const MAX_STORED_HEADING_RADIANS: f64 = 200_000.0;

/// A position and orientation, as it is stored. Read it with [`Pose::get_position_mm`] or [`Pose::to_metres`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pose {
    /// The low 32 bits of the coordinate.
    pub x_mm: i32,
    /// The low 32 bits of the coordinate.
    pub y_mm: i32,
    /// In units of 0.0001 radians. Beyond ±2,147 km it is the tag, 5 high bits of each coordinate
    /// and a 16-bit angle.
    pub heading: i32,
}

impl Pose {
    /// Rounds metres and radians to the stored resolution.
    pub fn from_metres(x: f64, y: f64, heading: f64) -> Result<Self, FormatError> {
        let check = |name: &str, value: f64, limit: f64| match value.abs() <= limit {
            true => Ok(value),
            false => Err(FormatError::malformed("pose", format!("{name}={value:e} is outside ±{limit:e}"))),
        };
        let round = |name, value| Ok((check(name, value, MAX_COORDINATE_METRES)? * UNITS_PER_METRE).round() as i64);
        let position_mm: [i64; 2] = [round("x", x)?, round("y", y)?];
        let high_bits = position_mm.map(|value| ((value - i64::from(value as i32)) >> 32) as u32 & 31);
        let mut heading = check("heading", heading, f64::MAX)?;
        if heading.abs() > if high_bits == [0, 0] { MAX_STORED_HEADING_RADIANS } else { std::f64::consts::PI } {
            heading = heading.sin().atan2(heading.cos());
        }
        let mut heading = (heading * UNITS_PER_RADIAN).round() as i32;
        if high_bits != [0, 0] {
            heading = (EXTENDED_TAG << 26 | high_bits[0] << 21 | high_bits[1] << 16 | u32::from(heading as u16)) as i32;
        }
        Ok(Self { x_mm: position_mm[0] as i32, y_mm: position_mm[1] as i32, heading })
    }

    #[inline]
    fn is_extended(self) -> bool {
        self.heading as u32 >> 26 == EXTENDED_TAG
    }

    /// Returns x and y in millimetres.
    #[inline]
    pub fn get_position_mm(self) -> [i64; 2] {
        let high_bits = if self.is_extended() { [self.heading << 6 >> 27, self.heading << 11 >> 27] } else { [0, 0] };
        [(self.x_mm, high_bits[0]), (self.y_mm, high_bits[1])]
            .map(|(low, high)| i64::from(low) + (i64::from(high) << 32))
    }

    /// Returns x and y in metres and the heading in radians.
    pub fn to_metres(self) -> (f64, f64, f64) {
        let [x, y] = self.get_position_mm().map(|value| value as f64 / UNITS_PER_METRE);
        let heading = if self.is_extended() { (self.heading as i16).into() } else { self.heading };
        (x, y, f64::from(heading) / UNITS_PER_RADIAN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_millimetres_of_local_and_projected_coordinates() {
        let coordinates = [0.0, -12.345, 2_147_483.647, 2_147_483.648, 5_400_000.001, 32_500_000.5, -66_000_000.0];
        for (x, y) in coordinates.iter().flat_map(|x| coordinates.map(|y| (*x, y))) {
            for heading in [0.0, -3.1, 1.5] {
                assert_eq!(Pose::from_metres(x, y, heading).unwrap().to_metres(), (x, y, heading));
            }
        }
        assert_eq!(Pose::from_metres(1.0, -2.0, 7.0), Ok(Pose { x_mm: 1000, y_mm: -2000, heading: 70_000 }));
        assert_eq!(Pose::from_metres(0.0, 54e5, 7.0).unwrap().to_metres(), (0.0, 54e5, 0.7168));
        assert!(Pose::from_metres(0.0, 67e6, 0.0).is_err() && Pose::from_metres(0.0, 0.0, f64::NAN).is_err());
    }
}
