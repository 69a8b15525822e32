//! Numbers of a scenario file: constants or probability distributions.

use std::fmt;

use rand::Rng;
use rand_distr::{Distribution as _, Exp1, LogNormal, Normal, Pareto, Zipf};
use serde::de::{self, Deserializer, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, de::value};

/// A constant or a distribution, with optional bounds on its samples.
#[derive(Clone, Debug)]
pub struct Distribution {
    shape: Shape,
    minimum: f64,
    maximum: f64,
}

#[derive(Clone, Debug)]
enum Shape {
    Constant(f64),
    Uniform(f64, f64),
    Normal(Normal<f64>),
    LogNormal(LogNormal<f64>),
    Exponential(f64),
    Pareto(Pareto<f64>),
    Zipf(Zipf<f64>),
    Mixture(Weighted<MixtureComponent>),
    List(Vec<f64>),
}

impl Distribution {
    /// Returns a distribution whose every sample is `value`.
    pub fn constant(value: f64) -> Self {
        Self::unbounded(Shape::Constant(value))
    }

    /// Returns the uniform distribution between `low` and `high`.
    pub fn uniform(low: f64, high: f64) -> Self {
        Self::unbounded(Shape::Uniform(low, high))
    }

    fn unbounded(shape: Shape) -> Self {
        Self { shape, minimum: f64::MIN, maximum: f64::MAX }
    }

    /// Draws one sample.
    pub fn sample(&self, rng: &mut impl Rng) -> f64 {
        let value = match &self.shape {
            Shape::Constant(value) => *value,
            Shape::Uniform(low, high) => low + (high - low) * rng.random::<f64>(),
            Shape::Normal(normal) => normal.sample(rng),
            Shape::LogNormal(lognormal) => lognormal.sample(rng),
            Shape::Exponential(mean) => mean * rng.sample::<f64, _>(Exp1),
            Shape::Pareto(pareto) => pareto.sample(rng),
            Shape::Zipf(zipf) => zipf.sample(rng),
            Shape::Mixture(components) => components.choose(rng).value.sample(rng),
            Shape::List(values) => values[rng.random_range(0..values.len())],
        };
        value.clamp(self.minimum, self.maximum)
    }

    /// Draws one sample and rounds it to a count; negative samples give 0.
    pub fn sample_count(&self, rng: &mut impl Rng) -> usize {
        self.sample(rng).round() as usize
    }

    /// Draws one sample in seconds and returns it in nanoseconds.
    pub fn sample_seconds_as_ns(&self, rng: &mut impl Rng) -> i64 {
        super::seconds_to_ns(self.sample(rng))
    }

    /// Draws one sample in milliseconds and returns it in nanoseconds.
    pub fn sample_ms_as_ns(&self, rng: &mut impl Rng) -> i64 {
        super::seconds_to_ns(self.sample(rng) / 1e3)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DistributionTable {
    uniform: Option<[f64; 2]>,
    normal: Option<NormalParameters>,
    lognormal: Option<LogNormalParameters>,
    exponential: Option<ExponentialParameters>,
    pareto: Option<ParetoParameters>,
    zipf: Option<ZipfParameters>,
    mixture: Option<Weighted<MixtureComponent>>,
    list: Option<Vec<f64>>,
    min: Option<f64>,
    max: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NormalParameters {
    mean: f64,
    sigma: f64,
}

/// `mean` is the mean of the samples; `sigma` is the standard deviation of their logarithm.
type LogNormalParameters = NormalParameters;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExponentialParameters {
    mean: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ParetoParameters {
    scale: f64,
    shape: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ZipfParameters {
    count: f64,
    exponent: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct MixtureComponent {
    weight: f64,
    value: Distribution,
}

impl HasWeight for MixtureComponent {
    fn get_weight(&self) -> f64 {
        self.weight
    }
}

fn require_finite(name: &str, values: &[f64]) -> Result<(), String> {
    match values.iter().find(|value| !value.is_finite()) {
        Some(value) => Err(format!("{name} needs finite numbers, found {value}")),
        None => Ok(()),
    }
}

fn build_list(values: Vec<f64>) -> Result<Shape, String> {
    require_finite("list", &values)?;
    if values.is_empty() {
        return Err("list needs at least one value".into());
    }
    Ok(Shape::List(values))
}

impl DistributionTable {
    fn build_distribution(self) -> Result<Distribution, String> {
        let mut shapes = Vec::new();
        if let Some([low, high]) = self.uniform {
            require_finite("uniform", &[low, high, high - low])?;
            if low > high {
                return Err(format!("uniform bounds are reversed: low={low}, high={high}"));
            }
            shapes.push(Shape::Uniform(low, high));
        }
        if let Some(NormalParameters { mean, sigma }) = self.normal {
            require_finite("normal", &[mean])?;
            let normal = Normal::new(mean, sigma).map_err(|error| format!("normal: {error}"))?;
            shapes.push(Shape::Normal(normal));
        }
        if let Some(LogNormalParameters { mean, sigma }) = self.lognormal {
            let mu = mean.ln() - sigma * sigma / 2.0;
            if !mu.is_finite() {
                return Err(format!("lognormal needs mean > 0: mean={mean}, sigma={sigma}"));
            }
            let lognormal = LogNormal::new(mu, sigma).map_err(|error| format!("lognormal: {error}"))?;
            shapes.push(Shape::LogNormal(lognormal));
        }
        if let Some(ExponentialParameters { mean }) = self.exponential {
            require_finite("exponential", &[mean])?;
            shapes.push(Shape::Exponential(mean));
        }
        if let Some(ParetoParameters { scale, shape }) = self.pareto {
            let pareto = Pareto::new(scale, shape).map_err(|error| format!("pareto: {error}"))?;
            shapes.push(Shape::Pareto(pareto));
        }
        if let Some(ZipfParameters { count, exponent }) = self.zipf {
            require_finite("zipf", &[count, exponent])?;
            shapes.push(Shape::Zipf(Zipf::new(count, exponent).map_err(|error| format!("zipf: {error}"))?));
        }
        shapes.extend(self.mixture.map(Shape::Mixture));
        shapes.extend(self.list.map(build_list).transpose()?);
        let Ok([shape]) = <[Shape; 1]>::try_from(shapes) else {
            return Err("a distribution needs exactly one of uniform, normal, lognormal, exponential, \
                        pareto, zipf, mixture and list"
                .into());
        };
        let (minimum, maximum) = (self.min.unwrap_or(f64::MIN), self.max.unwrap_or(f64::MAX));
        require_finite("min and max", &[minimum, maximum])?;
        if minimum > maximum {
            return Err(format!("bounds are reversed: min={minimum}, max={maximum}"));
        }
        Ok(Distribution { shape, minimum, maximum })
    }
}

struct DistributionVisitor;

impl<'de> Visitor<'de> for DistributionVisitor {
    type Value = Distribution;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a number, a list of numbers or a distribution table")
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<Distribution, E> {
        self.visit_f64(value as f64)
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Distribution, E> {
        self.visit_f64(value as f64)
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<Distribution, E> {
        require_finite("a constant", &[value]).map_err(E::custom)?;
        Ok(Distribution::constant(value))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<Distribution, A::Error> {
        let values = Vec::deserialize(value::SeqAccessDeserializer::new(sequence))?;
        build_list(values).map(Distribution::unbounded).map_err(de::Error::custom)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Distribution, A::Error> {
        DistributionTable::deserialize(value::MapAccessDeserializer::new(map))?
            .build_distribution()
            .map_err(de::Error::custom)
    }
}

impl<'de> Deserialize<'de> for Distribution {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DistributionVisitor)
    }
}

/// An item of a [`Weighted`] list.
pub trait HasWeight {
    /// Returns the item's relative probability.
    fn get_weight(&self) -> f64;
}

/// A non-empty list from which items are drawn in proportion to their weights.
#[derive(Clone, Debug)]
pub struct Weighted<T> {
    items: Vec<T>,
    cumulative_weights: Vec<f64>,
}

impl<T: HasWeight> Weighted<T> {
    /// Builds the list. Fails if a weight is negative or their sum is not positive.
    pub fn new(items: Vec<T>) -> Result<Self, String> {
        let mut total = 0.0;
        let mut cumulative_weights = Vec::with_capacity(items.len());
        for weight in items.iter().map(T::get_weight) {
            if !(weight.is_finite() && weight >= 0.0) {
                return Err(format!("weight must be finite and at least 0, found {weight}"));
            }
            total += weight;
            cumulative_weights.push(total);
        }
        if total <= 0.0 {
            return Err("a weighted list needs at least one item with weight > 0".into());
        }
        Ok(Self { items, cumulative_weights })
    }
}

impl<T> Weighted<T> {
    /// Returns a list of one item.
    pub fn single(item: T) -> Self {
        Self { items: vec![item], cumulative_weights: vec![1.0] }
    }

    /// Draws the index of one item.
    pub fn choose_index(&self, rng: &mut impl Rng) -> usize {
        let last_index = self.items.len() - 1;
        let point = rng.random::<f64>() * self.cumulative_weights[last_index];
        self.cumulative_weights.partition_point(|&weight| weight <= point).min(last_index)
    }

    /// Draws one item.
    pub fn choose(&self, rng: &mut impl Rng) -> &T {
        &self.items[self.choose_index(rng)]
    }

    /// Returns all items in file order.
    pub fn as_slice(&self) -> &[T] {
        &self.items
    }
}

impl<'de, T: Deserialize<'de> + HasWeight> Deserialize<'de> for Weighted<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(Vec::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    fn parse_distribution(text: &str) -> Result<Distribution, String> {
        let value: toml::Value = text.parse().unwrap();
        value.try_into().map_err(|error: toml::de::Error| error.to_string())
    }

    #[test]
    fn sample_means_match_parameters() {
        for (text, expected_mean) in [
            ("7", 7.0),
            ("[1, 2, 6]", 3.0),
            ("{ uniform = [2, 4] }", 3.0),
            ("{ normal = { mean = 5, sigma = 2 } }", 5.0),
            ("{ lognormal = { mean = 400, sigma = 1 } }", 400.0),
            ("{ exponential = { mean = 9 } }", 9.0),
            ("{ pareto = { scale = 2, shape = 3 } }", 3.0),
            ("{ zipf = { count = 2, exponent = 1 } }", 4.0 / 3.0),
            ("{ mixture = [{ weight = 3, value = 0 }, { weight = 1, value = [8] }] }", 2.0),
            ("{ uniform = [0, 4], min = 2, max = 2 }", 2.0),
        ] {
            let distribution = parse_distribution(text).unwrap();
            let mut rng = SmallRng::seed_from_u64(1);
            let mean = (0..200_000).map(|_| distribution.sample(&mut rng)).sum::<f64>() / 200_000.0;
            assert!((mean / expected_mean - 1.0).abs() < 0.02, "{text}: mean={mean}");
        }
    }

    #[test]
    fn rejects_invalid_parameters() {
        for (text, expected_message) in [
            ("{ uniform = [4, 2] }", "reversed"),
            ("{ gaussian = 1 }", "gaussian"),
            ("{ min = 1 }", "exactly one"),
            ("[]", "at least one"),
            ("nan", "finite"),
            ("{ lognormal = { mean = 0, sigma = 1 } }", "mean > 0"),
            ("{ mixture = [{ weight = 0, value = 1 }] }", "weight > 0"),
        ] {
            let message = parse_distribution(text).unwrap_err();
            assert!(message.contains(expected_message), "{text}: {message}");
        }
    }
}
