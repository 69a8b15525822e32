//! Decides what the writer of one site scans in each round.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use arrow_select::concat::concat_batches;
use cbb_control_state::{Command, ControlState, Site, Table, TableCommand};
use cbb_convert::{FieldType, FieldTypes, ScanColumns, convert_fields};
use cbb_evidence::{Selection, SiteScope, Window};
use cbb_expiry::{ExpirySet, TypeSelection};
use cbb_format::{NANOSECONDS_PER_SECOND, SiteId, loss, system};
use cbb_platform::WorkClass;
use cbb_query::{RobotScan, ScopedEngine, Search, SearchOutput, StreamCursor, StreamEvent, StreamFilter};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::fence::cancel_publications;
use crate::files::{FILE_ROW_COUNT, SiteFiles};
use crate::manifest::{Calendar, Manifest, get_manifest_path, get_site_prefix};
use crate::rows::{Rows, find_row_time};
use crate::{Components, TableError};

/// Each round rewrites the last file, so this trades the cost of that against the age of the table.
const ROUND_INTERVAL: Duration = Duration::from_secs(15);
/// A round scans up to this long ago, which most robots have sealed.
const SCAN_DELAY_NS: i64 = 5 * NANOSECONDS_PER_SECOND;
/// A round starts no further step of each kind of its work after this long.
const WORK_DURATION: Duration = Duration::from_secs(8);
/// The window of a step through the history starts at this length, and then adapts to take about [`STEP_DURATION`].
const INITIAL_STEP_NS: i64 = 600 * NANOSECONDS_PER_SECOND;
const STEP_DURATION: Duration = Duration::from_secs(4);
/// The spans of robots are scanned together if their ends lie in the same periods of this length.
const SPAN_GROUPING_NS: i64 = 600 * NANOSECONDS_PER_SECOND;
const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(3600);
/// The rows of a scan are written once their messages have this size.
const MAX_BUFFERED_BYTES: usize = 32 << 20;
const MAX_RECENT_HASHES: usize = 1 << 18;

/// Writes the rows of one site into one table, for as long as this node is the writer of that site.
pub(crate) struct SiteWriter {
    components: Arc<Components>,
    table: Arc<Table>,
    site: SiteId,
    id: u64,
    /// The last set that no file has an expired row of.
    enforced_set: Option<ExpirySet>,
    reconciled_at: Option<Instant>,
    /// The hashes that the last round has written. The event stream delivers the latest of them only afterwards.
    recent_hashes: HashSet<String>,
    step_ns: i64,
}

/// What one round works with.
struct Round<'a> {
    writer: &'a mut SiteWriter,
    state: Arc<ControlState>,
    site: &'a Site,
    queries: ScopedEngine,
    columns: ScanColumns,
    field_types: FieldTypes,
    files: SiteFiles<'a>,
}

impl SiteWriter {
    pub(crate) fn new(components: Arc<Components>, table: Arc<Table>, site: SiteId) -> Self {
        let (id, recent_hashes) = (u64::from_le_bytes(components.platform.generate_random()), HashSet::new());
        Self {
            components,
            table,
            site,
            id,
            enforced_set: None,
            reconciled_at: None,
            recent_hashes,
            step_ns: INITIAL_STEP_NS,
        }
    }

    pub(crate) async fn run_rounds(mut self) {
        let mut states = self.components.control.subscribe();
        let site_name = states.borrow().sites.get(self.site).map(|site| site.name.clone()).unwrap_or_default();
        let consequence = format!("table {:?} is not updated in site {site_name:?}", self.table.name);
        let job = self.components.platform.jobs.register("tables", consequence);
        loop {
            let (start, generation) = (Instant::now(), states.borrow().tables.expiry_generation);
            match job.run(self.run_round()).await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, table = self.table.name, site = %self.site, "a round of a table has failed");
                    self.reconciled_at = None;
                    // The files can lack those rows, and the stored cursor can precede their events.
                    self.recent_hashes.clear();
                }
            }
            let request = states.wait_for(|state| state.tables.expiry_generation != generation);
            let _ = tokio::time::timeout_at(start + ROUND_INTERVAL, request).await;
        }
    }

    /// Returns whether work is left.
    async fn run_round(&mut self) -> Result<bool, TableError> {
        let (components, table, site_id) = (self.components.clone(), self.table.clone(), self.site);
        let state = components.control.get_state();
        let site = state.sites.get(site_id).ok_or_else(|| TableError::Control("the site is unknown".into()))?.clone();
        let (prefix, objects) = (get_site_prefix(&table.name, &site.name), components.get_objects()?);
        let queries =
            components.queries.with_scope(SiteScope::Sites([site.name.clone()].into())).with_user("cbb.tables");
        let check_role = || components.check_role(&table, site_id);
        let stored_manifest = components.read_manifest(&prefix).await?;
        let manifest = match stored_manifest
            .filter(|stored| (stored.table_id, &stored.time_zone) == (table.id, &site.time_zone))
        {
            Some(manifest) => manifest,
            None => {
                let (now, cursor) =
                    (components.get_time()?, queries.create_stream_cursor(&components.transparency, None).await?);
                check_role()?;
                objects.delete_prefix(&prefix).await?;
                let (scanned_until, time_zone) = (now - SCAN_DELAY_NS, site.time_zone.clone());
                let (table_id, cursor) = (table.id, cursor.to_string());
                Manifest {
                    table_id,
                    time_zone,
                    cursor,
                    scanned_from: scanned_until + 1,
                    scanned_until,
                    ..Manifest::default()
                }
            }
        };
        let columns =
            ScanColumns::for_table(table.fields.iter().map(|field| field.path.as_str()), &table.retained_types);
        let get_type = |name: &str| FieldType::from_name(name).unwrap_or(FieldType::Text);
        let field_types =
            Vec::from_iter(table.fields.iter().map(|field| (get_type(&field.type_name), field.is_inferred)));
        let template = convert_fields(&columns.decode_batch(&columns.encode_empty_stream()[1])?, &field_types);
        let files = SiteFiles {
            platform: &components.platform,
            control: &components.control,
            objects,
            prefix: &prefix,
            calendar: Calendar(TimeZone::get(&site.time_zone).unwrap_or(TimeZone::UTC)),
            template: Rows(template.expect("a batch without rows has no value of another type")),
            check_role: &check_role,
            manifest,
            changed_dates: BTreeSet::new(),
        };
        let mut round = Round { writer: self, state, site: &site, queries, columns, field_types, files };
        let result = round.update_files().await;
        round.files.manifest.error = result.as_ref().err().map(TableError::to_string);
        round.save_manifest().await.and(result)
    }
}

impl Round<'_> {
    /// Returns whether work is left.
    async fn update_files(&mut self) -> Result<bool, TableError> {
        let is_reconciled = self.writer.reconciled_at.is_some_and(|time| time.elapsed() < RECONCILIATION_INTERVAL);
        // Each round also deletes what a writer has staged before it was stopped.
        cancel_publications(self.files.objects, self.files.prefix).await?;
        if !is_reconciled || self.files.manifest.writer_id != self.writer.id {
            self.files.reconcile_files().await?;
            (self.writer.reconciled_at, self.writer.enforced_set) = (Some(Instant::now()), None);
            self.files.manifest.writer_id = self.writer.id;
        }
        self.enforce_expiry().await?;
        let now = self.writer.components.get_time()?;
        let has_unread_events = self.read_stream(now).await?;
        self.writer.recent_hashes.clear();
        let has_unscanned_present = self.scan_present(now - SCAN_DELAY_NS).await?;
        let has_due_spans = self.scan_spans(now).await?;
        Ok(self.scan_history().await? | has_unread_events | has_unscanned_present | has_due_spans)
    }

    /// Writes the coverage of each changed date, and then the manifest.
    async fn save_manifest(&mut self) -> Result<(), TableError> {
        let SiteFiles { objects, prefix, calendar, manifest, changed_dates, check_role, .. } = &mut self.files;
        while let Some(date) = changed_dates.pop_first() {
            let window = calendar.get_window(date);
            let has_registry_gap = !self.state.list_overlapping_gaps(window.from, window.to).is_empty();
            let coverage = manifest.partitions[&date].encode_coverage(window, has_registry_gap);
            check_role()?;
            objects.write(&format!("{prefix}/date={date}/_coverage.json"), coverage).await?;
        }
        check_role()?;
        Ok(objects
            .write(&get_manifest_path(prefix), serde_json::to_vec(manifest).expect("all keys are strings"))
            .await?)
    }

    async fn enforce_expiry(&mut self) -> Result<(), TableError> {
        let (state, types) = (self.state.clone(), &self.writer.table.types);
        if self.writer.enforced_set.as_ref().is_none_or(|set| !set.is_same_version(&state.expiry_set)) {
            // Another writer can have added a file before its publications were cancelled.
            self.files.reconcile_files().await?;
            let has_type = |selection: &TypeSelection| types.iter().any(|event_type| selection.contains(event_type));
            let mut windows = BTreeSet::new();
            for chain in state.robots.iter_site(self.site.id).flat_map(|robot| &robot.chains) {
                let expiry = state.expiry_set.get_chain(&chain.id);
                let expired = expiry.get_ranges().iter().filter(|ranges| has_type(&ranges.types));
                windows.extend(expired.map(|ranges| (i64::MIN, ranges.received_before)));
                let erased = expiry.get_erased_ranges().iter().filter(|ranges| has_type(&ranges.types));
                windows.extend(erased.map(|ranges| (ranges.true_times.earliest, ranges.true_times.latest)));
            }
            let windows = Vec::from_iter(windows.into_iter().map(|(from, to)| Window { from, to }));
            self.files.remove_expired_rows(&state.expiry_set, &windows).await?;
            self.writer.enforced_set = Some(state.expiry_set.clone());
        }
        if std::mem::replace(&mut self.files.manifest.expiry_generation, state.tables.expiry_generation)
            != state.tables.expiry_generation
        {
            self.save_manifest().await?;
        }
        Ok(())
    }

    /// Records the events that have arrived after their time was scanned. Returns whether the stream has more.
    async fn read_stream(&mut self, now: i64) -> Result<bool, TableError> {
        let (start, mut types) = (Instant::now(), self.writer.table.types.clone());
        types.extend([system::BOOT, system::GENESIS].into_iter().chain(loss::iter_type_names()).map(str::to_owned));
        let filter = StreamFilter::new(Some(self.site.name.clone()), Vec::new(), types, &[], false)?;
        let scanned = Window { from: self.files.manifest.scanned_from, to: self.files.manifest.scanned_until };
        while start.elapsed() < WORK_DURATION {
            let cursor: StreamCursor = self.files.manifest.cursor.parse()?;
            let batch = self.queries.read_stream(&self.writer.components.transparency, &filter, &cursor).await?;
            for event in &batch.events {
                self.reopen_coverage(event, now);
                if self.writer.table.types.contains(&event.event_type)
                    && event.interval.overlaps(scanned)
                    && !self.writer.recent_hashes.contains(&event.hash.to_string())
                {
                    let window = Window { from: event.interval.earliest.max(0), to: event.interval.latest.min(now) };
                    let date = self.files.calendar.get_date(find_row_time(event.interval, now));
                    self.files.change_partition(date).add_late_event(&event.robot, window, now);
                }
            }
            // The stream cannot name the events that were saved during such a gap.
            let gap_starts = batch.gaps.iter().filter_map(|gap| gap.from.as_ref()?.parse::<jiff::Timestamp>().ok());
            if let Some(first_date) = gap_starts.min().map(|time| self.files.calendar.0.to_datetime(time).date()) {
                let dates = Vec::from_iter(self.files.manifest.partitions.range(first_date..).map(|(date, _)| *date));
                dates.into_iter().for_each(|date| self.files.request_rescan(date));
            }
            self.files.manifest.cursor = batch.cursor.to_string();
            if !batch.has_more {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Has the time scanned again whose coverage `event` can withdraw. A start ends its robot's suspension for every earlier
    /// window, and a declared loss reaches back as far as its type states.
    fn reopen_coverage(&mut self, event: &StreamEvent, now: i64) {
        let (robot, mut windows) = (&event.robot, Vec::new());
        if [system::BOOT, system::GENESIS].contains(&event.event_type.as_str()) {
            for (date, partition) in &mut self.files.manifest.partitions {
                windows.extend(partition.suspended_spans.remove(robot).map(|(from, to)| (*date, Window { from, to })));
            }
        } else if let Some(max_age_ns) = loss::find_max_age_ns(&event.event_type) {
            let from = event.entry_interval.earliest.saturating_sub_unsigned(max_age_ns);
            let window = Window { from, to: event.entry_interval.latest };
            for (date, partition) in &self.files.manifest.partitions {
                windows.extend(partition.find_lost_window(robot, window).map(|part| (*date, part)));
            }
        }
        for (date, window) in windows {
            self.files.change_partition(date).add_late_event(robot, window, now);
        }
    }

    /// Scans from the end of the scanned time up to `end`. Returns whether some of that is left.
    async fn scan_present(&mut self, end: i64) -> Result<bool, TableError> {
        let start = Instant::now();
        while self.files.manifest.scanned_until < end && start.elapsed() < WORK_DURATION {
            self.files.manifest.scanned_until = self.scan_forward(self.files.manifest.scanned_until + 1, end).await?;
        }
        Ok(self.files.manifest.scanned_until < end)
    }

    /// Scans one step of all robots, from `from` and within its date. Returns the end of that step, which is at most `end`.
    async fn scan_forward(&mut self, from: i64, end: i64) -> Result<i64, TableError> {
        let date = self.files.calendar.get_date(from);
        let to = end.min(from + self.writer.step_ns).min(self.files.calendar.get_window(date).to);
        self.scan_step(date, Window { from, to }).await.map(|()| to)
    }

    /// Scans the dates whose files were lost, and then backwards through the history. Returns whether some of that is left.
    async fn scan_history(&mut self) -> Result<bool, TableError> {
        let first_enrolment = self.state.robots.iter_site(self.site.id).map(|robot| robot.enrolled_at).min();
        let start = Instant::now();
        while start.elapsed() < WORK_DURATION {
            let Manifest { scanned_from, scanned_until, ref partitions, .. } = self.files.manifest;
            if let Some((date, from)) =
                partitions.iter().find_map(|(date, partition)| Some((*date, partition.rescan_from?)))
            {
                let end = scanned_until.min(self.files.calendar.get_window(date).to);
                let to = if from <= end { self.scan_forward(from, end).await? } else { end };
                // The step can have found another lost file, and so have started the date again.
                let rescan_from = &mut self.files.change_partition(date).rescan_from;
                *rescan_from =
                    rescan_from.and_then(|next| if next < from { Some(next) } else { (to < end).then_some(to + 1) });
            } else if scanned_from > 0 {
                let (to, date) = (scanned_from - 1, self.files.calendar.get_date(scanned_from - 1));
                let from = self.files.calendar.get_window(date).from.max(to - self.writer.step_ns);
                // Only the bounds of a boot without an anchor reach back before every enrolment.
                let from = if first_enrolment.is_none_or(|time| from <= time) { 0 } else { from };
                self.scan_step(date, Window { from, to }).await?;
                self.files.manifest.scanned_from = from;
            } else {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Scans `window` of `date` for all robots, and adapts the length of the next step.
    async fn scan_step(&mut self, date: Date, window: Window) -> Result<(), TableError> {
        let start = Instant::now();
        let scans = self.scan_window(Vec::new(), window).await?;
        let (now, partition) = (self.writer.components.get_time()?, self.files.change_partition(date));
        partition.extend_scanned_window(window);
        scans.iter().for_each(|(robot, scan)| partition.add_robot_scan(robot, scan, window, None, now));
        let step_ns = &mut self.writer.step_ns;
        if start.elapsed() > 2 * STEP_DURATION {
            *step_ns = (*step_ns / 2).max(NANOSECONDS_PER_SECOND);
        } else if start.elapsed() < STEP_DURATION / 2 && window.to - window.from >= *step_ns && window.from > 0 {
            *step_ns *= 2;
        }
        Ok(())
    }

    /// Scans the spans that have late events, and then the provisional ones that are due. Returns whether some are left.
    async fn scan_spans(&mut self, now: i64) -> Result<bool, TableError> {
        let (start, mut groups) = (Instant::now(), BTreeMap::<_, (Vec<String>, Window)>::new());
        for (&date, partition) in &self.files.manifest.partitions {
            let late_spans = partition.late_spans.iter().map(|(robot, &(from, to))| (false, robot, from, to));
            let due_spans = partition.provisional_spans.iter().filter(|(_, span)| span.due_at <= now);
            for (is_retry, robot, from, to) in
                late_spans.chain(due_spans.map(|(robot, span)| (true, robot, span.from, span.to)))
            {
                let key = (is_retry, date, from / SPAN_GROUPING_NS, to / SPAN_GROUPING_NS);
                let (robots, window) = groups.entry(key).or_insert((Vec::new(), Window { from, to }));
                *window = Window { from: window.from.min(from), to: window.to.max(to).max(from) };
                robots.push(robot.clone());
            }
        }
        for ((is_retry, date, ..), (robots, mut window)) in groups {
            if start.elapsed() >= WORK_DURATION {
                return Ok(true);
            }
            // The scan of a late span can have extended a provisional one.
            let spans = &self.files.manifest.partitions[&date].provisional_spans;
            for span in robots.iter().filter_map(|robot| spans.get(robot)).filter(|_| is_retry) {
                window = Window { from: window.from.min(span.from), to: window.to.max(span.to) };
            }
            let (mut scans, partition) =
                (self.scan_window(robots.clone(), window).await?, self.files.change_partition(date));
            for robot in robots {
                let previous = partition.provisional_spans.get(&robot).filter(|_| is_retry).cloned();
                match is_retry {
                    true => _ = partition.provisional_spans.remove(&robot),
                    false => _ = partition.late_spans.remove(&robot),
                }
                partition.add_robot_scan(
                    &robot,
                    &scans.remove(&robot).unwrap_or_default(),
                    window,
                    previous.as_ref(),
                    now,
                );
            }
        }
        Ok(false)
    }

    /// Adds the rows of `robots`, or of all robots, in `window`. Returns the robots whose result is incomplete or provisional.
    async fn scan_window(
        &mut self,
        mut robots: Vec<String>,
        window: Window,
    ) -> Result<BTreeMap<String, RobotScan>, TableError> {
        self.state = self.writer.components.control.get_state();
        // A rollback of the registry can have removed a robot.
        let (has_robots, site_id) = (!robots.is_empty(), self.site.id);
        let is_known = |name: &String| {
            self.state
                .robots
                .get_by_name(name)
                .is_some_and(|robot| robot.site_history.iter().any(|stay| stay.site == site_id))
        };
        robots.retain(is_known);
        if has_robots && robots.is_empty() {
            return Ok(BTreeMap::new());
        }
        let table = self.writer.table.clone();
        let selection =
            Selection { robots, types: table.types.clone(), ..Selection::new(&self.site.name, window.from, window.to) };
        let mut search = Search::new(vec![selection], None, &[], false, SearchOutput::Counts(Vec::new()))?;
        search.select_fields(&Vec::from_iter(table.fields.iter().map(|field| field.path.clone())))?;
        let ((sender, mut receiver), queries, columns) = (mpsc::channel(1), self.queries.clone(), self.columns.clone());
        let scan = queries.scan_table_rows(&search, &columns, sender);
        let write_rows = async {
            let (mut batches, mut byte_count, mut new_files) = (Vec::new(), 0, BTreeSet::new());
            loop {
                let message = receiver.recv().await;
                byte_count += message.as_ref().map_or(0, |message| message.len());
                batches.extend(message.as_ref().map(|message| self.columns.decode_batch(message)).transpose()?);
                let row_count: usize = batches.iter().map(|batch| batch.num_rows()).sum();
                if row_count >= FILE_ROW_COUNT
                    || byte_count >= MAX_BUFFERED_BYTES
                    || (message.is_none() && row_count > 0)
                {
                    let rows = self.convert_rows(std::mem::take(&mut batches)).await?;
                    let free_count = MAX_RECENT_HASHES - self.writer.recent_hashes.len();
                    self.writer.recent_hashes.extend(rows.iter_hashes().take(free_count).map(str::to_owned));
                    self.files.add_rows(rows, window.to, &mut new_files).await?;
                    byte_count = 0;
                }
                if message.is_none() {
                    return Ok::<_, TableError>(());
                }
            }
        };
        let (mut scans, ()) = futures::try_join!(async { Ok(scan.await?) }, write_rows)?;
        // An erasure withholds a late upload until its next evaluation, which can serve it.
        for (name, scan) in &mut scans {
            let mut chains = self.state.robots.get_by_name(name).into_iter().flat_map(|robot| &robot.chains);
            scan.is_provisional |= scan.reason.is_some()
                && chains.any(|chain| !self.state.expiry_set.get_chain(&chain.id).get_pending_erasures().is_empty());
        }
        Ok(scans)
    }

    /// Returns the unexpired rows of `batches`, with the table's types. If a value does not fit an inferred type, changes that
    /// type, which has the table built again.
    async fn convert_rows(&mut self, batches: Vec<arrow_array::RecordBatch>) -> Result<Rows, TableError> {
        let (components, field_types) = (self.writer.components.clone(), self.field_types.clone());
        let expiry_set = components.control.get_state().expiry_set.clone();
        let convert = move || {
            let batch = concat_batches(batches[0].schema_ref(), &batches)?;
            let rows = convert_fields(&batch, &field_types).map(|batch| Rows(batch).remove_expired(&expiry_set));
            rows.map_or_else(|mismatch| Ok(Err(mismatch)), |rows| rows.map(|(rows, _)| Ok(rows)))
        };
        let mismatch = match components.platform.run_blocking(WorkClass::Query, convert).await? {
            Ok(rows) => return Ok(rows),
            Err(mismatch) => mismatch,
        };
        let field_type = if self.field_types[mismatch.index].0 == FieldType::Float {
            mismatch.fitting_type
        } else {
            FieldType::Text
        };
        let (id, new_id) = (self.writer.table.id, u64::from_le_bytes(components.platform.generate_random()));
        let command =
            TableCommand::SetFieldType { id, new_id, index: mismatch.index, type_name: field_type.get_name().into() };
        components
            .control
            .propose(Command::Table(command))
            .await
            .map_err(|error| TableError::Control(error.to_string()))?;
        Err(TableError::Control("a value has changed the type of its column".into()))
    }
}
