//! The wire: framing, mutual TLS on pinned keys, the robot protocol and RPC between nodes.

mod frame;
mod hedge;
mod mesh;
pub mod robot;
mod tls;

pub use frame::{Frame, FrameReader, FrameWriter};
pub use hedge::{LateNodes, collect_replies};
pub use mesh::{Mesh, Peer, RobotConnection, Rpc, RpcError, TrafficClass};
pub use tls::{TlsIdentity, TlsStream, build_pinned_http_config};
