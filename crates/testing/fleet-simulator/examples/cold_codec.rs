//! Measures the bytes and the CPU time of the cold block encoding, and of its alternatives.
//!
//! `cargo run --release -p cbb-fleet-simulator --example cold_codec -- [FILE.mcap]`. Events come from the
//! recording, or else from the generators of `scenarios/steady.toml`.

#![allow(clippy::disallowed_methods, reason = "measures a real machine")]

use std::path::Path;
use std::time::Instant;

use cbb_archive::BlockCodec;
use cbb_fleet_simulator::{PayloadGenerator, RecordingCache};
use cbb_format::{
    ChainId, Compression, DecodedSegment, Entry, Hash, Header, Payload, RobotId, SaltSeed, SealBody, Segment,
    SegmentBuilder, SigningKey, StoredRecord, StreamClass, StreamKey, Summary,
};
use cbb_storage::cold::ObjectBuilder;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SEAL_INTERVAL_NS: u64 = 100_000_000;
const REPEAT_COUNT: usize = 5;

struct Event {
    time_ns: u64,
    event_type: String,
    payload: Vec<u8>,
}

fn main() -> anyhow::Result<()> {
    let events = std::env::args().nth(1).map_or_else(generate_events, read_recording)?;
    // Dictionaries are trained on the first fifth, and everything is measured on the rest.
    let (training_events, events) = events.split_at(events.len() / 5);
    let payloads: Vec<u8> = events.iter().flat_map(|event| &event.payload).copied().collect();
    println!("{} events of {} B; B and median ns per event", events.len(), payloads.len() / events.len());

    let samples: Vec<_> = training_events.iter().map(|event| &event.payload).collect();
    let dictionary = zstd::dict::from_samples(&samples, 32 << 10)?;
    for (block_kib, dictionary) in [(64, &[][..]), (64, &dictionary), (512, &[]), (512, &dictionary)] {
        let mut compressor = zstd::bulk::Compressor::with_dictionary(3, dictionary)?;
        let label = format!("payloads {block_kib}K, dictionary {}K", dictionary.len() >> 10);
        report_encoding(&label, events.len(), || {
            payloads.chunks(block_kib << 10).map(|block| compressor.compress(block).unwrap().len()).sum()
        });
    }

    let records = build_records(events)?;
    report_encoding("hot records", events.len(), || records.iter().map(StoredRecord::get_length).sum());
    let default = BlockCodec::new(7);
    for (label, codec) in [
        ("cold", default),
        ("cold untransformed", BlockCodec { transforms: false, ..default }),
        ("cold level 1", BlockCodec { level: 1, ..default }),
        ("cold level 6", BlockCodec { level: 6, ..default }),
        ("cold level 12", BlockCodec { level: 12, ..default }),
        ("cold 128K", BlockCodec { block_bytes: 128 << 10, ..default }),
        ("cold 2048K", BlockCodec { block_bytes: 2 << 20, ..default }),
    ] {
        report_encoding(label, events.len(), || {
            let mut object = ObjectBuilder::new(1);
            codec.encode_records(records.clone()).into_iter().for_each(|block| object.push_block(block));
            object.finish_extent(1, |_| 0);
            object.get_length()
        });
    }
    Ok(())
}

/// Prints the size that `encode` returns and its time, both divided by `event_count`.
fn report_encoding(label: &str, event_count: usize, mut encode: impl FnMut() -> usize) {
    let mut runs: [_; REPEAT_COUNT] = std::array::from_fn(|_| {
        let start = Instant::now();
        (encode(), start.elapsed())
    });
    runs.sort_unstable();
    let (byte_count, duration) = runs[REPEAT_COUNT / 2];
    println!("{label}: {:.1} {}", byte_count as f64 / event_count as f64, duration.as_nanos() / event_count as u128);
}

fn read_recording(path: String) -> anyhow::Result<Vec<Event>> {
    let bytes = std::fs::read(path)?;
    let convert = |message: mcap::Message<'_>| Event {
        time_ns: message.log_time,
        event_type: message.channel.topic.clone(),
        payload: message.data.into_owned(),
    };
    let mut events: Vec<_> =
        mcap::MessageStream::new(&bytes)?.map(|message| message.map(convert)).collect::<Result<_, _>>()?;
    events.sort_by_key(|event| event.time_ns);
    Ok(events)
}

fn generate_events() -> anyhow::Result<Vec<Event>> {
    let settings = toml::from_str("size_bytes = { lognormal = { mean = 400, sigma = 1 }, min = 16 }")?;
    let generator = PayloadGenerator::new(&settings, Path::new(""), &mut RecordingCache::default())?;
    let (mut rng, mut time_ns) = (SmallRng::seed_from_u64(1), 1 << 60);
    let generate = |position| {
        let mut payload = Vec::new();
        generator.generate_payload(&mut rng, position, &mut payload);
        time_ns += rng.random_range(1..13_333_333);
        Event { time_ns, event_type: format!("type-{}", rng.random_range(0..5)), payload }
    };
    Ok((0..100_000).map(generate).collect())
}

/// Seals `events` as a live robot does.
fn build_records(events: &[Event]) -> anyhow::Result<Vec<StoredRecord>> {
    let (key, chain) = (SigningKey::from_seed([1; 32]), ChainId([2; 32]));
    let stream = StreamKey { robot: RobotId(1), chain, class: StreamClass::Sealed };
    let (mut header, mut hash) = (Header { sequence: 1, ..Header::default() }, Hash([3; 32]));
    let (mut records, mut decoded) = (Vec::new(), DecodedSegment::default());
    for batch in events.chunk_by(|left, right| left.time_ns / SEAL_INTERVAL_NS == right.time_ns / SEAL_INTERVAL_NS) {
        let mut builder = SegmentBuilder::new(chain, header.sequence + 1, hash);
        header.durable_count = header.sequence + 1;
        for Event { time_ns, event_type, payload } in batch {
            header.sequence += 1;
            (header.monotonic_time, header.wall_time) = (time_ns - events[0].time_ns, *time_ns as i64);
            header.hlc = (header.hlc + 1).max(time_ns - header.monotonic_time / 5_000);
            let payload = Payload::Seeded { seed: SaltSeed::derive(&chain.0, header.sequence), bytes: payload };
            let entry = Entry { header, event_type, zone: "", source: "", subjects: &[], citations: &[], payload };
            hash = entry.compute_hash(&hash);
            builder.push_entry(&entry);
        }
        let seal = SealBody {
            boot: header.boot,
            monotonic_time: header.monotonic_time,
            ..SealBody::new(chain, header.sequence, hash)
        };
        builder.push_seal(&seal.sign(&key));
        let segment = Segment::parse(builder.finish(Compression::default()))?;
        decoded.decode(&segment)?;
        let summary = Summary::extract(stream, &segment, &decoded, header.wall_time, |_| true);
        records.push(StoredRecord::new(summary, &segment, &decoded, Some(7)));
    }
    Ok(records)
}
