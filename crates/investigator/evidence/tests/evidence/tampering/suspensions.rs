//! Bundles with suspended robots.

use cbb_evidence::Redaction;
use cbb_merkle::LogProofs;

use crate::at;
use crate::recorder::{evaluate_all, export_answer, export_witnessed, select};
use crate::robot::Robot;
use crate::suspension::{change_service, create_spare, record_restarted_robot, record_stopped_robot};

use super::Suite;
use super::forgery::{forge, forge_consistently};

impl Suite {
    pub fn add_suspension_cases(&mut self) {
        let mut resumed = create_spare("resumed");
        change_service(&mut resumed, 20_500, false);
        let mut crashed = Robot::start("crashed");
        crashed.anchor(at(1000));
        change_service(&mut crashed, 5000, true);
        let robots = [
            crashed,
            record_restarted_robot("restarted"),
            resumed,
            create_spare("spare"),
            record_stopped_robot("stopped", 3000),
            record_stopped_robot("stopped-later", 6000),
        ];
        let answer = evaluate_all(&robots, select(20_000, 21_000));
        let file = export_answer(&answer, Redaction::default(), &LogProofs::default());
        let description =
            "Suspended robots that never ran or have shut down, and ones that crashed, restarted or were resumed";
        self.accept("suspended", description, 0, file.clone());
        let forged = forge(&file, |contents| {
            let claims = &mut contents.manifest.claims;
            claims.covered = std::mem::take(&mut claims.suspended);
        });
        self.reject("suspended-as-covered", "Suspended robots are said to be covered", 0, "covered robots", forged);
        let forged = forge(&file, |contents| {
            let claims = &mut contents.manifest.claims;
            claims.suspended.insert(0, claims.incomplete.remove(0).0);
        });
        let description = "A robot without a shutdown is said to be suspended";
        self.reject("suspended-after-crash", description, 0, "incomplete robots", forged);
        let forged = forge(&file, |contents| contents.evidence.robots[2].record.service_changes.reverse());
        self.reject("unordered-suspensions", "A resumption is put before its suspension", 0, "order of", forged);

        let mut robot = record_stopped_robot("cart", 3000);
        change_service(&mut robot, 6000, false);
        let witnessed = export_witnessed(&[robot], select(7000, 8000));
        let forged = forge_consistently(&witnessed, |contents| {
            contents.evidence.robots[0].record.service_changes.pop();
        });
        self.reject("omitted-resumption", "A logged resumption is left out", 2, "not the logged ones", forged);
        let forged = forge_consistently(&witnessed, |contents| {
            let changes = &mut contents.evidence.robots[0].record.service_changes;
            changes.push(cbb_control_state::ServiceChange { since: at(6500), ..changes[0].clone() });
        });
        let description = "An incomplete robot is said to have been suspended";
        self.reject("backdated-suspension", description, 2, "backdated suspension", forged);
    }
}
