//! Measures the CPU time of each stage of segment verification on one core.
//!
//! `cargo run --release -p cbb-fleet-simulator --example verification -- SUBJECT [FILE.mcap]`, where SUBJECT is
//! `backlog`, `live`, `hashes`, `signatures` or `codecs`. Payloads come from the recording, or else
//! from the generators of `scenarios/steady.toml`.

#![allow(clippy::disallowed_methods, reason = "measures a real machine")]

use std::hint::black_box;
use std::path::Path;

use bytes::Bytes;
use cbb_crypto::{HashBackend, Message, SignatureBackend, SignedMessage, sha256};
use cbb_fleet_simulator::{PayloadGenerator, RecordingCache};
use cbb_format::{
    ChainId, Citation, Compression, DecodedSegment, Entry, Hash, Header, Payload, Pose, RobotId, SaltSeed, SealBody,
    Segment, SegmentBuilder, SigningKey, StoredRecord, StreamClass, StreamKey, Summary, Token, decode_batch,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use zstd::zstd_safe::{CParameter, ParamSwitch};

const EVENT_COUNT: usize = 16_000;
const LIVE_ENTRY_COUNT: usize = 15;
const KEY_COUNT: usize = 6_000;
const REPEAT_COUNT: usize = 41;
const EVENT_TYPES: [&str; 5] = ["odometry", "lidar_scan", "plan", "battery", "brake"];

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let subject = arguments.next().unwrap_or_default();
    let payloads = generate_payloads(arguments.next())?;
    let mean_length = payloads.iter().map(Vec::len).sum::<usize>() / EVENT_COUNT;
    println!(
        "{EVENT_COUNT} payloads, mean {mean_length} B; CPU ns per item: minimum, median, maximum of {REPEAT_COUNT} runs"
    );
    let backlog_entry_count = (256 << 10) / mean_length;
    match subject.as_str() {
        "backlog" => {
            [1, 8].into_iter().for_each(|batch_size| measure_segments(&payloads, backlog_entry_count, batch_size))
        }
        "live" => [1, 64].into_iter().for_each(|batch_size| measure_segments(&payloads, LIVE_ENTRY_COUNT, batch_size)),
        "hashes" => measure_hashes(&payloads[..backlog_entry_count]),
        "signatures" => measure_signatures(),
        "codecs" => measure_codecs(&payloads, backlog_entry_count)?,
        _ => {
            anyhow::bail!("subject {subject:?} is not backlog, live, hashes, signatures or codecs")
        }
    }
    Ok(())
}

fn generate_payloads(recording: Option<String>) -> anyhow::Result<Vec<Vec<u8>>> {
    let settings = toml::from_str(&match recording {
        Some(path) => format!("generators = [{{ kind = 'mcap', file = {} }}]", toml::Value::from(path)),
        None => "size_bytes = { lognormal = { mean = 400, sigma = 1 }, min = 16 }".to_owned(),
    })?;
    let generator = PayloadGenerator::new(&settings, Path::new(""), &mut RecordingCache::default())?;
    let mut rng = SmallRng::seed_from_u64(1);
    let generate = |position| {
        let mut payload = Vec::new();
        generator.generate_payload(&mut rng, position, &mut payload);
        payload
    };
    Ok((0..EVENT_COUNT as u64).map(generate).collect())
}

/// Runs `action` repeatedly and prints its CPU time divided by `item_count`.
fn report_time(label: &str, item_count: usize, mut action: impl FnMut()) {
    let read_cpu_ns = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    };
    let mut times: [i64; REPEAT_COUNT] = std::array::from_fn(|_| {
        let start = read_cpu_ns();
        action();
        (read_cpu_ns() - start) / item_count as i64
    });
    times.sort_unstable();
    println!("  {label:<72} {:>6} {:>6} {:>6}", times[0], times[REPEAT_COUNT / 2], times[REPEAT_COUNT - 1]);
}

/// Builds a sealed segment in which every entry has a pose and one in ten has a citation.
fn build_segment(payloads: &[Vec<u8>], key: &SigningKey, rng: &mut SmallRng) -> Bytes {
    let (chain, mut hash) = (ChainId(rng.random()), Hash(rng.random()));
    let mut header = Header { sequence: rng.random_range(1..1_000_000), hlc: 1 << 60, ..Header::default() };
    let (first_sequence, mut pose) = (header.sequence + 1, Pose::default());
    let mut builder = SegmentBuilder::new(chain, first_sequence, hash);
    for bytes in payloads {
        let elapsed_ns = rng.random_range(1..13_000_000);
        header.sequence += 1;
        header.monotonic_time += elapsed_ns;
        header.wall_time += elapsed_ns as i64;
        header.hlc += elapsed_ns - elapsed_ns / 5_000;
        header.durable_count = header.sequence - header.sequence % 15;
        pose.x_mm += rng.random_range(0..12);
        header.pose = Some(pose);
        let cited_header = Header { hlc: header.hlc - 20_000_000, ..header };
        let citation = rng.random_ratio(1, 10).then(|| {
            Citation::from(Token::new(ChainId([rng.random_range(0..20); 32]), &cited_header, Hash(rng.random())))
        });
        let entry = Entry {
            header,
            event_type: EVENT_TYPES[rng.random_range(0..EVENT_TYPES.len())],
            zone: "aisle-12",
            source: "",
            subjects: &[],
            citations: citation.as_slice(),
            payload: Payload::Seeded { seed: SaltSeed::derive(&chain.0, header.sequence), bytes },
        };
        hash = entry.compute_hash(&hash);
        builder.push_entry(&entry);
    }
    let seal = SealBody {
        boot: header.boot,
        monotonic_time: header.monotonic_time,
        zone: "aisle-12".into(),
        bounds: cbb_format::BoundingBox::union(Some(Pose::default().into()), Some(pose.into())),
        ..SealBody::new(chain, header.sequence, hash)
    };
    builder.push_seal(&seal.sign(key));
    builder.finish(if payloads.len() > LIVE_ENTRY_COUNT { Compression::Thorough } else { Compression::Fast })
}

fn measure_segments(payloads: &[Vec<u8>], entry_count: usize, batch_size: usize) {
    let (key, mut rng) = (SigningKey::from_seed([1; 32]), SmallRng::seed_from_u64(2));
    let encoded: Vec<Bytes> =
        payloads.chunks(entry_count).map(|payloads| build_segment(payloads, &key, &mut rng)).collect();
    let stored_length = encoded.iter().map(Bytes::len).sum::<usize>() / EVENT_COUNT;
    println!("{entry_count} events per segment, {batch_size} segments per batch, {stored_length} B per event");
    let mut outputs = vec![DecodedSegment::default(); batch_size];
    let mut run_stage = |label: &str, process: &dyn Fn(&[&Segment], &mut [DecodedSegment])| {
        report_time(label, EVENT_COUNT, || {
            for batch in encoded.chunks(batch_size) {
                let segments: Vec<_> = batch.iter().map(|bytes| Segment::parse(bytes.clone()).unwrap()).collect();
                process(&segments.iter().collect::<Vec<_>>(), &mut outputs);
            }
        });
    };
    let verify = |segments: &[&Segment], outputs: &mut [DecodedSegment]| {
        decode_batch(segments, outputs).into_iter().for_each(Result::unwrap)
    };
    run_stage("headers", &|segments, outputs| {
        segments.iter().zip(outputs).for_each(|(segment, output)| output.decode_headers(segment).unwrap())
    });
    run_stage("+ payload decompression", &|segments, outputs| {
        segments.iter().zip(outputs).for_each(|(segment, output)| output.decode_unverified(segment).unwrap())
    });
    run_stage("+ hashes and checks", &verify);
    run_stage("+ summary and stored record", &|segments, outputs| {
        verify(segments, outputs);
        for (segment, decoded) in segments.iter().zip(outputs) {
            let stream = StreamKey { robot: RobotId(1), chain: segment.chain, class: StreamClass::Sealed };
            black_box(StoredRecord::new(
                Summary::extract(stream, segment, decoded, 0, |_| true),
                segment,
                decoded,
                Some(7),
            ));
        }
    });
}

/// Hashes the payloads of one segment, which are in the cache as they are after decompression.
fn measure_hashes(payloads: &[Vec<u8>]) {
    const PASS_COUNT: usize = 100;
    let messages: Vec<_> = payloads.iter().map(|body| Message { head: [0; 17], body }).collect();
    let report_passes = |label: &str, hash: &dyn Fn() -> Vec<Hash>| {
        report_time(label, PASS_COUNT * messages.len(), || (0..PASS_COUNT).for_each(|_| drop(black_box(hash()))));
    };
    report_passes("sha2, one at a time", &|| {
        messages.iter().map(|message| sha256(&[&message.head, message.body])).collect()
    });
    for backend in HashBackend::list_supported() {
        report_passes(&format!("{backend:?}"), &|| backend.hash_messages(&messages));
    }
}

fn measure_signatures() {
    println!("signatures by {KEY_COUNT} distinct keys");
    let message = &[7; 150];
    let sign = |index: usize| {
        let key = SigningKey::from_seed(sha256(&[&index.to_le_bytes()]).0);
        SignedMessage { public_key: key.get_public_key(), message, signature: key.sign(message) }
    };
    let valid: Vec<_> = (0..KEY_COUNT).map(sign).collect();
    let mut mixed = valid.clone();
    mixed.iter_mut().step_by(64).for_each(|item| item.message = b"another message");
    report_time("one at a time", 500, || {
        assert!(valid[..500].iter().all(|item| item.public_key.verify(message, &item.signature)))
    });
    for backend in SignatureBackend::list_supported() {
        for (batch_size, items, kind) in [
            (4, &valid, "valid"),
            (8, &valid, "valid"),
            (50, &valid, "valid"),
            (200, &valid, "valid"),
            (64, &mixed, "one invalid"),
        ] {
            let verify = || items.chunks(batch_size).for_each(|batch| _ = black_box(backend.verify_batch(batch)));
            report_time(&format!("{backend:?}, {batch_size} per batch, {kind}"), KEY_COUNT, verify);
        }
    }
}

/// Compares codecs on blocks from the second half of `payloads`. The dictionary is
/// trained on the first half.
fn measure_codecs(payloads: &[Vec<u8>], backlog_entry_count: usize) -> anyhow::Result<()> {
    let (training_payloads, payloads) = payloads.split_at(EVENT_COUNT / 2);
    let dictionary = zstd::dict::from_samples(training_payloads, 16 << 10)?;
    for entry_count in [backlog_entry_count, LIVE_ENTRY_COUNT] {
        println!("codecs, {entry_count} payloads per block");
        let blocks: Vec<Vec<u8>> = payloads.chunks(entry_count).map(<[_]>::concat).collect();
        let mut output = vec![0; 16 << 20];
        let mut report_codec = |name: &str,
                                compress: &mut dyn FnMut(&[u8]) -> Vec<u8>,
                                decompress: &mut dyn FnMut(&[u8], &mut [u8]) -> usize| {
            let mut frames = Vec::new();
            report_time(&format!("{name}: compress"), payloads.len(), || {
                frames = blocks.iter().map(|block| compress(block)).collect()
            });
            let label = format!(
                "{name}: decompress {} B per payload",
                frames.iter().map(Vec::len).sum::<usize>() / payloads.len()
            );
            report_time(&label, payloads.len(), || {
                frames
                    .iter()
                    .zip(&blocks)
                    .for_each(|(frame, block)| assert_eq!(decompress(frame, &mut output[..block.len()]), block.len()));
            });
        };
        let settings = [(-3, &[][..]), (-1, &[]), (1, &[]), (3, &[]), (8, &[]), (1, &dictionary)];
        let literal_modes = [ParamSwitch::Enable, ParamSwitch::Disable];
        for ((level, dictionary), literal_mode) in
            settings.into_iter().flat_map(|setting| literal_modes.map(|mode| (setting, mode)))
        {
            let mut compressor = zstd::bulk::Compressor::with_dictionary(level, dictionary)?;
            compressor.set_parameter(CParameter::LiteralCompressionMode(literal_mode))?;
            let mut decompressor = zstd::bulk::Decompressor::with_dictionary(dictionary)?;
            report_codec(
                &format!("zstd {level}, Huffman {literal_mode:?}, dictionary {} B", dictionary.len()),
                &mut |block| compressor.compress(block).unwrap(),
                &mut |frame, output| decompressor.decompress_to_buffer(frame, output).unwrap(),
            );
        }
        report_codec("LZ4", &mut |block| lz4::block::compress(block, None, false).unwrap(), &mut |frame, output| {
            lz4::block::decompress_to_buffer(frame, Some(output.len() as i32), output).unwrap()
        });
    }
    Ok(())
}
