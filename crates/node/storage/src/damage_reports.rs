//! Keeps each damage report in a file until it is a finding, because the repair removes the evidence.

use std::path::PathBuf;

use cbb_format::codec::compute_checksum;

use crate::disk::Disk;
use crate::{DamageReport, Store};

const FILE_SUFFIX: &str = ".damage";

/// Omits the ranges, which a finding does not name.
fn encode_report(report: &DamageReport) -> Vec<u8> {
    postcard::to_stdvec(&DamageReport { ranges: Vec::new(), ..report.clone() }).expect("a Vec has no size limit")
}

impl Disk {
    fn get_report_path(&self, bytes: &[u8]) -> PathBuf {
        self.directory.path.join(format!("{:08x}{FILE_SUFFIX}", compute_checksum(bytes)))
    }

    /// Makes `report` durable, unless the disk refuses. It blocks, and must precede the commit of the repair.
    pub fn save_damage_report(&self, report: &DamageReport) {
        let bytes = encode_report(report);
        if let Err(error) = self.directory.file_system.replace_file(&self.get_report_path(&bytes), &bytes) {
            tracing::warn!(%error, path = report.path, "cannot save a damage report");
        }
    }

    /// Saves and publishes `report`. It blocks.
    pub fn report_damage(&self, report: DamageReport) {
        self.save_damage_report(&report);
        self.publish_damage_report(report);
    }

    /// Returns the intact saved reports. It blocks.
    fn read_damage_reports(&self) -> Vec<DamageReport> {
        let file_system = &self.directory.file_system;
        let read_report = |name: &String| {
            let path = self.directory.path.join(name);
            let bytes = file_system.read_file(&path).ok().filter(|bytes| self.get_report_path(bytes) == path)?;
            postcard::from_bytes(&bytes).ok()
        };
        let names = file_system.list_directory(&self.directory.path).unwrap_or_default();
        names.iter().filter(|name| name.ends_with(FILE_SUFFIX)).filter_map(read_report).collect()
    }
}

impl Store {
    /// Returns the reports, also of earlier processes, that have not been acknowledged. They have no ranges.
    pub async fn list_unacknowledged_damage(&self) -> Vec<DamageReport> {
        self.reader.disk.run_read(Disk::read_damage_reports).await
    }

    /// Deletes the saved copy of `report`, which is durable elsewhere.
    pub async fn acknowledge_damage(&self, report: &DamageReport) {
        let path = self.reader.disk.get_report_path(&encode_report(report));
        // A file that remains only causes a repeated report.
        let _ = self.reader.disk.run_read(move |disk| disk.directory.file_system.remove_file(&path)).await;
    }
}
