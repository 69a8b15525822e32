//! The open-loop schedule of one robot's events.

use rand::{Rng, rngs::SmallRng};
use rand_distr::Exp1;

use crate::scenario::seconds_to_ns;
use crate::scenario::settings::{ArrivalProcess, EmissionSettings};

/// Highest rate of one robot; it keeps intervals from rounding to zero.
const MAX_RATE_HZ: f64 = 1e7;

/// The time of a robot's next event, in run time.
pub struct Arrivals {
    rate_hz: f64,
    next_time_ns: i64,
    burst_size: usize,
    remaining_burst_count: usize,
}

impl Arrivals {
    /// Starts a schedule of `rate_hz` events per second at `now_ns`.
    pub fn new(settings: &EmissionSettings, rate_hz: f64, now_ns: i64, rng: &mut SmallRng) -> Self {
        let rate_hz = rate_hz.min(MAX_RATE_HZ);
        let mut arrivals = Self { rate_hz, next_time_ns: now_ns, burst_size: 1, remaining_burst_count: 0 };
        if rate_hz <= 0.0 {
            arrivals.next_time_ns = i64::MAX;
        } else if settings.process == ArrivalProcess::Periodic {
            let period_ns = seconds_to_ns(1.0 / rate_hz);
            let phase_ns = match &settings.phase_ms {
                Some(phase_ms) => phase_ms.sample_ms_as_ns(rng),
                None => rng.random_range(0..period_ns),
            };
            arrivals.next_time_ns += (phase_ns - now_ns).rem_euclid(period_ns);
        } else {
            arrivals.advance(settings, rng);
        }
        arrivals
    }

    /// Returns the time of the next event, or `i64::MAX` if the rate is zero.
    pub fn get_next_time_ns(&self) -> i64 {
        self.next_time_ns
    }

    /// Moves to the following event.
    pub fn advance(&mut self, settings: &EmissionSettings, rng: &mut SmallRng) {
        let interval_count = match settings.process {
            ArrivalProcess::Periodic => 1.0,
            ArrivalProcess::Poisson => rng.sample(Exp1),
            ArrivalProcess::Bursty if self.remaining_burst_count > 0 => {
                self.remaining_burst_count -= 1;
                0.0
            }
            ArrivalProcess::Bursty => {
                self.burst_size = settings.burst_size.sample_count(rng).max(1);
                self.remaining_burst_count = self.burst_size - 1;
                self.burst_size as f64 * rng.sample::<f64, _>(Exp1)
            }
        };
        self.next_time_ns = self.next_time_ns.saturating_add(seconds_to_ns(interval_count / self.rate_hz));
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn every_process_keeps_its_mean_rate() {
        for process in ["periodic", "poisson", "bursty"] {
            let settings: EmissionSettings = toml::from_str(&format!("process = '{process}'")).unwrap();
            let mut rng = SmallRng::seed_from_u64(1);
            let mut arrivals = Arrivals::new(&settings, 150.0, 0, &mut rng);
            (0..300_000).for_each(|_| arrivals.advance(&settings, &mut rng));
            let rate_hz = 300_000.0 / (arrivals.get_next_time_ns() as f64 / 1e9);
            assert!((rate_hz - 150.0).abs() < 3.0, "process={process}, rate_hz={rate_hz}");
        }
    }

    #[test]
    fn periodic_events_align_to_their_phase() {
        let settings: EmissionSettings = toml::from_str("process = 'periodic'\nphase_ms = 30").unwrap();
        let arrivals = Arrivals::new(&settings, 10.0, -1_234_000_000, &mut SmallRng::seed_from_u64(1));
        assert_eq!(arrivals.get_next_time_ns(), -1_170_000_000);
    }
}
