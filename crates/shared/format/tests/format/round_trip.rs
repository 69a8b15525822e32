use bytes::Bytes;
use cbb_format::codec::{Reader, WriteExt};
use cbb_format::limits::{MAX_CITATIONS, MAX_NAME_BYTES, MAX_PAYLOAD_BYTES, MAX_SUBJECTS};
use cbb_format::{
    Citation, Compression, DecodedSegment, Pose, RobotId, Segment, StoredRecord, StreamClass, StreamKey, Summary,
    decode_batch,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Chain, Disclosure, build_example_chain, verify_segment};

fn generate_chain(rng: &mut StdRng, entry_count: usize) -> Chain {
    let citations = build_example_chain().0[4].citations.clone();
    let mut chain = Chain::new("robot");
    for _ in 0..entry_count {
        let payload: Vec<u8> =
            (0..rng.random_range(0..8_000) >> rng.random_range(0..10)).map(|_| rng.random_range(0..4)).collect();
        let entry = chain.push(&"t".repeat(rng.random_range(1..60)), &payload);
        entry.header.wall_time = rng.random::<i64>() >> rng.random_range(0..64);
        entry.header.pose = rng.random_bool(0.5).then(|| Pose {
            x_mm: rng.random(),
            y_mm: rng.random_range(-5..5),
            heading: rng.random(),
        });
        entry.zone = ["", "dock-7", "t"][rng.random_range(0..3)].into();
        entry.source = ["", "planner"][rng.random_range(0..2)].into();
        entry.subjects = vec!["cart".into(); rng.random_range(0..12) / 9];
        entry.citations = citations[..rng.random_range(0..12) / 5].to_vec();
        entry.disclosure =
            [Disclosure::Seeded, Disclosure::Seeded, Disclosure::Salted, Disclosure::Redacted][rng.random_range(0..4)];
    }
    chain
}

#[test]
fn batches_decode_to_the_same_entries_and_hashes_as_single_entries() {
    let mut rng = StdRng::seed_from_u64(1);
    let chain = generate_chain(&mut rng, 700);
    let hashes = chain.compute_hashes();
    let mut outputs = vec![DecodedSegment::default(); 40];
    for batch_size in [1, 2, 5, 17, 40] {
        let mut ranges = Vec::new();
        let segments: Vec<Segment> = (0..batch_size)
            .map(|index| {
                let first = rng.random_range(0..300);
                let last = first + (rng.random_range(0..400) >> rng.random_range(0..6));
                ranges.push(first..=last);
                let mut segment =
                    Segment::parse(chain.encode(first, last, &[chain.seal_head(last)], Compression::default()))
                        .unwrap();
                match index % 7 {
                    3 => segment.previous_hash.0[0] ^= 1,
                    5 => segment.sequences.last += 1,
                    _ => {}
                }
                segment
            })
            .collect();
        let results = decode_batch(&segments.iter().collect::<Vec<_>>(), &mut outputs);
        for (index, range) in ranges.into_iter().enumerate() {
            assert_eq!(results[index].is_err(), matches!(index % 7, 3 | 5), "segment {index}: {:?}", results[index]);
            if results[index].is_ok() {
                assert_eq!(outputs[index].get_hashes(), &hashes[range.clone()]);
                assert!(outputs[index].iter_entries().eq(chain.0[range].iter().map(|entry| entry.as_entry())));
            }
        }
    }
}

#[test]
fn entry_at_every_limit_round_trips() {
    let mut chain = build_example_chain();
    let (name, citation) = ("n".repeat(MAX_NAME_BYTES), chain.0[4].citations[1]);
    let entry = chain.push(&name, &vec![7; MAX_PAYLOAD_BYTES]);
    entry.subjects = (0..MAX_SUBJECTS).map(|index| format!("{index:0MAX_NAME_BYTES$}").into()).collect();
    entry.citations = vec![citation; MAX_CITATIONS];
    entry.as_entry().validate().unwrap();
    let decoded = verify_segment(&chain.encode_sealed(11)).unwrap();
    assert!(decoded.get_entry(0) == chain.0[11].as_entry());
    chain.0[11].payload.push(0);
    assert!(chain.0[11].as_entry().validate().is_err());
}

#[test]
fn stored_record_round_trips_and_detects_every_changed_byte() {
    let chain = build_example_chain();
    let segment = Segment::parse(chain.encode_sealed(0)).unwrap();
    let decoded = verify_segment(segment.get_bytes()).unwrap();
    let stream = StreamKey { robot: RobotId(1), chain: segment.chain, class: StreamClass::Sealed };
    let record =
        StoredRecord::new(Summary::extract(stream, &segment, &decoded, 5, |_| true), &segment, &decoded, Some(77));
    let bytes = record.get_parts().map(|part| &part[..]).concat();
    let parsed = StoredRecord::parse(&Bytes::from(bytes.clone())).unwrap();
    assert_eq!(parsed, record);
    assert_eq!(parsed.metadata.get_token_digests()[4], chain.get_token(4).compute_digest(77).to_le_bytes());
    let actual: Vec<_> =
        parsed.metadata.iter_citation_digests().map(|digest| (digest.entry_index, digest.token_digest)).collect();
    assert_eq!(
        actual,
        Vec::from_iter(chain.0[4].citations.iter().map(|citation| (4, citation.token.compute_digest(77))))
    );
    for offset in 0..bytes.len() {
        let mut edited = bytes.clone();
        edited[offset] ^= 0x10;
        assert!(StoredRecord::parse(&edited.into()).is_err(), "offset {offset}");
    }
}

#[test]
fn token_text_round_trips() {
    for citation in &build_example_chain().0[4].citations {
        assert_eq!(&citation.to_string().parse::<Citation>().unwrap(), citation);
    }
    assert!("AQ".parse::<Citation>().is_err());
}

#[test]
fn varints_of_every_length_decode_at_every_distance_from_the_end() {
    for value in (0..64).flat_map(|shift| [1 << shift, u64::MAX >> shift, 0xa5c3_96e1_7b2d_48f0 >> shift]) {
        for trailing_length in 0..10 {
            let mut bytes = Vec::new();
            bytes.put_varint(value);
            bytes.extend([0xff, 0x01].iter().cycle().take(trailing_length));
            let mut reader = Reader::new("test", &bytes);
            assert_eq!((reader.read_varint(), reader.get_remaining().len()), (Ok(value), trailing_length));
        }
    }
    assert!(Reader::new("test", &[0xff; 12]).read_varint().is_err());
    assert!(Reader::new("test", &[0xff; 3]).read_varint().is_err());
}

#[test]
fn decodes_only_chain_ranges_that_entries_can_have() {
    use cbb_format::{ChainRange, Hash, SequenceRange};
    for (first, last, is_valid) in [(0, SequenceRange::ALL.last, true), (5, 4, false), (0, u64::MAX, false)] {
        let range =
            ChainRange { sequences: SequenceRange::new(first, last), previous_hash: Hash::ZERO, last_hash: Hash::ZERO };
        assert_eq!(postcard::from_bytes::<ChainRange>(&postcard::to_stdvec(&range).unwrap()).is_ok(), is_valid);
    }
}
