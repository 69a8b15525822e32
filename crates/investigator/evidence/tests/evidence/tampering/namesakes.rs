//! Bundles of a robot that an import has registered under another name than that of its genesis entry.

use cbb_evidence::BundleVersion;

use super::Suite;
use super::forgery::forge;
use crate::at;
use crate::recorder::{export, select};
use crate::robot::{Input, Robot};

impl Suite {
    pub(super) fn add_namesake_cases(&mut self) {
        let mut robot = Robot::start("cart");
        robot.record(at(100), Input::new("drive"));
        robot.anchor(at(2000));
        let original = export(&[robot], select(0, 1000));
        let rename = |name: &str, version| {
            forge(&original, |contents| {
                let claims = &mut contents.manifest.claims;
                (claims.covered, claims.selected) = (vec![name.to_owned()], vec![name.to_owned()]);
                contents.evidence.robots[0].record.name = name.to_owned();
                contents.evidence.header.version = version;
            })
        };
        let description = "The genesis entry has the robot's name without its suffix";
        self.accept("namesake", description, 0, rename("cart~0123456789ab", BundleVersion::default()));
        let description = "The robot of that bundle under its own name, in version 3";
        self.accept("own-name-version-3", description, 0, rename("cart", BundleVersion::V3));
        for (case, description, name, version) in [
            ("namesake-version-3", "A namesake in version 3", "cart~0123456789ab", BundleVersion::V3),
            ("namesake-with-short-suffix", "A suffix of 11 digits", "cart~0123456789a", BundleVersion::default()),
            ("namesake-of-other-robot", "Another name before the suffix", "tug~0123456789ab", BundleVersion::default()),
        ] {
            self.reject(case, description, 0, "genesis", rename(name, version));
        }
    }
}
