//! Creates a robot directory in two steps, around the robot's registration with the cluster.

use std::path::Path;

use bytes::Bytes;
use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::system::{Genesis, SystemEvent};
use cbb_format::{ChainId, Compression, DecodedSegment, FleetId, FormatError, PublicKey, Segment};
use cbb_platform::Platform;
use cbb_protocol::robot::NodeContact;

use crate::chain_writer::ChainWriter;
use crate::directory::CONFIG_FILE_NAME;
use crate::spool::{EncodedSegment, SegmentDescriptor, SpoolContents, SpoolWriter};
use crate::{ClientError, RecordError, RobotConfig, RobotDirectory, RobotOptions};

const GENESIS_FILE_NAME: &str = "genesis.segment";
/// Exists until the genesis segment is in the spool. A chain that started from it twice would be forked.
const UNUSED_GENESIS_FILE_NAME: &str = "genesis.unused";

/// What the cluster registers for a robot.
pub struct Enrollment {
    pub public_key: PublicKey,
    pub chain: ChainId,
    /// The sealed genesis entry, followed by a shutdown entry so that the first boot is clean.
    pub genesis_segment: Bytes,
    genesis: Genesis,
    descriptor: SegmentDescriptor,
    directory: RobotDirectory,
}

impl Enrollment {
    /// Creates the key and the genesis entry in `path`. Run again, it returns the same ones.
    pub fn prepare(platform: &Platform, path: &Path, fleet: FleetId, name: &str) -> Result<Self, ClientError> {
        FormatError::check_limit("robot name length in bytes", name.len(), MAX_NAME_BYTES)
            .map_err(RecordError::from)?;
        let directory = RobotDirectory::new(platform, path);
        let key = directory.create_identity_key(platform)?;
        let genesis = Genesis { fleet, robot: name.into(), public_key: key.get_public_key(), predecessor: None };
        let stored_segment = directory.read_file(GENESIS_FILE_NAME)?;
        if let Some(bytes) = stored_segment {
            let (stored_genesis, segment) = decode_genesis(bytes.into())
                .map_err(|error| directory.create_invalid_file_error(GENESIS_FILE_NAME, error))?;
            if stored_genesis == genesis {
                return Ok(Self::new(directory, genesis, segment));
            }
            // Without `robot.toml`, the stored genesis is from an enrolment that did not complete.
            if directory.read_file(CONFIG_FILE_NAME)?.is_some() {
                let reason = format!(
                    "the directory belongs to robot={:?} of fleet={}",
                    stored_genesis.robot, stored_genesis.fleet
                );
                return Err(directory.create_invalid_file_error(CONFIG_FILE_NAME, reason));
            }
        }
        let mut writer = ChainWriter::start_chain(platform, key, genesis.clone(), 0);
        writer.record_shutdown(true);
        let (segment, _) = writer.segments.take_closed_segments().remove(0).encode(Compression::Fast);
        directory.write_file(UNUSED_GENESIS_FILE_NAME, &segment.descriptor.chain.0)?;
        directory.write_file(GENESIS_FILE_NAME, &segment.bytes)?;
        Ok(Self::new(directory, genesis, segment))
    }

    fn new(directory: RobotDirectory, genesis: Genesis, segment: EncodedSegment) -> Self {
        let EncodedSegment { descriptor, bytes } = segment;
        Self {
            public_key: genesis.public_key,
            chain: descriptor.chain,
            genesis_segment: bytes,
            genesis,
            descriptor,
            directory,
        }
    }

    /// Creates the spool and `robot.toml`, after the cluster has registered the robot. In a
    /// directory that is already enrolled, it only replaces `nodes`.
    pub fn complete(&self, nodes: Vec<NodeContact>, options: RobotOptions) -> Result<(), ClientError> {
        match self.directory.read_config() {
            Err(ClientError::NotEnrolled(_)) => {}
            config => {
                return self.directory.write_config(&RobotConfig { nodes, ..config? });
            }
        }
        let is_unused = self.directory.read_file(UNUSED_GENESIS_FILE_NAME)?.is_some_and(|chain| chain == self.chain.0);
        let spool = self.directory.lock_spool()?;
        let mut contents = SpoolContents::read(&spool)?;
        contents.repair(&spool)?;
        if is_unused && contents.head.is_none_or(|(_, head)| head.chain != self.chain) {
            let segment = EncodedSegment { descriptor: self.descriptor, bytes: self.genesis_segment.clone() };
            SpoolWriter::new(spool, contents.next_file_number).append_segments(&[segment], None)?;
        }
        self.directory.remove_file(UNUSED_GENESIS_FILE_NAME)?;
        let Genesis { fleet, robot: name, .. } = self.genesis.clone();
        let (required_sources, deferral) = Default::default();
        self.directory.write_config(&RobotConfig { fleet, name, required_sources, options, deferral, nodes })
    }
}

pub(crate) fn decode_genesis(bytes: Bytes) -> Result<(Genesis, EncodedSegment), FormatError> {
    let segment = Segment::parse(bytes.clone())?;
    let mut decoded = DecodedSegment::default();
    decoded.decode(&segment)?;
    let Some((0, SystemEvent::Genesis(genesis))) = decoded.get_system_events().first() else {
        return Err(FormatError::malformed("genesis segment", "it has no genesis entry"));
    };
    let header = decoded.get_header(0);
    let descriptor = SegmentDescriptor {
        chain: segment.chain,
        range: decoded.get_range(),
        boot: header.boot,
        first_monotonic_time: header.monotonic_time,
        last_monotonic_time: decoded.get_header(decoded.get_entry_count() - 1).monotonic_time,
        clock_offset: header.wall_time.wrapping_sub_unsigned(header.monotonic_time),
        uncompressed_bytes: segment.get_uncompressed_length() as u32,
    };
    Ok((genesis.clone(), EncodedSegment { descriptor, bytes }))
}
