//! Bundles that have parts, each of which a replica has signed.

use bytes::Bytes;
use cbb_evidence::Redaction;

use crate::parts::{export_streamed, record_cart};
use crate::recorder::{export_witnessed, select};

use super::Suite;

impl Suite {
    pub fn add_part_cases(&mut self) {
        let robots = [record_cart("cart", 200), record_cart("tug", 200)];
        let file = export_witnessed(&robots, select(300, 1700));
        let export = |plan_id| export_streamed(&robots, &file, Redaction::default(), plan_id).0;
        let change = |change: &dyn Fn(&mut Vec<Bytes>)| {
            let mut pieces = export(0);
            change(&mut pieces);
            pieces.concat()
        };
        self.accept("parts", "The inside of two robots' windows is in parts", 2, change(&|_| {}));
        let mut reject = |name, description, file| self.reject(name, description, 2, "section 0 does not match", file);
        let change_byte = |pieces: &mut Vec<Bytes>| {
            let mut part = pieces[1].to_vec();
            part[100] ^= 1;
            pieces[1] = part.into();
        };
        reject("changed-part", "One bit of a part is changed", change(&change_byte));
        reject("removed-part", "A part is removed", change(&|pieces| drop(pieces.remove(1))));
        reject("swapped-parts", "Two parts are in another order", change(&|pieces| pieces.swap(1, 2)));
        let description = "A part is replaced with the same entries of another export";
        reject("part-of-another-export", description, change(&|pieces| pieces[1] = export(2).remove(1)));
    }
}
