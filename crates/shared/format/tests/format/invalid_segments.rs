use cbb_format::codec::WriteExt;
use cbb_format::limits::MAX_PAYLOAD_SECTION_BYTES;
use cbb_format::system::SystemEvent;
use cbb_format::{Compression, SealBody, Segment, SigningKey};

use crate::fixture::{Chain, Disclosure, ROBOT_SEED, build_example_chain, verify_segment};

/// Returns the example chain's segment after `edit`, with the unedited chain's seal.
fn edit_after_sealing(edit: impl FnOnce(&mut Chain)) -> Vec<u8> {
    let mut chain = build_example_chain();
    let seal = chain.seal_head(5);
    edit(&mut chain);
    chain.encode(1, 5, &[seal], Compression::None).into()
}

/// Returns the example chain's segment after `edit`, validly sealed.
fn edit_before_sealing(edit: impl FnOnce(&mut Chain)) -> Vec<u8> {
    let mut chain = build_example_chain();
    edit(&mut chain);
    chain.encode_sealed(0).into()
}

/// Returns a segment whose seal is validly signed after `edit`.
fn edit_seal(edit: impl FnOnce(&mut SealBody)) -> Vec<u8> {
    let chain = build_example_chain();
    let mut body = chain.describe_head(5);
    edit(&mut body);
    chain.encode(1, 5, &[body.sign(&SigningKey::from_seed(ROBOT_SEED))], Compression::None).into()
}

/// Returns a segment of one 280-byte payload whose section is `frames`, declared as `raw_length`.
fn replace_payload_section(raw_length: usize, frames: &[u8]) -> Vec<u8> {
    let chain = build_example_chain();
    let segment = Segment::parse(chain.encode(2, 2, &[chain.seal_head(2)], Compression::None)).unwrap();
    let descriptor_length = 5;
    let mut bytes = segment.get_bytes()[..segment.get_prefix_length() - descriptor_length].to_vec();
    bytes.push(1);
    bytes.put_varint(raw_length as u64);
    bytes.put_varint(frames.len() as u64);
    [&bytes, frames].concat()
}

/// Returns a zstd frame of `block_count` run-length blocks of `block_length` zeros.
fn build_zero_frame(block_length: u32, block_count: u32) -> Vec<u8> {
    let mut frame = vec![0x28, 0xb5, 0x2f, 0xfd, 0x00, 0x38];
    for index in 1..=block_count {
        frame.extend((block_length << 3 | 0b010 | u32::from(index == block_count)).to_le_bytes());
    }
    frame
}

/// Returns the name, the bytes and a part of the error message of each invalid segment.
pub fn list_invalid_segments() -> Vec<(&'static str, Vec<u8>, &'static str)> {
    let valid = edit_after_sealing(|_| {});
    let chain = build_example_chain();
    let foreign_seal = chain.describe_head(5).sign(&SigningKey::from_seed([8; 32]));
    vec![
        ("edited payload", edit_after_sealing(|chain| chain.0[3].payload[0] ^= 1), "bad hash at sequence=5"),
        ("renamed type", edit_after_sealing(|chain| chain.0[4].event_type = "accelerate".into()), "bad hash"),
        ("renamed zone", edit_after_sealing(|chain| chain.0[2].zone = "aisle-4".into()), "bad hash"),
        ("shifted wall time", edit_after_sealing(|chain| chain.0[4].header.wall_time += 1), "bad hash"),
        ("removed citation", edit_after_sealing(|chain| chain.0[4].citations.truncate(1)), "bad hash"),
        ("swapped entries", edit_after_sealing(|chain| chain.0.swap(2, 3)), "bad hash"),
        (
            "hlc does not increase",
            edit_before_sealing(|chain| chain.0[3].header.hlc = chain.0[2].header.hlc),
            "hlc does not increase",
        ),
        (
            "monotonic time decreases",
            edit_before_sealing(|chain| chain.0[3].header.monotonic_time = 0),
            "monotonic_time decreases",
        ),
        (
            "boot changes without a boot entry",
            edit_before_sealing(|chain| chain.0[10].header.boot = 2),
            "without a boot entry",
        ),
        (
            "boot entry in the same boot",
            edit_before_sealing(|chain| _ = chain.push_system(SystemEvent::Boot { last_sealed_sequence: 7 })),
            "does not increase boot",
        ),
        (
            "second genesis entry",
            edit_before_sealing(|chain| _ = chain.push("cbb.genesis", &build_example_chain().0[0].payload)),
            "inside the chain",
        ),
        (
            "no genesis entry",
            edit_before_sealing(|chain| chain.0[0].event_type = "start".into()),
            "does not start with a genesis",
        ),
        ("empty type", edit_before_sealing(|chain| chain.0[3].event_type.clear()), "type is malformed"),
        (
            "redacted system entry",
            edit_before_sealing(|chain| chain.0[6].disclosure = Disclosure::Redacted),
            "it is redacted",
        ),
        ("short system payload", edit_before_sealing(|chain| chain.0[6].payload.truncate(23)), "payload is truncated"),
        ("seal names another zone", edit_seal(|seal| seal.zone = "aisle-3".into()), "zone differs"),
        ("seal backdates its stay", edit_seal(|seal| seal.zone_since_sequence = 0), "zone_since"),
        ("seal omits a pose", edit_seal(|seal| seal.bounds = None), "bounds exclude"),
        ("seal has another monotonic time", edit_seal(|seal| seal.monotonic_time += 1), "monotonic_time differs"),
        ("seal is beyond the segment", edit_seal(|seal| seal.sequence = 6), "outside the segment"),
        ("seal by another key", chain.encode(1, 5, &[foreign_seal], Compression::None).into(), "invalid signature"),
        ("unknown version", [&[2], &valid[1..]].concat(), "segment version is 2"),
        ("truncated", valid[..valid.len() - 1].to_vec(), "not the declared"),
        ("trailing byte", [&valid[..], &[0]].concat(), "not the declared"),
        (
            "section above the limit",
            replace_payload_section(MAX_PAYLOAD_SECTION_BYTES + 1, &build_zero_frame(280, 1)),
            "above the limit",
        ),
        ("decompression bomb", replace_payload_section(280, &build_zero_frame(128 << 10, 60)), "does not decompress"),
        (
            "two zstd frames",
            replace_payload_section(280, &build_zero_frame(140, 1).repeat(2)),
            "exactly one zstd frame",
        ),
    ]
}

#[test]
fn each_defect_is_rejected_with_its_cause() {
    for (name, bytes, expected) in list_invalid_segments() {
        let error = verify_segment(&bytes).err().unwrap_or_else(|| panic!("{name} was accepted"));
        assert!(error.to_string().contains(expected), "{name}: {error}");
    }
}

/// The encoding is not canonical, so a changed byte may leave a valid segment, but never one with
/// other entries.
#[test]
fn no_changed_or_removed_byte_yields_other_entries() {
    let chain = build_example_chain();
    let hashes = chain.compute_hashes();
    for compression in [Compression::None, Compression::default()] {
        let bytes = chain.encode(1, 10, &[chain.seal_head(10)], compression).to_vec();
        for offset in 0..bytes.len() {
            assert!(verify_segment(&bytes[..offset]).is_err());
            for mask in [0x01, 0x02, 0x10, 0x80, 0xff] {
                let mut edited = bytes.clone();
                edited[offset] ^= mask;
                if let Ok(decoded) = verify_segment(&edited) {
                    assert_eq!(decoded.get_hashes(), &hashes[1..], "offset {offset}, mask {mask:#x}");
                }
            }
        }
    }
}
