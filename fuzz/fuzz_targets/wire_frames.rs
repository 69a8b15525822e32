//! The frames of every connection, and the messages between robots and nodes.

#![no_main]

use std::fmt::Debug;

use bytes::Bytes;
use cbb_format::{Beacon, FleetId, NodeId, SequenceRange, SequenceSet, SigningKey, TimeInterval};
use cbb_protocol::robot::{Holdings, Lane, NodeContact, NodeMessage, Refusal, RobotMessage};
use cbb_protocol::{Frame, FrameReader, FrameWriter};
use futures::executor::block_on;
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_FRAME_BYTES: usize = 1 << 20;

fn encode_frame(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut writer = FrameWriter::new(&mut bytes);
    writer.queue_frame(message, [Bytes::from_static(b"attachment")]);
    block_on(writer.flush()).unwrap();
    bytes
}

fn list_seeds() -> Vec<Vec<u8>> {
    let (key, time) = (SigningKey::from_seed([1; 32]), TimeInterval { earliest: 1, latest: 2 });
    let held: SequenceSet = [SequenceRange::new(1, 5), SequenceRange::new(9, 20)].into_iter().collect();
    let acknowledged = [SequenceRange::new(6, 8)].into_iter().collect();
    let holdings = Holdings { chain: Default::default(), sealed_count: 21, held, acknowledged, backlog_bytes: 1 };
    let contact = NodeContact { id: NodeId(1), address: "node-1:7400".into(), public_keys: vec![key.get_public_key()] };
    let time = Some((Beacon::new(NodeId(1), time, &key), time));
    vec![
        encode_frame(&RobotMessage::Hello { fleet: FleetId([1; 16]), lane: Lane::Live }),
        encode_frame(&RobotMessage::Holdings(holdings)),
        encode_frame(&NodeMessage::Placement { epoch: 1, replicas: vec![contact] }),
        encode_frame(&NodeMessage::Time { request_monotonic_time: 1, time }),
        encode_frame(&NodeMessage::Refused {
            index: 1,
            segment: None,
            refusal: Refusal::Invalid { cause: "a".into() },
        }),
    ]
}

fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(frame: &Frame) -> Option<T> {
    let message: T = frame.decode().ok()?;
    let copy = block_on(FrameReader::new(&encode_frame(&message)[..], usize::MAX).read_frame()).unwrap();
    assert_eq!(copy.decode::<T>().unwrap(), message);
    Some(message)
}

fn check_input(input: &[u8]) -> Option<()> {
    let (mut reader, mut result) = (FrameReader::new(input, MAX_FRAME_BYTES), None);
    while let Ok(frame) = block_on(reader.read_frame()) {
        check_round_trip::<NodeMessage>(&frame);
        if let Some(RobotMessage::Holdings(Holdings { held, acknowledged, .. })) = check_round_trip(&frame) {
            let (difference, intersection) = (held.subtract(&acknowledged), held.intersect(&acknowledged));
            assert_eq!(difference.get_count() + intersection.get_count(), held.get_count());
        }
        result = Some(());
    }
    result
}

cbb_fuzz::define_target!(list_seeds, check_input);
