//! Latency histograms that can be merged across threads and partitions.

use serde::{Deserialize, Serialize};

/// Buckets per power of two. A reported latency is at most 1/64 above the measured one.
const SUB_BUCKET_BITS: u32 = 6;

/// A log-linear histogram of latencies, with microsecond resolution.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LatencyHistogram {
    counts: Vec<u64>,
    max_us: u64,
}

/// Percentiles of one histogram, as they appear in the report.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LatencySummary {
    /// Number of samples.
    pub count: u64,
    /// Median.
    pub p50_ms: f64,
    /// 99th percentile.
    pub p99_ms: f64,
    /// Largest sample.
    pub max_ms: f64,
}

impl LatencyHistogram {
    /// Adds one sample; a negative `latency_ns` counts as zero.
    pub fn record_latency(&mut self, latency_ns: i64) {
        let latency_us = latency_ns.max(0) as u64 / 1_000;
        let shift = (latency_us | 1).ilog2().saturating_sub(SUB_BUCKET_BITS);
        let index = ((shift as usize) << SUB_BUCKET_BITS) + (latency_us >> shift) as usize;
        if index >= self.counts.len() {
            self.counts.resize(index + 1, 0);
        }
        self.counts[index] += 1;
        self.max_us = self.max_us.max(latency_us);
    }

    /// Adds all samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(count, other_count)| *count += other_count);
        self.max_us = self.max_us.max(other.max_us);
    }

    /// Returns the percentiles, which are zero if there are no samples.
    pub fn summarize(&self) -> LatencySummary {
        let count: u64 = self.counts.iter().sum();
        let get_percentile_ms = |percent: u64| {
            let mut cumulative_count = 0;
            let reaches_rank = |bucket_count: &u64| {
                cumulative_count += bucket_count;
                cumulative_count * 100 >= count * percent
            };
            let index = self.counts.iter().position(reaches_rank).unwrap_or(0);
            let shift = (index >> SUB_BUCKET_BITS).saturating_sub(1);
            let upper_bound_us = (((index - (shift << SUB_BUCKET_BITS)) as u64 + 1) << shift) - 1;
            upper_bound_us.min(self.max_us) as f64 / 1e3
        };
        LatencySummary {
            count,
            p50_ms: get_percentile_ms(50),
            p99_ms: get_percentile_ms(99),
            max_ms: self.max_us as f64 / 1e3,
        }
    }
}

/// Histograms indexed by site, slice or query class.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LatencySeries(pub Vec<LatencyHistogram>);

impl LatencySeries {
    /// Returns histogram `index`, and creates it if necessary.
    pub fn get_histogram(&mut self, index: usize) -> &mut LatencyHistogram {
        if index >= self.0.len() {
            self.0.resize_with(index + 1, LatencyHistogram::default);
        }
        &mut self.0[index]
    }

    /// Adds all samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(index, histogram)| self.get_histogram(index).merge(histogram));
    }

    /// Returns the percentiles of histogram `index`.
    pub fn summarize_one(&self, index: usize) -> LatencySummary {
        self.0.get(index).map(LatencyHistogram::summarize).unwrap_or_default()
    }

    /// Returns the percentiles over all histograms.
    pub fn summarize_all(&self) -> LatencySummary {
        let mut total = LatencyHistogram::default();
        self.0.iter().for_each(|histogram| total.merge(histogram));
        total.summarize()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_tight_upper_bounds() {
        let mut series = LatencySeries::default();
        for latency_ms in 1..=1_000 {
            series.get_histogram(latency_ms as usize % 3).record_latency(latency_ms * 1_000_000);
        }
        let summary = series.summarize_all();
        assert_eq!((summary.count, summary.max_ms), (1_000, 1_000.0));
        assert!((500.0..508.0).contains(&summary.p50_ms), "p50_ms={}", summary.p50_ms);
        assert!((990.0..=1_000.0).contains(&summary.p99_ms), "p99_ms={}", summary.p99_ms);
    }
}
