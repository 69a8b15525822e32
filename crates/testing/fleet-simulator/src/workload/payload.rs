//! Payload generators. A payload is a pure function of its random stream, so the audit regenerates
//! it instead of storing it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::{Rng, RngCore, rngs::SmallRng};

use crate::scenario::distribution::{Distribution, Weighted};
use crate::scenario::settings::{PayloadKind, PayloadSettings, PayloadSource};
use crate::scenario::{ScenarioError, require};

/// Payloads are generated in whole fields or words and then truncated; this bounds the excess.
const OVERRUN_BYTES: usize = 64;
/// Period of the random runs in a `compressible` payload.
const COMPRESSIBLE_PERIOD_BYTES: usize = 256;

/// JSON fields as (text before the value, random digits, text after them).
const JSON_FIELDS: [(&str, usize, &str); 16] = [
    (r#","position":{"x":1"#, 2, ".25"),
    (r#","y":4"#, 2, ".5}"),
    (r#","velocity":{"linear":1."#, 2, ""),
    (r#","angular":0.0"#, 1, "}"),
    (r#","battery":{"charge":8"#, 1, r#","charging":false}"#),
    (r#","operating_mode":"AUTOMATIC","order":7"#, 2, ""),
    (r#","obstacle_distance":2."#, 2, ""),
    (r#","localization_score":0.9"#, 1, ""),
    (r#","motor_current":[3."#, 1, ",3.5]"),
    (r#","safety":{"e_stop":"NONE","field":"#, 1, "}"),
    (r#","load":{"type":"EPAL","weight":3"#, 2, "}"),
    (r#","last_node":"n-1"#, 2, "\""),
    (r#","temperature":4"#, 1, ".5"),
    (r#","wifi":{"rssi":-6"#, 1, r#","roaming":false}"#),
    (r#","planner":{"state":"FOLLOWING","cost":1"#, 2, "}"),
    (r#","errors":[],"uptime":86"#, 2, ""),
];

/// The messages of MCAP files, loaded once per path.
#[derive(Default)]
pub struct RecordingCache(BTreeMap<PathBuf, Arc<Vec<Vec<u8>>>>);

impl RecordingCache {
    fn load_messages(&mut self, path: PathBuf) -> Result<Arc<Vec<Vec<u8>>>, ScenarioError> {
        if let Some(messages) = self.0.get(&path) {
            return Ok(messages.clone());
        }
        let bytes = std::fs::read(&path).map_err(|source| ScenarioError::Read { path: path.clone(), source })?;
        let messages: Vec<Vec<u8>> = mcap::MessageStream::new(&bytes)
            .and_then(|stream| stream.map(|message| Ok(message?.data.into_owned())).collect())
            .map_err(|error| ScenarioError::Invalid(format!("{} is not valid MCAP: {error}", path.display())))?;
        require!(!messages.is_empty(), "{} has no messages", path.display());
        Ok(self.0.entry(path).or_insert(Arc::new(messages)).clone())
    }
}

/// Resolves `file`, which starts with `$CBB_TEST_DATA` or is relative to the directory of `scenario_path`.
fn resolve_path(file: &Path, scenario_path: &Path) -> Result<PathBuf, ScenarioError> {
    let Ok(relative_path) = file.strip_prefix("$CBB_TEST_DATA") else {
        return Ok(scenario_path.parent().unwrap_or(Path::new("")).join(file));
    };
    let create_error = || ScenarioError::Invalid(format!("CBB_TEST_DATA is not set, but {} needs it", file.display()));
    Ok(Path::new(&std::env::var_os("CBB_TEST_DATA").ok_or_else(create_error)?).join(relative_path))
}

enum Generator {
    Json,
    Numbers,
    Random,
    Compressible { random_bytes_per_period: usize },
    Recording(Arc<Vec<Vec<u8>>>),
}

/// Generates the payloads that one [`PayloadSettings`] describes.
pub struct PayloadGenerator {
    size_bytes: Distribution,
    sources: Weighted<PayloadSource>,
    generators: Vec<Generator>,
}

impl PayloadGenerator {
    /// Builds the generator of the scenario at `scenario_path`.
    pub fn new(
        settings: &PayloadSettings,
        scenario_path: &Path,
        recordings: &mut RecordingCache,
    ) -> Result<Self, ScenarioError> {
        let mut generators = Vec::new();
        for source in settings.generators.as_slice() {
            generators.push(match (source.kind, source.ratio, &source.file) {
                (PayloadKind::Json, None, None) => Generator::Json,
                (PayloadKind::Numbers, None, None) => Generator::Numbers,
                (PayloadKind::Random, None, None) => Generator::Random,
                (PayloadKind::Compressible, Some(ratio), None) => {
                    require!(ratio >= 1.0, "payload ratio must be at least 1, found {ratio}");
                    let random_bytes_per_period = (COMPRESSIBLE_PERIOD_BYTES as f64 / ratio).ceil() as usize;
                    Generator::Compressible { random_bytes_per_period }
                }
                (PayloadKind::Mcap, None, Some(file)) => {
                    Generator::Recording(recordings.load_messages(resolve_path(file, scenario_path)?)?)
                }
                (kind, ..) => {
                    return Err(ScenarioError::Invalid(format!(
                        "payload generator {kind:?}: `ratio` is required by and limited to `compressible`, \
                         and `file` is required by and limited to `mcap`"
                    )));
                }
            });
        }
        Ok(Self { size_bytes: settings.size_bytes.clone(), sources: settings.generators.clone(), generators })
    }

    /// Replaces the contents of `output` with one payload. Consecutive values of `position` select
    /// consecutive messages of a recording.
    pub fn generate_payload(&self, rng: &mut SmallRng, position: u64, output: &mut Vec<u8>) {
        let size = self.size_bytes.sample_count(rng).min(cbb_format::limits::MAX_PAYLOAD_BYTES);
        output.clear();
        output.reserve(size + OVERRUN_BYTES);
        match &self.generators[self.sources.choose_index(rng)] {
            Generator::Json => write_json(rng, size, output),
            Generator::Numbers => write_numbers(rng, size, output),
            Generator::Random => write_random(rng, size, output),
            Generator::Compressible { random_bytes_per_period } => {
                while output.len() < size {
                    let period_end = size.min(output.len() + COMPRESSIBLE_PERIOD_BYTES);
                    let random_length = (period_end - output.len()) * random_bytes_per_period;
                    write_random(rng, output.len() + random_length.div_ceil(COMPRESSIBLE_PERIOD_BYTES), output);
                    output.resize(period_end, 0);
                }
            }
            Generator::Recording(messages) => {
                output.extend_from_slice(&messages[(position % messages.len() as u64) as usize]);
            }
        }
    }
}

/// Appends random bytes until `output` is `size` bytes long.
fn write_random(rng: &mut SmallRng, size: usize, output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(size, 0);
    rng.fill_bytes(&mut output[start..]);
}

/// Writes a random 8-byte stamp, then 16-bit range samples with plateaus, like a laser scan.
fn write_numbers(rng: &mut SmallRng, size: usize, output: &mut Vec<u8>) {
    output.extend_from_slice(&rng.next_u64().to_le_bytes());
    let mut sample = rng.random_range(0x0400..0x0800_u16);
    while output.len() < size {
        let bits = rng.next_u64();
        sample = sample.wrapping_add((bits & 0x3f) as u16).wrapping_sub(0x20);
        let plateau = (u128::from(sample) * 0x0001_0001_0001_0001_0001_0001_0001_0001).to_le_bytes();
        let end = output.len() + 2 * (1 + (bits >> 8 & 7) as usize);
        output.extend_from_slice(&plateau);
        output.truncate(end);
    }
    output.truncate(size);
}

/// Writes a JSON object of exactly `size` bytes. Sizes too small for one get random bytes.
fn write_json(rng: &mut SmallRng, size: usize, output: &mut Vec<u8>) {
    const HEX_DIGITS: &[u8; 16] = b"0123456789abcdef";
    const MINIMUM_SIZE: usize = r#"[{"id":"0123456789abcdef"}]"#.len();
    if size < MINIMUM_SIZE {
        return write_random(rng, size, output);
    }
    let id = rng.next_u64();
    output.extend_from_slice(br#"[{"id":""#);
    output.extend((0..16).map(|index| HEX_DIGITS[(id >> (4 * index) & 15) as usize]));
    output.push(b'"');
    // Fields 0..4 form two nested objects, so the text can only be closed after an odd one of them.
    let mut closable_length = output.len();
    'records: loop {
        let mut bits = u128::from(rng.next_u64()) << 64 | u128::from(rng.next_u64());
        for (index, (prefix, digit_count, suffix)) in JSON_FIELDS.iter().enumerate() {
            output.extend_from_slice(prefix.as_bytes());
            for _ in 0..*digit_count {
                output.push(b'0' + (bits & 7) as u8);
                bits >>= 3;
            }
            output.extend_from_slice(suffix.as_bytes());
            if output.len() + 2 > size {
                break 'records;
            }
            if index != 0 && index != 2 {
                closable_length = output.len();
            }
        }
        output.extend_from_slice(br#"},{"valid":true"#);
    }
    output.truncate(closable_length);
    output.extend_from_slice(b"}]");
    output.resize(size, b' ');
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    fn generate_payloads(settings_text: &str, count: u64) -> Vec<Vec<u8>> {
        let settings: PayloadSettings = toml::from_str(settings_text).unwrap();
        let generator = PayloadGenerator::new(&settings, Path::new(""), &mut RecordingCache::default()).unwrap();
        let generate = |index| {
            let mut payload = Vec::new();
            generator.generate_payload(&mut SmallRng::seed_from_u64(index), index, &mut payload);
            payload
        };
        (0..count).map(generate).collect()
    }

    fn measure_ratio(payloads: &[Vec<u8>], payloads_per_block: usize) -> f64 {
        let compress = |block: &[Vec<u8>]| zstd::bulk::compress(&block.concat(), 1).unwrap().len();
        let compressed_size: usize = payloads.chunks(payloads_per_block).map(compress).sum();
        payloads.iter().map(Vec::len).sum::<usize>() as f64 / compressed_size as f64
    }

    #[test]
    fn default_mix_is_unique_and_compresses_about_three_times() {
        let payloads = generate_payloads("size_bytes = { lognormal = { mean = 400, sigma = 1 }, min = 16 }", 20_000);
        assert_eq!(payloads.iter().collect::<BTreeSet<_>>().len(), payloads.len());
        let (backlog_ratio, live_ratio) = (measure_ratio(&payloads, 600), measure_ratio(&payloads, 15));
        println!("backlog_ratio={backlog_ratio}, live_ratio={live_ratio}");
        assert!((2.8..3.3).contains(&backlog_ratio), "backlog_ratio={backlog_ratio}");
        assert!((2.0..3.0).contains(&live_ratio), "live_ratio={live_ratio}");
    }

    #[test]
    fn compressible_generator_follows_its_ratio() {
        for expected_ratio in [1.0, 1.5, 6.0] {
            let text = format!("generators = [{{ kind = 'compressible', ratio = {expected_ratio} }}]");
            let ratio = measure_ratio(&generate_payloads(&text, 3_000), 600);
            assert!((ratio / expected_ratio - 1.0).abs() < 0.15, "ratio={ratio}, expected={expected_ratio}");
        }
    }

    #[test]
    fn payloads_have_the_requested_size_and_json_is_valid() {
        for size in 0..1_500 {
            for kind in ["json", "numbers", "random"] {
                let text = format!("size_bytes = {size}\ngenerators = [{{ kind = '{kind}' }}]");
                let payload = generate_payloads(&text, 1).remove(0);
                assert_eq!(payload.len(), size, "kind={kind}");
                if kind == "json" && size >= 27 {
                    serde_json::from_slice::<serde_json::Value>(&payload).unwrap();
                }
            }
        }
    }
}
