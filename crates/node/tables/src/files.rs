//! Changes the files of one site. Each change replaces one whole file, so a reader never sees a row twice.

use std::collections::{BTreeMap, BTreeSet};

use cbb_archive::PlainObjects;
use cbb_consensus::Control;
use cbb_evidence::{Interval, Reason, Window};
use cbb_expiry::ExpirySet;
use cbb_platform::{Platform, WorkClass};
use jiff::civil::Date;

use crate::TableError;
use crate::fence::publish_file;
use crate::manifest::{Calendar, FileKey, FileSummary, Manifest, get_file_path, parse_file_path};
use crate::rows::Rows;

/// New rows are added to the last file of their date until it has this many rows or bytes.
pub(crate) const FILE_ROW_COUNT: usize = 32_768;
const FILE_BYTES: u64 = 8 << 20;

/// The files of one site, and their manifest.
pub(crate) struct SiteFiles<'a> {
    pub(crate) platform: &'a Platform,
    pub(crate) control: &'a Control,
    pub(crate) objects: &'a PlainObjects,
    pub(crate) prefix: &'a str,
    pub(crate) calendar: Calendar,
    /// A batch without rows.
    pub(crate) template: Rows,
    /// Fails once another node has to write the site.
    pub(crate) check_role: &'a (dyn Fn() -> Result<(), TableError> + Sync),
    pub(crate) manifest: Manifest,
    /// The dates whose coverage file is outdated.
    pub(crate) changed_dates: BTreeSet<Date>,
}

impl SiteFiles<'_> {
    pub(crate) fn change_partition(&mut self, date: Date) -> &mut crate::manifest::Partition {
        self.changed_dates.insert(date);
        self.manifest.partitions.entry(date).or_default()
    }

    /// Has all of `date` scanned again.
    pub(crate) fn request_rescan(&mut self, date: Date) {
        self.change_partition(date).rescan_from = Some(self.calendar.get_window(date).from);
    }

    /// Returns the rows of a file. If the file is missing or invalid, returns none, and has its date scanned again.
    async fn read_file(&mut self, key: FileKey) -> Result<Rows, TableError> {
        let (path, template) = (get_file_path(self.prefix, key), self.template.clone());
        let bytes = self.objects.read(&path).await?.unwrap_or_default();
        let byte_count = bytes.len() as u64;
        let result = self.platform.run_blocking(WorkClass::Query, move || Rows::decode_file(bytes, &template)).await;
        let rows = result.inspect_err(|error| tracing::warn!(%error, path, "building a file of a table again"));
        let rows = rows.unwrap_or_else(|_| self.template.clone());
        let known = self.manifest.partitions.get(&key.0).and_then(|partition| partition.files.get(&key.1));
        if known != Some(&summarize_file(&rows, byte_count)) {
            self.request_rescan(key.0);
            self.change_partition(key.0).files.insert(key.1, summarize_file(&rows, byte_count));
        }
        if rows.get_count() == 0 {
            self.write_file(key, rows.clone()).await?;
        }
        Ok(rows)
    }

    /// Replaces the file `key` by the unexpired rows of `rows`, or deletes the file if all rows have expired.
    async fn write_file(&mut self, key @ (date, number): FileKey, mut rows: Rows) -> Result<(), TableError> {
        let path = get_file_path(self.prefix, key);
        while rows.get_count() > 0 {
            let encoded_rows = rows.clone();
            let bytes = self.platform.run_blocking(WorkClass::Query, move || encoded_rows.encode_file()).await?;
            let (summary, mut expired_robots) = (summarize_file(&rows, bytes.len() as u64), BTreeSet::new());
            let confirm = async {
                let confirmation = self.control.confirm_version_across_election().await;
                confirmation.map_err(|error| TableError::Control(error.to_string()))?;
                (self.check_role)()?;
                let (expiry_set, uploaded_rows) = (self.control.get_state().expiry_set.clone(), rows.clone());
                let remove_expired = move || uploaded_rows.remove_expired(&expiry_set);
                (rows, expired_robots) = self.platform.run_blocking(WorkClass::Query, remove_expired).await?;
                Ok(expired_robots.is_empty())
            };
            let upload_id = u64::from_le_bytes(self.platform.generate_random());
            if publish_file(self.objects, (self.prefix, upload_id), &path, bytes, confirm).await? {
                self.change_partition(date).files.insert(number, summary);
                return Ok(());
            }
            self.mark_expired(date, expired_robots);
        }
        (self.check_role)()?;
        self.objects.delete(&path).await?;
        self.change_partition(date).files.remove(&number);
        Ok(())
    }

    fn mark_expired(&mut self, date: Date, robots: BTreeSet<String>) {
        let reasons = robots.into_iter().map(|robot| (robot, Reason::Expired.as_str().into()));
        self.change_partition(date).final_reasons.extend(reasons);
    }

    /// Adds `rows`. One that a file already has is replaced there. Both of its intervals contain its true time, so only
    /// the files that overlap `rows` are read. `new_files` were created by the same scan, which repeats no row.
    pub(crate) async fn add_rows(
        &mut self,
        rows: Rows,
        default_time: i64,
        new_files: &mut BTreeSet<FileKey>,
    ) -> Result<(), TableError> {
        let (Interval { earliest, latest }, mut unplaced) = (rows.get_bounds(), rows.list_unplaced_rows());
        let is_candidate = |(key, file): &(FileKey, FileSummary)| {
            !new_files.contains(key)
                && Interval::new(file.earliest, file.latest).overlaps(Window { from: earliest, to: latest })
        };
        // The last file of a date is written once, with its replaced and its added rows.
        let mut open_files = BTreeMap::new();
        for (key, _) in Vec::from_iter(self.manifest.iter_files().filter(is_candidate)) {
            let (file, rows) = (self.read_file(key).await?, rows.clone());
            let replace = move || (rows.replace_in_file(&file, &mut unplaced), file, unplaced);
            let (replaced, file);
            (replaced, file, unplaced) = self.platform.run_blocking(WorkClass::Query, replace).await;
            match (replaced?, self.find_open_file(key.0) == Some(key)) {
                (replaced, true) => _ = open_files.insert(key, (replaced.is_some(), replaced.unwrap_or(file))),
                (Some(replaced), false) => self.write_file(key, replaced).await?,
                (None, false) => {}
            }
        }
        for (date, added) in rows.group_by_date(&unplaced, &self.calendar, default_time)? {
            let (key, rows) = match self.find_open_file(date) {
                Some(key) if let Some((_, file)) = open_files.remove(&key) => (key, file.concatenate(&added)?),
                Some(key) => (key, self.read_file(key).await?.concatenate(&added)?),
                None => {
                    let key =
                        (date, self.change_partition(date).files.keys().next_back().map_or(0, |number| number + 1));
                    new_files.insert(key);
                    (key, added)
                }
            };
            self.write_file(key, rows).await?;
        }
        for (key, (_, file)) in open_files.into_iter().filter(|(_, (is_changed, _))| *is_changed) {
            self.write_file(key, file).await?;
        }
        Ok(())
    }

    /// Returns the last file of `date`, unless it is full.
    fn find_open_file(&self, date: Date) -> Option<FileKey> {
        let (number, file) = self.manifest.partitions.get(&date)?.files.last_key_value()?;
        (file.row_count < FILE_ROW_COUNT && file.byte_count < FILE_BYTES).then_some((date, *number))
    }

    /// Removes the rows that `expiry_set` names, each of which can be in one of `windows`.
    pub(crate) async fn remove_expired_rows(
        &mut self,
        expiry_set: &ExpirySet,
        windows: &[Window],
    ) -> Result<(), TableError> {
        let is_affected = |(_, file): &(FileKey, FileSummary)| {
            windows.iter().any(|window| Interval::new(file.earliest, file.latest).overlaps(*window))
        };
        for (key, _) in Vec::from_iter(self.manifest.iter_files().filter(is_affected)) {
            let (file, expiry_set) = (self.read_file(key).await?, expiry_set.clone());
            let (rows, robots) =
                self.platform.run_blocking(WorkClass::Query, move || file.remove_expired(&expiry_set)).await?;
            if !robots.is_empty() {
                self.mark_expired(key.0, robots);
                self.write_file(key, rows).await?;
            }
        }
        Ok(())
    }

    /// Makes the manifest agree with the store. A writer can have stopped before it saved the manifest, and a writer that was
    /// paused can have overwritten a file after its successor.
    pub(crate) async fn reconcile_files(&mut self) -> Result<(), TableError> {
        let stored = self.objects.list(self.prefix).await?;
        let stored = BTreeSet::from_iter(
            stored.iter().filter_map(|(path, byte_count)| Some((parse_file_path(path)?, *byte_count))),
        );
        let known = BTreeSet::from_iter(self.manifest.iter_files().map(|(key, file)| (key, file.byte_count)));
        for key in BTreeSet::from_iter(stored.symmetric_difference(&known).map(|(key, _)| *key)) {
            self.read_file(key).await?;
        }
        Ok(())
    }
}

fn summarize_file(rows: &Rows, byte_count: u64) -> FileSummary {
    let Interval { earliest, latest } = rows.get_bounds();
    FileSummary { row_count: rows.get_count(), byte_count, earliest, latest }
}
