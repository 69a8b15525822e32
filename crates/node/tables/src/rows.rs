//! The rows of one file of a table, or of one part of a scan.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use arrow_array::cast::AsArray;
use arrow_array::types::{TimestampNanosecondType, UInt64Type};
use arrow_array::{BooleanArray, RecordBatch, StringArray, UInt32Array};
use arrow_schema::ArrowError;
use arrow_select::concat::concat_batches;
use arrow_select::filter::filter_record_batch;
use arrow_select::take::take_record_batch;
use bytes::Bytes;
use cbb_convert::{ScanEncoder, ScanFormat};
use cbb_evidence::{Interval, Window};
use cbb_expiry::{ErasedRanges, ExpirySet};
use cbb_format::ChainId;
use jiff::civil::Date;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::TableError;
use crate::manifest::Calendar;

/// A batch with the columns of a table. No two rows have the same hash.
#[derive(Clone)]
pub(crate) struct Rows(pub(crate) RecordBatch);

/// For the hash of each row of a scan: its index, and whether a file has been found to hold it.
pub(crate) struct UnplacedRows(HashMap<String, (u32, bool)>);

impl Rows {
    /// Fails unless `bytes` are a file with the schema of `template`.
    pub(crate) fn decode_file(bytes: Bytes, template: &Self) -> Result<Self, TableError> {
        let reader = ParquetRecordBatchReaderBuilder::try_new(bytes)?.with_batch_size(1 << 20).build()?;
        let convert_batch = |batch: RecordBatch| RecordBatch::try_new(template.0.schema(), batch.columns().to_vec());
        let batches = reader.map(|batch| convert_batch(batch?)).collect::<Result<Vec<_>, _>>()?;
        Ok(Self(concat_batches(template.0.schema_ref(), &batches)?))
    }

    pub(crate) fn encode_file(&self) -> Result<Vec<u8>, TableError> {
        let encode = || {
            let (encoder, mut writer) = ScanEncoder::start_file(ScanFormat::Parquet, self.0.schema())?;
            let row_group = writer.append_part(encoder.encode_part(std::slice::from_ref(&self.0))?)?;
            Ok([row_group, writer.finish_file(None)?].concat())
        };
        encode().map_err(|error: cbb_convert::ExportError| ArrowError::ExternalError(error.into()).into())
    }

    pub(crate) fn get_count(&self) -> usize {
        self.0.num_rows()
    }

    fn get_texts(&self, name: &str) -> &StringArray {
        self.0[name].as_string()
    }

    pub(crate) fn iter_hashes(&self) -> impl Iterator<Item = &str> {
        self.get_texts("hash").iter().flatten()
    }

    pub(crate) fn iter_intervals(&self) -> impl Iterator<Item = Interval> {
        let [earliest, latest] =
            ["earliest", "latest"].map(|name| self.0[name].as_primitive::<TimestampNanosecondType>().values());
        earliest.iter().zip(latest).map(|(earliest, latest)| Interval::new(*earliest, *latest))
    }

    /// Returns the smallest interval that contains the intervals of all rows. The interval is empty if there is no row.
    pub(crate) fn get_bounds(&self) -> Interval {
        self.iter_intervals().fold(Interval::new(i64::MAX, i64::MIN), Interval::enclose)
    }

    pub(crate) fn concatenate(&self, other: &Self) -> Result<Self, ArrowError> {
        concat_batches(self.0.schema_ref(), [&self.0, &other.0]).map(Self)
    }

    fn take_rows(&self, indexes: Vec<u32>) -> Result<Self, ArrowError> {
        take_record_batch(&self.0, &UInt32Array::from(indexes)).map(Self)
    }

    /// Returns the rows whose types have not expired at their sequences, and the robots of the others.
    /// A retained event never expires.
    pub(crate) fn remove_expired(&self, expiry_set: &ExpirySet) -> Result<(Self, BTreeSet<String>), ArrowError> {
        if expiry_set.is_empty() {
            return Ok((self.clone(), BTreeSet::new()));
        }
        let (chains, types, robots) = (self.get_texts("chain"), self.get_texts("type"), self.get_texts("robot"));
        let (sequences, mut expired_robots) = (self.0["sequence"].as_primitive::<UInt64Type>(), BTreeSet::new());
        let retained_flags = self.0["retained"].as_boolean();
        let is_kept = |(row, interval): (usize, Interval)| {
            let Some(chain) = chains.value(row).parse::<ChainId>().ok().filter(|_| !retained_flags.value(row)) else {
                return true;
            };
            let (expiry, sequence, event_type) = (expiry_set.get_chain(&chain), sequences.value(row), types.value(row));
            let is_erased = |ranges: &ErasedRanges| {
                let window = Window { from: ranges.true_times.earliest, to: ranges.true_times.latest };
                ranges.sequences.contains(sequence) && ranges.types.contains(event_type) && interval.overlaps(window)
            };
            let has_expired = expiry.get_erased_ranges().iter().any(is_erased)
                || expiry
                    .get_ranges()
                    .iter()
                    .any(|range| range.sequences.contains(sequence) && range.types.contains(event_type));
            expired_robots.extend(has_expired.then(|| robots.value(row)));
            !has_expired
        };
        let rows = filter_record_batch(
            &self.0,
            &BooleanArray::from(Vec::from_iter(self.iter_intervals().enumerate().map(is_kept))),
        )?;
        Ok((Self(rows), expired_robots.into_iter().map(str::to_owned).collect()))
    }

    pub(crate) fn list_unplaced_rows(&self) -> UnplacedRows {
        UnplacedRows(self.iter_hashes().zip(0..).map(|(hash, index)| (hash.to_owned(), (index, false))).collect())
    }

    /// Returns the rows of `file`, with these rows in place of those that have their hashes, or `None` if that changes
    /// nothing. A row that an earlier file has taken from `unplaced` is dropped.
    pub(crate) fn replace_in_file(&self, file: &Self, unplaced: &mut UnplacedRows) -> Result<Option<Self>, ArrowError> {
        let (mut indexes, mut replaced_count) = (Vec::new(), 0);
        for (hash, file_index) in file.iter_hashes().zip(self.get_count() as u32..) {
            match unplaced.0.get_mut(hash) {
                None => indexes.push(file_index),
                Some((index, is_placed)) => {
                    indexes.extend((!std::mem::replace(is_placed, true)).then_some(*index));
                    replaced_count += 1;
                }
            }
        }
        let rows = (replaced_count > 0).then(|| self.concatenate(file)?.take_rows(indexes)).transpose()?;
        Ok(rows.filter(|rows| rows.0 != file.0))
    }

    /// Returns the rows that are still `unplaced`, by the date of the middle of their bounds. A side without a bound
    /// does not count, and `default_time` stands for both.
    pub(crate) fn group_by_date(
        &self,
        unplaced: &UnplacedRows,
        calendar: &Calendar,
        default_time: i64,
    ) -> Result<BTreeMap<Date, Self>, ArrowError> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for ((hash, interval), index) in self.iter_hashes().zip(self.iter_intervals()).zip(0..) {
            if unplaced.0[hash] == (index, false) {
                groups.entry(calendar.get_date(find_row_time(interval, default_time))).or_default().push(index);
            }
        }
        groups.into_iter().map(|(date, indexes)| Ok((date, self.take_rows(indexes)?))).collect()
    }
}

/// Returns the time that decides the date of an event within `interval`.
pub(crate) fn find_row_time(Interval { earliest, latest }: Interval, default_time: i64) -> i64 {
    match (earliest > 0, latest < i64::MAX) {
        (true, true) => earliest.midpoint(latest),
        (true, false) => earliest,
        (false, true) => latest,
        (false, false) => default_time,
    }
}
