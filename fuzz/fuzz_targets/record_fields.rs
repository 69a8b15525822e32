//! Tokens, seals, system entries, schema entries and hexadecimal ids.

#![no_main]

use cbb_format::codec::Reader;
use cbb_format::system::SystemEvent;
use cbb_format::{ChainId, ChannelSchema, Citation, Seal};
use cbb_fuzz::segment::{decode_unverified, list_vector_segments};
use cbb_fuzz::{check_text_round_trip, join_parts, split_parts};

fn encode_seal(seal: &Seal) -> Vec<u8> {
    let mut bytes = Vec::new();
    seal.write(&mut bytes);
    bytes
}

fn list_seeds() -> Vec<Vec<u8>> {
    let schema = r#"{"message_encoding":"cdr","schema":{"name":"a","encoding":"ros2msg","data":"AA=="}}"#;
    let mut seeds = vec![schema.into()];
    for (segment, decoded) in list_vector_segments().into_iter().filter_map(decode_unverified) {
        seeds.push(segment.chain.to_string().into());
        seeds.extend(segment.seals.iter().map(encode_seal));
        for citation in decoded.get_citations() {
            seeds.extend([citation.to_bytes(), citation.to_string().into()]);
        }
        for entry in decoded.iter_entries() {
            seeds.push(join_parts([entry.event_type.as_bytes(), entry.payload.get_bytes().unwrap_or_default()]));
        }
    }
    seeds
}

fn check_input(input: &[u8]) -> Option<()> {
    if let Ok(citation) = Citation::from_bytes(input) {
        assert_eq!(citation.to_bytes(), input);
    }
    if let Ok(text) = str::from_utf8(input) {
        check_text_round_trip::<Citation>(text);
        check_text_round_trip::<ChainId>(text);
    }
    let read_seal = |bytes: &[u8]| Seal::read(ChainId::default(), &mut Reader::new("seal", bytes));
    if let Ok(seal) = read_seal(input) {
        assert_eq!(read_seal(&encode_seal(&seal)).unwrap(), seal);
    }
    if let Ok(schema) = ChannelSchema::decode(input) {
        assert_eq!(ChannelSchema::decode(&schema.encode()).unwrap(), schema);
    }
    let [event_type, payload] = split_parts(input).try_into().ok()?;
    let event = SystemEvent::decode(str::from_utf8(event_type).ok()?, payload).ok()??;
    assert_eq!(SystemEvent::decode(event.get_type(), &event.encode()).unwrap(), Some(event));
    Some(())
}

cbb_fuzz::define_target!(list_seeds, check_input);
